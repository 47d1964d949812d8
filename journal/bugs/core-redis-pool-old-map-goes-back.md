# After a node joined, a Redis pool's unmarked reads went back an epoch

Found by a model testing the core.

**Showed:** a sixth node got partitions, and heard of commits a little late. A pool read epoch 15 through an old node, and then 14 through the new one.

**Cause:** the port waited for the owners in its cached map, and nothing told it that there were others.

**Fix:** the question carries a digest of the owners (`AwaitSpread`). A node that knows of others refuses it, and the port fetches the map and asks again. A port asks no standby that owns nothing, since nobody waits for that node.

**Tests:** `EpochSpreadTest`, `CurrentJobTest`.

**Cost:** a port's first read after the set of owners has changed waits for a new map, for up to about 0.15 s.
