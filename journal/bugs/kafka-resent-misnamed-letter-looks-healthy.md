# A letter that a resend found misnamed left `status` healthy

Found by a model testing Kafka's schemas in 0.9.0.

**Shows:** a record first becomes a letter for another cause, such as a schema id that the registry lacked. The operator mends that and resends it, and it fails again as misnamed. `status` stayed healthy, although the manual says that it is unhealthy while such letters exist.

**Cause:** `MisnamedLetters` searched only when reading started, when its own reader had made such a letter, or when the letter that it knew had gone. `resend` decodes in the command, so no reader heard of its letters.

**Fix:** every five seconds it asks for the offset of the stream that carries resent letters, and searches if that has moved. Searching by the clock instead would scan all letters from every node, for good.

**Limit:** imported letters are found only at the next search, and those of a topic that the source no longer reads are not reported.

**Test:** `KafkaSourceTest.aLetterThatAResendFindsMisnamedIsReportedToo`, and [the script](../../bugs/replaced/kafka-resent-misnamed-letter-looks-healthy).
