# A Redis pool went back many epochs

Found by a model testing histories of requests under faults.

**Showed:** a pool read epoch 16 through one node, and then epoch 2, marked stale, through one that was cut off.

**Cause:** a pool has no token, and a cut-off owner served callers that take stale reads. The port also stopped waiting for an owner as soon as that was replaced, though other ports might still read from it.

**Fix:** an owner that cannot vouch refuses an account's reads. For an account that cannot update, the port repeats a stale read in that way.
Before the port shows an epoch, it waits until every owner has it, or for two intervals and at least 700 ms. Nodes confirm the newest epoch only once a recovery is over, since the former owner may have missed it.

**Tests:** `CurrentAnswersTest`, `EpochSpreadTest` and `FormerOwnerTest`. The outside check of pools now judges stale reads too.

**Cost:** without a quorum the Redis ports give rows only [after `READONLY`](clients-readonly-without-quorum.md), and otherwise answer `UNAVAILABLE` after 5 s. HTTP and plain Java sessions still get stale rows, since their tokens protect them.
While a controller is being replaced, Redis reads wait from 700 ms on. A port that had not confirmed the newest epoch when a node died waits for the recovery, or for two intervals. A stale read of an account that cannot update is made twice.
