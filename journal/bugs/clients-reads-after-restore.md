# After a restore, reads said that restored rows did not exist

Found by a model testing the clients.

**Showed:** five seconds after a restore, a read of 1,000 restored keys gave hundreds of nulls, not marked stale.

**Cause:** the reads went out with the replaced table's number. The client compared each answer with its map as it was by then, so all answers that came after the new map passed.

**Fix:** an answer counts only if the number that was asked for still has the table's name. Released clients cannot tell, so nodes refuse them a replaced table's number, which makes them fetch the map.

**Also tried:** refusing the number to every client. That hid rows which were written during the restore, and which `export` must still reach.

**Tests:** `OldMapTest`, `CurrentJobTest`.

**Cost:** a released client cannot read a `replaced:` table by name, and so its `erase` is refused on a cluster that has one.
