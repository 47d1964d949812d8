# The last timetables on separate machines

Later runs on one machine are [in the journal](timetables-on-one-machine.md). These are the latest runs of [four timetables](../faults/timetables/README.md) on seven two-core virtual machines (8 GiB) with TLS, real partitions and power cuts.
A, B and C had Kafka, changes of job, expiry, outputs, timers and a restore. D had a gigabyte of rows a node. **All four passed.** None found a wrong read, or a lost or doubled write.

| timetable | commit | faults that struck | `bench` | longest time without a commit of events | result |
| --- | --- | --- | --- | --- | --- |
| A | `0fb32b7d` | 45 in 500 s | 0.02 | 25 s | passed |
| B | `0fb32b7d` | 48 in 500 s | 0.02 | 39 s | passed |
| C | `079c810e` | 6, far apart | 0.05 | 79 s, of which a pause of three voters took 75 | passed |
| D | `079c810e` | 6 in 240 s | 0.1 | 70 s, after a power cut of all | passed |

- On `079c810e`, A passed and **B failed**: a backup could not start behind the backlog that the faults had left. `0fb32b7d` [mends that](backup-behind-a-backlog.md), and compacts lineage later. C and D have not run on it.
- Under these faults, 50 to 85% of the reads were marked stale, and the slowest event took 80 s to become readable. With a gigabyte of rows a node, a failover can still bring a node of 8 GiB to its [memory limit](../docs/settings.md#memory).
- The timetables strike faster than these machines recover. So status was not always whole, and only 9 of A's 12 disks and 8 of B's 14 were harmed, and not D's one. B retired a node. No run lost three machines.
- These power cuts drop unsynced buffered writes, but keep direct ones and tear no block, so only B and C, with `disk-io = buffered`, test the store's fsyncs. Under D they dropped only the control log's.
- The faults that fence a node and then lose two disks, and clusters large enough to relay their shuffles, have run only on one machine. Physical machines have not been tried.

[The independent check](independent-check.md) lists every run, the failed ones too, and what they do not show.
