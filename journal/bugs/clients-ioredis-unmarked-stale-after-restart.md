# After a node's restart, ioredis 5 got stale rows with no mark

Found by a model testing the clients.

**Showed:** In cluster mode with default options, 38 of 38 plain reads gave rows that were 3 to 7 s old, while a plain connection got `STALE`.

**Cause:** `READONLY` counted as consent to unmarked stale rows, except from two listed libraries. ioredis sends it to every replica, and turns to a replica once its master's connection has ended.

**Fix:** `READONLY` and `READWRITE` change nothing, and the list is deleted. A third name on the list would have left the next library to be found by its users.

**Cost:** A caller that wants stale rows must ask with `TT.GET`, `TT.MGET`, `TT.QUERY`, or the field `_epoch` or `_stale`.

**Test:** `EveryCommandTest.aStaleRowIsMarkedOrRefusedEvenAfterReadOnly`.
