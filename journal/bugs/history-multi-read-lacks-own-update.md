# A read of several keys lacked its account's update

Found by a model testing histories of requests under faults.

**Showed:** after one link was cut, `TT.GET a b` through an idle node gave `stale 0` and the value from before an acknowledged update.

**Cause:** the old owner answered, and only marked the read stale. `MultiRead` read the row again at the other key's epoch, and the mark went with the first answer.

**Fix:** an owner that cannot vouch refuses, so the client finds the new owner. Every first answer thus holds the account's updates, and so does any later epoch to which `MultiRead` aligns it. The fix is on the node, so released clients have it too.

**Tests:** `FormerOwnerTest` accepts no answer without the update, marked or not.

**Cost:** see [the pool that went back](history-redis-pool-goes-back.md).
