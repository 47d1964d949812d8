# Deltas of wide rows

## The problem

A fold changes about 100 bytes of a 4 KB row, and a delta checkpoint wrote the whole row to three disks. Most rows change between two checkpoints, so nearly every checkpoint was as large as a base.

## Where to note what has changed

| option | so |
| --- | --- |
| A table of masks beside the rows, by the key's hash | It needs no change to a row's layout, but costs a cache miss for each written row. Two keys with one hash could make an incomplete mask look complete. Not built. |
| A log of written places | Writing it is cheap, but it can grow to half the size of the rows, and must be sorted. Not built. |
| A mask at the end of the slot | A row that is spilled, fetched or copied for a reader changes its slot, so each of those paths would need code. Not built. |
| **A mask in the version, before its fields** | Every copy, patch, undo and spill already carries those bytes. It takes 44 bytes, which the wide load's slots had to spare. |

The mask names the epoch that it reaches back to. A delta uses it only if that epoch is not after the delta's start, and otherwise saves the whole row. So the choice of when to clear a mask changes only the size of deltas, never their content.
A row that is new, gains fields or outgrows its slot starts a new mask, and so is saved whole once. An erasure writes bases, and needed no change.

There are 256 pieces, of 20 bytes in a 4 KB row. Pieces of 64 bytes, as in [patches](patches-for-wide-rows.md), would make each changed float three times as dear.
The leading fields are always saved, since a fold writes them without further checks.

## Traps

- **A base leaves out expired rows.** Fetching such a row from the spill file stamps it with the running epoch, so the next delta has it, with no changes and nothing to apply them to. A delta therefore saves an expired row whole. The first property test missed this, and a directed test shows it.
- **A row that is written past its deadline** is saved whole too. We know no way in which a row that a base has left out is written in place, and no test fails without this rule. It stays because the other outcome is a partition that cannot be loaded.
- **A deploy moves the tail.** A load gives rows the newest layout, so a delta says how long the fixed part was.
- **Behind a key of about 450 bytes or more,** the mask lies beyond what each write saves for its undo.
- **The first property test wrote one field an event,** and passed without the note of the leading fields.

## Bounding the disk

Smaller deltas alone did not shrink the disks. Four more changes did:

| change | why |
| --- | --- |
| A base follows when deltas reach a third of the last one, not two thirds. | Each disk keeps the deltas beside the base. |
| Checkpoints follow an import, and the import waits for them. | Its lineage is as large as its rows, and no file of it is freed until every partition has a checkpoint. Pacing alone left both on disk, 5.7 bytes for each stored byte, since the import outran the checkpoints. |
| A large store of checkpoints is compacted at 1.25 times its live bytes, not 1.75. | The first GiB of dead bytes is still free, so small stores copy no more than before. What the extra copying costs was not measured. |
| A partition that has written no delta goes by the node's last one. | Where a job rewrites whole rows, each partition learned that by keeping a delta as large as its base. Sampling the rows' epochs would not see how much of each row has changed. |

The first measure of an import was the growth of the rows' memory. That grows in steps larger than an epoch's lineage, so it missed most of the import, and it would have counted the old versions of a rising load. It is now the number of rows.

We did not raise the replay debt with the size of the state. It would write less, but lineage is already a fifth of the disk, and a restart would take longer.

## What it gained

`bench/wide-rows` counts these, with five nodes on a crowded machine, one run each. A stored byte is 4,200 for each viewer.

The disk at hand could not take 2 GB a node. So **the model** has a sixteenth of that: 150,000 viewers, 256 partitions and 125,000 events a second, on three cores.
Its files, chunks, `bulk-rate` and `lineage-size` are a sixteenth too, and `replay-debt` is 1 s. Its checkpoints came about every 200 s, where a real 1x has them about every 80.

| for each stored byte | before | now | target | run |
| --- | --- | --- | --- | --- |
| disk while loading | 5.6, with 100,000 viewers | 3.9; 4.4 | 5 | the model; 500,000 viewers |
| disk at its highest | 9.4 in an earlier study | **6.5**: 5.2 of checkpoints, 1.25 of lineage | 5 | the model, for 300 s, into its second round of bases |
| the same with 420 MB a node at all of 1x | not run | **9.3**, half of it lineage | | 500,000 viewers |
| memory with standbys | 2.4 to 2.5, with 100,000 viewers | 2.3 to 2.4 in the model; 2.7 with 420 MB a node at 1x | 2.4 | |
| rows read from the spill file, with 1.5 bytes of memory and a tenth of the rows active | 37,611 | 889 | | 100,000 viewers, 25 s |

A delta of one changed float in each row is under a thirtieth of a base (`DeltaChainTest`).

On eight cores, 500,000 viewers took all of 1x for 70 s on 5.1 cores, with no wrong or stale answer. **The run did not hold:** read p99 was 34 ms and update p99 37 ms, and not every partition had a checkpoint in that time.
The generator had three cores, the machine's load average was 70, and no control ran beside it. So the cause of the miss is not known.

The disk's target is missed because all partitions reach their most deltas together, at 4.0 live bytes, and the next round of bases then leaves a quarter of the files dead. Staggering the partitions' first bases should bring the checkpoints to about 4.4.

## A restart of all

With 2.9 GB on eight cores, reads were fresh 22 s after the nodes were started again, in one run. The target is 10 s, and an earlier study saw 24. One node's log gives:

| step | s |
| --- | --- |
| the process starts and listens | 3 |
| it verifies its files, 2.8 GB | 5 |
| it joins, and gets its partitions | 4 |
| it loads 637 MB of checkpoints, in 4.7 s of workers' time, and replays 86 MB of lineage, in 9.3 | 9.5 |

So verifying later would save 5 s here, and more on a larger node. The replay takes more. Before the kill, that run's requests were answered up to a minute late, while its events were fresh.
It had only 20 s of warm-up, and its generator shared three cores with other work at first. We did not find the cause.

A restart now [serves before it verifies](serving-before-verifying.md), and the disk's figures are [lower](checkpoint-files.md). We had put that off for these reasons. Checking only the heads of frames at the start would let a damaged copy count, which R13 forbids.
A safe form has a node say that its copy is not in sync until it has verified it. The owner's [repair by copying](repair-by-copying.md) would then find nothing to send, and record the copy. But placement, standbys and fencing all assume that some copy is in sync.
