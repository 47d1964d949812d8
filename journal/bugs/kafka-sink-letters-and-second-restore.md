# A sink's refused record could not be sent again, and a second restore repeated records

Found by a model that checked what the manual admits.

**Showed:** only by reading the manual and the code.

**Cause:** `resend` had no way to reach a sink. A restored sink told its predecessor's group only of the backup's records, so a second restore could not see that the topic had later ones.

**Fix:** `resend --stage '(sink)'` asks the sink through a stream. The sink writes each letter's record in a transaction that names the letter, and then deletes the letter, so a successor never writes it twice. A restored sink leaves a cursor in its predecessor's group before its first own record, and a second restore then needs `+repeat`.

**Rejected:** putting the record back into the output, whose other readers would get it twice. Sending these letters without the flag, since each then follows newer records of its key.

**Later:** [a first cluster that goes on writing](kafka-first-cluster-writes-beside-restored-sink.md) is stopped too.

**Cost:** one more transaction for each writer of a restored sink.

**Tests:** `SinkPumpTest.aLetterStaysWhile…` and `.aSecondRestoreSees…`, `SinkOutageTest.aRecordThatTheBrokerRefuses…`, `RestoredSinkTest`.
