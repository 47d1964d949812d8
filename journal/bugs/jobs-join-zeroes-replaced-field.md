# Kept and waiting records got a replaced field's default

Found by a model testing jobs' features.

**Shows:** `cents` is replaced by `dollars`, by the manual's steps. An order that a join still kept was joined as 0 dollars.

**Cause:** only dead letters were checked for a value that the new job would miss. A join keeps records long after the watermark has passed them, and a record that is dated ahead waits long too.

**Fix:** `ReplacedFields` is the one check for letters, waiting records and kept records. A waiting record that fails it becomes a dead letter, and so does the partner of a kept one.

**A trap on the way:** a stored record does not show whether its sender gave the default. A new event with `"cents": 5, "dollars": 0` is valid, and would have become a letter once its turn came. So such a record's replaced value is cleared as it starts to wait. That changes what the fold writes, and belongs to the revised rules. So does the check: an independent check found that it made letters of such records before the upgrade was finalized. One that still waits or is kept at that moment becomes a letter.

**Rejected:** refusing the deploy while the join keeps any record. A live join always does.

**Tests:** `JoinsTest.aKeptOrWaitingRecordNeverGetsTheDefaultInPlaceOfAReplacedValue` and `butANewRecordMayGiveTheDefaultBesideAReplacedValue`.
