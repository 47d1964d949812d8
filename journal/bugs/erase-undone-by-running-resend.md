# A running resend brought back an erased key

Found by reading [the design of erasure](../erasure.md).

**Showed:** `dead-letters resend` had read its letters. `erase` deleted one of them and its row, and the resend then made the row again.

**Cause:** a resend applies the letters of its snapshot, whether or not they are still there. The task that reads it cannot look, since the letter is in another partition.

**Fix:** a resend first opens its stream, by moving it to an odd offset, and sends only from a snapshot in which it is open. An erasure that finds it open closes it, and looks at the rows again. The resend's next batch then no longer fits, so it takes a new snapshot.

**Test:** `EraseDuringResendTest`.

**Cost:** a resend takes two more epochs and one more snapshot. An erasure beside one may wait until that has ended.

No erasure can reach a retired node's disk, an earlier backup, Kafka, or a key that the job has encoded. Refusing later input for the key would need a list of erased keys, which would itself hold them.
