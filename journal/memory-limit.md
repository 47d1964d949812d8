# What the memory limit covers

The limit counted rows alone. Network buffers, loads and request ids went uncounted, and a server of a large run was killed by its system.
At the limit, updates were refused together with events, so a full cluster could not ban a viewer, and no metric gave warning.

| choice | alternative, and why not |
| --- | --- |
| Measure what is resident outside the heap. | Adding up the buffers that the code knows of misses the next one that somebody adds, and the allocator's own waste. |
| Subtract the free blocks of the rows' pool. | Small blocks never go back to the system, so deleting rows would not have let input resume. |
| Count the heap as its full allowance. | ZGC fills the heap with garbage and keeps it for minutes, so the resident size would stop input on a node that holds nothing. |
| Watch the live heap separately. | Request ids end the process at `-Xmx`, however much of the limit is left. |
| Count the updates' room from where input stopped. | With a second fixed level, the two epochs under way when a node fills can pass both levels. With a small limit they nearly always would. |

The first version could not get out of the limit. On five nodes with a limit of 1 GiB, deleting 60% of the rows took one node's rows from 160 to 86 MB,
and its pressure *up* from 1.08 to 1.26. The C library was holding 125 MB that had been freed, so a node near its limit now has it trimmed.
Epochs also stopped while input was held, and only an epoch frees deleted rows, so they now go on.

The alternatives were reasoned out, not built side by side. The old meaning of the setting is `row-memory-limit`, which drills need to fill a node quickly.
A recovery is not refused at the limit: that would turn a full node into an outage.

## One plan

`MemoryPlan` derives every budget that follows from the limit, and `MemoryPlanTest` adds them up for limits from 1 GiB to 1 TiB.
The first sum did not fit: at 1 GiB the budgets came to about 1,210 MiB, since those of the gateway and of Kafka input did not shrink with the limit. They now do, and the sum is 910 MiB, without the JVM and the rows.
The gateway's two budgets that close connections keep their sizes, so that pipelines which worked still do.

The budgets still do not share one pool, so rows cannot use an idle one's room in advance. The buffers of loads, cold reads and links have fixed sizes, and are in no sum.

## A node that stayed at its limit

In [the outside check](independent-check.md), a node sat at its limit for 55 s after a failover, and no event committed. We first looked for a leak: pinned versions, the rows of an old incarnation, Netty's pools.
The logs showed something plainer. Two nodes had inherited from four failures in a row, and one had just loaded 29 more partitions of 30 MB. The stall began when a third node was passed over for pausing, and ended when it came back, 60 s later.
Nothing is levelled while a node is passed over, and the balancer knew nothing of memory.

To reproduce it, seven nodes held 256 partitions with `row-memory-limit` at 210 MiB, which is about 62 of them. One was made to pause until it was passed over, and two were killed, and were back 15 s later.

| the balancer | seconds with input stopped |
| --- | --- |
| as it was | 73 |
| a full node hands partitions to heirs that own less, whatever else goes on | 60. It mended the simulator's case, and not this one: the returning nodes were nobody's heirs. |
| and heirs move too, and partitions with a stand-in do not count as repairs under way | 36, of which 15 passed before any node had room, and most of the rest in the repair |

Moves go only from a node that owns more to one that owns less, so a cluster that is full throughout moves nothing.

## A small limit under overload

With a limit of 1,536 MiB, two minutes of overload took the nodes to between 1,495 and 1,793 MiB resident, mapped files included. The collector takes what it needs up to `-Xmx`, whatever it is told to aim at,
and the queues on the heap had the same sizes under any limit.

| change | most resident |
| --- | --- |
| aim at a quarter of the limit, in place of half | 1,601 MiB, and the collector ran all the time |
| aim at a third, and shrink the queues in proportion below 3 GiB | 1,464 MiB, in one run of a minute |

Only `-Xmx` is a hard bound, and a running JVM cannot lower it. At it a node exits, where one that overshoots a limit below its machine's size lives on.

## The finer rules in 0.9.0

- **The heap,** which holds request ids and waiting input. It counts as 3 GiB, or half the limit if that is less, however little is in use. If it grows larger, the excess counts too. The collector aims at 2 GiB, or a third of the limit if that is less.
- **Room to recover a partition that has shrunk.** A recovery replays the partition from its last base checkpoint, and so passes through its largest size since then. A node reserves the largest such excess among its partitions. It frees that room with a new base once the partition has halved, or sooner if memory is short.
- As it starts, a node takes the heap that it expects to need: 512 KiB for each of `partitions`, up to the collector's aim. Named jobs and `dev` take theirs only as they use it.
- Fingerprints of idempotency keys take up to 5% of the limit, out of the last 15%, and add no pressure. Each takes about 27 bytes off the heap, at the owner and again at the standby. Within its lifetime, a key also takes 60 to 120 bytes of heap for its answer.
- A survivor loads a lost node's partitions until it reaches `memory-limit` itself, or 85% of the heap. A node that is short of room loads one partition at a time, and frees its expired and deleted rows.
