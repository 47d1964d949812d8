# After a restore, a sink's resent record had the fields of another time

Found by a model testing the Kafka sink. It was never released.

**How it showed.** A record was made while the job left out the output's field `banned`. A rollback brought the field back, and Kafka then refused the record. After a restore, `resend` wrote the record with `"banned": false`, which no job had given. Other records lost a field that they had.

**Cause.** A restored cluster tells by batch time whether a record lacks a field. A resend used the time of the letter, and not that of the record. It also compared the record's old epoch with the epochs in which the restored cluster itself had dropped a field.

**Fix.** A letter's cause now names the record's batch time. A resend uses that time, and ignores each drop of a field that began later. The causes of 0.7.0 name no batch time, so the letter's time still stands in there. That is right, because 0.7.0 recorded no drops, and so every recorded drop began after such a letter.

**Cost.** A cause is 19 characters longer.

**Tests.** `LetterCauseTest`. It was written after the fix, and two of its tests were seen to fail with the fix taken out.
