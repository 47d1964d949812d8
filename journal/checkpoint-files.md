# Checkpoint files

## The problem

Rows of 4 KB took 6.5 bytes of disk for each stored byte, 5.2 of them in checkpoints. Three copies of a base and its deltas are 3.5 on average. The target is 5, with lineage.

## Options

[A model of one disk](../experiments/checkpoint-files) holds three copies of 2 GB. Each delta is 14% of its base, as at 1x. Writes are in bases' worth for each round of checkpoints.

| bases | dead bytes allowed | separate files for | most disk | written | copied by compaction |
| --- | --- | --- | --- | --- | --- |
| when a partition's deltas reach a third, as before | 1/4 | | 4.57 | 0.41 | 0.38 |
| the same, from staggered starts | 1/4 | | 4.39 | 0.42 | 0.40 |
| the owner's oldest first | 1/4 | | 4.41 | 0.41 | 0.40 |
| staggered | 1/8 | | 4.03 | 0.42 | 0.83 |
| staggered | 1/8 | deltas | 4.03 | 0.42 | 0.77 |
| staggered | 1/8 | moved chunks | 4.03 | 0.42 | 0.39 |
| **staggered** | **1/8** | **both** | **4.03** | **0.42** | **0.17** |

We expected bases in the order of their age to empty whole files, and need no compaction. They gained nothing. Compaction put old chunks beside new ones, and so made the next round's garbage itself.

Finer pieces would shrink a delta from 14% to 9%, by arithmetic. They need 48 more bytes in each row, which is one more cache line for each event. That costs about as much processor time as it saves, so it was not built.

## Traps

- **A put replaces a chunk of the same name,** and at a start the later copy wins. With three open files, "later" must still mean a higher file number. So a move goes to a file that is newer than its source, and a put that may replace a moved chunk goes to a file that is newer than the move's.
- **A recycled file grows** by its last round, so spares piled up to their limit of a quarter. `LanesTest` crept from 1.33 to 1.58. A large store's spares are now a third of its allowed dead bytes.
- **An early first base wrote an import twice.** `DiskUseOfBulkInputTest` caught it. A partition that adds more than it replaces has no head start.

## What it gained

`bench/wide-rows 2380000`, which is 2 GB a node, with five nodes on eight cores and default settings. One run, at 0.25x for 135 s. Its time ran out during the check, so **its answers were not checked.**

| for each stored byte | before | now | target |
| --- | --- | --- | --- |
| disk while loading | 4.4, with 420 MB a node | 3.5 | 5 |
| disk under load | 6.5, in a model of a sixteenth | 4.0, of which 0.7 is lineage | 5 |
| memory with standbys | 2.3 to 2.4, in that model | 2.22 | 2.4 |

That run ended before the second round of bases. For later rounds there is only the model above, and `LanesTest`, whose real store stays at 1.33 times one copy of the bases. So we expect 4.0 for checkpoints.
Lineage comes on top. By estimate it takes 50 bytes for each event since the oldest checkpoint, which is 1.0 more at 1x. So that load may be just at the target.

The import took 90 s, or 22 MB/s a node, where `bulk-rate` allows 67. We think that four checkpoints of about 100 KB at a time were waiting for their round trips. Up to sixteen small ones now run while an import waits. **The gain was not measured.**

## Where the time of wide rows goes

**1x at 2 GB a node was not run.** The run above missed even at 0.25x, with read p99 17 ms and update p99 24 ms, though no read was stale. The machine's load average was near 60 on 32 cores, and no control ran beside it. So the cause is not known.

`EngineBenchmark` counts the engine alone, on one core of that machine. Its wide load has a fifth as many events for each partition, so a part of the difference is the cost of a partition.

| ns | standard | wide |
| --- | --- | --- |
| an event, on the owner | 524 | 1,479 |
| on a standby that keeps old versions | 266 | 943 |
| in a replay | 239 | 566 |
| a row of a base, written and loaded | 227 and 651 | 915 and 3,100 |

Of the samples in wide folds, patches took 10%, the miss on the model's element 8%, the notes for deltas 6% and the undo 4%. Digests cover only the written values. So nothing there costs the whole row, and no one part is large.
Encoding a base of all rows once a minute would take 0.04 cores for 10 GB, by arithmetic.

A read of chosen fields did copy the whole row. Fields of a fixed size are now read in place. Two integers of a 4 KB row took 388, 375 and 424 ns, against 1,052, 1,156 and 2,572 in turn. The wide load reads whole rows, and gains nothing.

## What to do next

1. Run `bench/wide-rows 2380000 --scale 1 --warmup 60 --seconds 300` on a quiet machine, with a trace for `bench/epoch-times`. It needs about 55 GB of disk, 45 GB of memory and ten minutes. That also measures the second round of bases, a restart and a repair.
2. Run [`dead-wide-node`](repair-by-copying.md#a-wide-node-dies) without a burst, and the case of a tenth of the rows active at 2 GB a node.
3. Four large partitions are checkpointed at once under one pace, so each keeps its old versions and its second base four times as long. Try two.
4. After a load or a takeover, a partition's next checkpoint is always a base. A delta would do if the replica kept its tombstones since the last recorded checkpoint.

## The rule for sizing a disk

- The manual gives a disk 4.5 times the rows. That is three copies, up to a third more for deltas, and an eighth again for file reuse. It adds the size of twelve partitions, whose bases may be replaced at once.
- The manual's divisors for memory are the shares of `memory-limit` at which events stop (0.85), and at which rows begin to move to disk (0.68).
