# Survivors loaded a lost node's rows whatever memory they had

**Found in** [the work on full nodes](heirs-with-little-room.md), and shown in the simulator.

**How it showed.** Two of seven full nodes died, and the other five loaded rows far past their limit. One that its system ends for that leaves more for the rest. The same held for request ids and the heap.

**Cause.** An owner's load asked for no room, since epochs wait for it, and nothing could move a partition that nobody served.

**Fix.** Before each step of a load, its worker looks whether the process is below `memory-limit` itself, and its live heap below 85% (`LoadRoom`). If not, the load waits, and `status` says so.
The controller gives such a partition to a node that has room, of its trio or not (`UnloadedPartitions`). So a lost node's return or a new node ends the wait. Partitions that are loaded go on answering reads.

**Also considered.** Judging by a checkpoint's size beforehand fails both ways: lineage can be far larger than its rows, or far smaller. Counting the bytes that workers had been given still let a whole wave of loads pass the limit.

**Test.** `HeirsWithoutRoomTest`, for rows, for one small node among others with room, and for an exhausted heap.
Five real nodes with 1.35 GB of rows were started under limits of 1 GiB. They stopped loading there and answered reads, and epochs went on once two nodes had been added.

**Cost.** While a partition waits, no epoch commits, so deletes cannot free the cluster. Before, it went on if the machines had more memory than the limit said.
A node can pass the limit by one step of a load for each worker. A partition that fits no node, although one of the mean size would, is tried on one after another.
