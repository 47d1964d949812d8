# A resent Kafka record undid its key's later records

Found by a model reading the code.

**How it showed.** A record could not be decoded, and its partition was read on. `resend` later applied it without asking. In a topic of states, the old state then replaced a newer one.

**Fix.** `resend` keeps every letter of the stage `(decode)` unless it is given `--out-of-order`, whatever the letter's cause. A record without a Kafka key counts too, since the job may take its key from the value.
The command decides, and not the engine, because it needs no plan for that, and old lineage must replay as it ran. So the command of 0.8.0 still sends such letters.

An event that was decoded, and on which the job failed, is still resent as a new arrival, from whichever source it came.

**Test.** `KafkaSourceTest.recordsThatCouldNotBeDecodedAreSentAgainOnceTheSettingsFit`.
