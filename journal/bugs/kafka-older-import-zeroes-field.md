# A Protobuf field was 0 if two imports named two versions of one file

Found by a model testing the Kafka connectors.

**Showed:** `price.cents` became 0 once the order also imported a file that referred to an older money.proto.

**Cause:** both versions were parsed, and the last one replaced the first.

**Fix:** a Protobuf type has the fields of all its versions, and the first counts where they disagree. Keeping only the first, as Confluent's registry does, would still give 0 with the imports in the other order. Avro's bytes have no tags, so there only the first version of a name counts.

**Elsewhere:** Avro refused such a schema altogether. A reference that the registry lacked became an empty file, and that reader was cached; it now makes a dead letter, and is asked for again. One server's "not found" was final; all are now asked, and again after a second.

**Cost:** records with unknown ids hold a reader up for one second in eleven at most.

**Tests:** `RegistryFormatsTest.aProtobufFieldIsReadThough…`, `.ofTwoVersionsOfAnAvroTypeTheFirstCounts`, `.aServerThatLagsIsNotBelieved…`.
