# Valid Protobuf and Avro records were applied with wrong values

Found by a model testing the Kafka connectors.

**Showed:** an octal default, an escaped default, a group and a `oneof` with two members each gave other values than Protobuf does.

**Cause:** the reader worked on the parser's elements, and read defaults as CSV cells.

**Fix:** `ProtoTypes` turns plain fields, oneofs, groups and extensions into one kind of `ProtoField`. `ProtoNumber` reads literals by the rules of .proto files. A missing required field and an unknown number in a proto2 enum make dead letters.

**Rejected:** `DynamicMessage`, which needs every import to link, and builds the fields that the job does not read.

**Elsewhere:** an absent proto2 enum is now its first constant. Avro's `big-decimal` and fixed `uuid` were copied as raw bytes. An integer that a real field would round is now a dead letter. Timestamps [ignored their field's unit](kafka-timestamp-ignores-unit.md).

**Cost:** one more jar, for the texts of `google/type`.

**Tests:** `RegistryFormatsTest`, and `RandomRecordsTest`, which compares seeded random schemas and records with both formats' own libraries.
