# Lineage cut at the shuffle, or recovery from the source

The design keeps each partition's shuffled input on its trio. The alternative keeps only the source ranges, and computes lost partitions again
from them. Both were run at `00944c4`, three times each, on a machine whose cores and disk other work kept busy. [experiments/source-lineage](../experiments/source-lineage) has the commands.

## Recovery, on the engine alone

One stage, on one thread, in processor time. Every node brings 200,000 events since the checkpoint, so the lost node's share is the same at each size.
Both ways gave the same digests. Loading the checkpoint costs the same in both, and is left out. No disk or network is in these figures.

| nodes | lineage: MB read | replay, ms | source: MB read | route, ms | fold, ms | source over lineage |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 7.3 | 154, 155, 231 | 36 | 111, 111, 141 | 182, 184, 227 | 1.9 |
| 20 | 7.4 | 69, 78, 80 | 146 | 333, 356, 444 | 108, 121, 141 | 6.1 |
| 90 | 7.6 | 60, 64, 69 | 669 | 1,541, 1,606, 1,653 | 109, 114, 120 | 27 |
| 300 | 7.8 | 60, 66, 70 | 2,267 | 5,054, 5,186, 5,460 | 124, 124, 128 | 80 |

The ratios are of medians. At five nodes a partition gets only 12 events an epoch, so fixed costs raise both sides. The source's side is somewhat overstated:
the real read task encodes the records of other partitions too, where one made for recovery would drop them after hashing the key.

The work grows with the cluster, but all survivors could share the reading. So the time, worked out from the medians with one core a node and at most 12 heirs, does not grow:

| nodes | lineage, ms | source, all survivors read, ms | source, only the heirs read, ms |
| --- | --- | --- | --- |
| 5 | 39 | 74 | 74 |
| 20 | 7 | 29 | 40 |
| 90 | 5 | 28 | 143 |
| 300 | 6 | 28 | 443 |

## When healthy, on real processes

Five nodes run the whole Tidewater job at 600,000 events a second, with and without the shuffled input in their lineage.

| | with it | without |
| --- | --- | --- |
| MB/s to disk | 103, 104, 118 | 46, 47, 48 |
| cores for bulk links and lineage files | 0.23, 0.24, 0.26 | 0.09 to 0.12 for the links, and under 0.02 for the files |
| all cores, compilers included | 1.93, 1.96, 2.11 | 1.88, 2.16, 2.19 |

The cut costs about 95 bytes to disk and 0.2 µs for each event, which is less than the totals vary between runs. The build without it keeps no events at all.
That is right only for a source that is already durable and can be rewound, such as Kafka. A producer's events must still be written three times (P1), and at
36 to 38 bytes each they are as large as one stage's lineage. For them a one-stage job would save nothing.

## Decision

The cut stays. We had expected recovery from the source to get slower as the cluster grows. With all survivors reading it stays about five times slower,
but it takes every node's processor and reads the whole cluster's input: at 300 nodes, 80 times the work and 290 times the bytes, from a broker that must deliver them in seconds.
A second stage is worse still, and was not built: its input depends on the first stage's rows as they were at each epoch, so every partition would have to go back to its checkpoint.
