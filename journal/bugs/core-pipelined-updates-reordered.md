# Two pipelined updates of a row took effect in the opposite order

Found by a model testing the core.

**Showed:** the link from a node to a row's owner was cut for 7 s. Two pipelined `TT.UPDATE`s set a field to 1 and to 2, and got `UNKNOWN` and a stamp. Reads showed 2, and from 14 s on they showed 1, for good.

**Cause:** the kernel went on retransmitting the first update after its sender had given it up, and the owner logged it as new. Any caller that went on after an unknown outcome could be hit, with or without a pipeline.

**Fix:** each try names a moment of its node's monotonic clock, from which the owner will not log it (`Request.UpdateBefore`). That is the call's deadline, or five seconds after the sending. A call reports an unknown outcome only once
all its unanswered tries have ended. So the update is by then either in the log, ahead of all later ones, or never will be.

A node gives a reading of its clock when it welcomes a client. The client allows for drift, so its limits are early and never late. A try that comes too late gets a new reading, and is sent again at once.

**Tests:** `AbandonedTryTest`, `LateTryTest`.

**Cost:** the wire version is 5, and an update takes 8 more bytes. A refusal that follows a lost try is held back for up to five seconds. Java clients of earlier releases send no limit, and their late tries are still logged.
