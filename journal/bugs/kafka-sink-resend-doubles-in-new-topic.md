# A resent letter came twice in a sink's new topic

Found by a model testing Kafka.

**Showed:** a topic refused a record. The sink got a new topic, which took the record from the output, and again from `resend`.

**Cause:** a resend did not ask which topic had refused the record.

**Fix:** a letter is written only to the topic that refused it, and is otherwise kept.

**Cost:** a record that the output had dropped before the change of topic stays a letter.

**Test:** `SinkPumpTest.aLetterIsOnlyForTheTopicThatRefusedIt`. `SinkPumpTest` was seen to fail with the fix switched off.
