# Rows that had expired long ago kept a restarted cluster from loading

Found by a model testing the core.

**Showed:** nine bursts of rows expired and were freed, which left one live row. After a plain restart the nodes loaded all nine bursts, reached `memory-limit`, and waited for ever.

**Cause:** sweeping is not in lineage, and only epochs swept or gave pages back. So a load kept the memory of every row that its history had held, deleted ones too.
Loads [wait at the limit](memory-heirs-load-past-the-limit.md), and epochs wait for loads.

**Fix:**

- A replay sweeps the whole partition, by the rule of the epoch that it is about to run, whenever the partition has grown by a quarter since the last sweep. Tombstones stay, as they did on the owner.
- A load ends with a sweep by the time and the job of the newest readable epoch (`Expired`). That also drops tombstones, and moves rows off pages that can then be freed. Rows whose expiry is still to be reported stay.
- Half-made replicas can together fill a node although the results would fit. When an owner's load has waited for a third of `stall-after`, all but one are dropped, and they load one at a time (`Loads.makeRoom`).

**Also considered.** Leaving expired rows out as a checkpoint is read breaks the lineage after it, which met them alive. Letting loads pass the limit brings back the nodes that their system ended.
Dropping tombstones during a replay broke a delta that `TwinTest` takes after a recovery.

**Tests:** `LoadsOfGoneRowsTest` and `SweptRowsTest`. The first case was run again on five real nodes, which held under 1 MiB of rows each after the restart.

**Cost:** a load walks each table that has expired or deleted rows once more, and a replay a few times if the table grows. That was not measured. A node that had to wait loads more slowly, and repeats some work.

**Later:** one partition is loaded as its history ran, so it needs room for the most that it has held since its last base. That peak [now counts against memory](../permanent-stops.md#a-partitions-peak).

**Elsewhere:** [the standby of a quiet partition](core-quiet-standby-keeps-expired-rows.md) also kept its expired rows.
