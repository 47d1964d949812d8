# A standby gave a pool a row that lacked the pool's acknowledged update

Found by a model running the simulator: seed 658 on 49c5984f, one of 1,500. A model testing the core then showed it on real processes, with two short one-way cuts.

**Showed:** "a pool read epoch 24, which lacks its acknowledged Update" of epoch 26. One connection to the standby was half a second late, and its other lanes were not.

**Cause:** a standby looked for the account's updates in its copy of the log alone. But a commit acknowledges an update too, since lineage has then put it on three disks.
Lineage travels on another lane, so the standby had stored it, and had seen neither the append nor the commit.

**Fix:** a standby also looks in the lineage of epochs that it does not know to have committed (`LineageUpdates`).

**Test:** `LateAppendTest`.

**Cost:** a node keeps the updates of an epoch's lineage until the commit, and decodes a partition's if a pool reads its standby meanwhile.
