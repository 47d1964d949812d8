# A long failover during a purge saved expired rows that named the erased key

Found by a model testing the operator's tools.

**Showed:** three of five nodes stopped for 15 s during a purge. `erase` ended, and new bases held expired rows that named the key.

**Cause:** a base left out expired rows by [the rule of the last epoch that its copy had run](operator-erase-keeps-reloaded-expired-rows.md). After a long outage a new owner writes bases before it has run one.

**Fix:** before each base, the copy is given the rule of the newest readable epoch (`Expired`). A load also [frees those rows](core-expired-rows-block-restart.md).

**Test:** `SweptRowsTest.aCopyThatHasRunNoEpochLeavesTheSameOutOfItsBase`. **Cost:** none of note.

**Later:** the rule needs the job that ran that epoch, and a node that starts between a deploy and its first epoch may lack it. Such a node now writes no checkpoint during a purge until an epoch has committed (`PurgeAfterDeployTest`).
