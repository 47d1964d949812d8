# A budget for lineage

**The problem.** `replay-debt`, `lineage-size` and `checkpoint-age` started checkpoints, and limited nothing. Only bulk input ever waited. [In one run](bugs/limits-live-input-fills-all-disks.md), five disks filled at 13 to 16 MB/s, to 80 times `lineage-size`, while `status` was healthy. After a death on full cores, replay time rose from 15 to 62 s, against a setting of 8.

**The design.** Each node has one figure: the share that it has used of six times `lineage-size` or six times `replay-debt`, whichever share is larger. Bulk input waits from a half, checkpoints leave `bulk-rate` behind from three quarters, events wait from the whole, and updates from one and a half. Each heartbeat carries that figure and the disk's free space. `DiskRoom` turns those into one `Backpressure`, and each tick carries that to admission, ingest, updates and checkpoints. No part has a loop or a timer of its own.

| choice | why |
| --- | --- |
| Six times the settings | The pace of checkpoints settles between one and three times a setting, so a load that they can follow stays under half of the budget. |
| Checkpoints are rushed before events wait | If both began at one point, each checkpoint that let an epoch in would also slow the next checkpoint down. Now checkpoints run flat out, and input gets whatever they free. So offering more cannot lower what commits. |
| The rush ignores `bulk-rate` | That rate protects the latency of live work. Keeping to it would protect the latency of input by stopping the input. |
| Held batches stay in the backlog | A wait for checkpoints is short, and refusing the batches would have them sent and routed again. A short disk may last, so then they are refused. |
| Moves go on | We first meant to stop voluntary moves, which abandon checkpoints. But a cluster that stays at its budget could then never hand work to a new node. The bound holds without that. |
| Timers go on | At first they waited with the updates. Three of the simulator's 300 seeds then failed `OnTime`, which demands that a timer fires in the first epoch in which it is due. |
| `checkpoint-age` is no part of it | Old lineage that is small fills no disk and replays quickly. |
| A floor of two epochs' input, and 16 intervals | With lower settings, one epoch would use up the budget. |

**Disks.** A budget is not enough. Named jobs and other programs share the disk, and a file of lineage is freed only once all its partitions have had a checkpoint. In the script's run, the budget of 96 MiB held, which is about 290 MiB of live lineage on each disk. We expected the disks to level off near three times that. They went on to 1,150 MiB in use, checkpoints included, and so reached the reserve. A short disk makes every partition's checkpoint due, and 200 to 260 MiB came free on each disk within 5 s.

The reserve grows with the store, since a round of checkpoints must fit in it. A fixed tenth of the disk would stop a laptop's empty cluster with 90 GB free.

Holding input for any short disk would let one machine's stray log file stop the cluster. Fencing any short disk would copy its data to disks that are as full. So a node is fenced only if three others are far from short, with twice the room that its data needs. The first version fenced at once. In the simulator, five disks were freed together, and the two that measured last were fenced. It now waits for 3 s.

**Disks that fill anyway.** Only a checkpoint frees lineage, and it needs room and a controller. So each store keeps a `ballast` file of a sixteenth of its size, and deletes that when the disk is full.

**Measured,** with five nodes on four shared cores, and 2 million events a second offered:

| case | before | after |
| --- | --- | --- |
| `bulk-rate = 1MiB/s`, disks of 1.5 GB | All disks filled, and a restart did not help. | 273 million events in 155 s. The fullest disk kept 260 MiB. Once warm, 1.3 to 3.3 million events a second committed, also while `status` named the budget. |
| Another program fills all five disks of 1.2 GB, and leaves its files | Not run. | All five nodes failed a write, and deleted 16 to 32 MiB of ballast. Checkpoints freed up to 550 MiB on each, and events committed again after about 20 s. |

**What it costs.** A heartbeat grows by five numbers. The ballast takes up to a sixteenth more disk, and is written once. Rushed checkpoints delay updates, which we did not measure.

**Not solved.** A repair does not look at the room on the disk that it fills. After a death among nearly full disks, it can use up the reserve. Timers that keep setting themselves add lineage past the budget.
