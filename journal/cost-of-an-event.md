# The cost of an event

An event now costs its owner and its standby about 0.68 of what it did at `ca78b05b`. With the engine alone, that is 2.8 to 3.1 times a bare kernel of the job, from 4.3 to 4.4 times. Lineage and digests are byte for byte the same.

## The problem

Workers spent about 1,000 ns on an event where the kernel took 192. At twice Tidewater each 100 ns is 0.4 cores. The target was 3.5 times the kernel on a cluster, and the goal 2.5 times.

## Method

The host was a virtual AMD EPYC Turin that other work overloaded. One build took from 925 to 1,400 ns within an hour, and the kernel from 175 to 287.
So the builds ran [in one JVM](../experiments/paired-engines), took the same epochs, and handed over after each node's round. A profile of each, from the same run, gives each step's time.
Two copies of one build differ by up to 7% with the compiler's luck, so a change's own gain below is the fall in the steps that it touched, from one or two such runs. All figures are ns an event, at 490 events for each partition and epoch, which is 2x.

## The roofline

Measured in C on the same cores, at 3.35 GHz, where a dependent miss takes 300 ns and a line that is read in sequence 2.1.

| fetching 256 rows of 272 bytes from 1 GB | ns a row |
| --- | --- |
| Six loads for each, added to a sum, as the engine and the kernel did | 61 |
| Five loads, added to a sum | 53 |
| Five loads whose values nothing uses | 20 |
| **Three such loads, two of them across the end of a line** | **16** |
| Five stores | 26 |
| Five prefetch instructions | 7.5, and 100 more on use, since the processor drops many |

So the limit had never been the memory. Each addition waits in the processor's scheduler until its load returns, and that is our explanation for the gap: the machine has no counters to confirm it.
An event needs one index slot and five lines at each of two nodes, and two lines of a combiner: about 65 ns. The rest is instructions, which ran at 1.5 to 2.5 a cycle.

## Each change

| change | owner | standby |
| --- | --- | --- |
| Batches of 256, and both lines of an index look-up fetched | 127 to 121 | 140 to 107 |
| **Loads that nothing waits for:** rows and index | 83 to 37 | 63 to 38 |
| The same for the combiner | 38 to 18 | |
| One loop decodes and checks an event, and the shuffle keeps a running size | 72 to 57 | |
| A source with no steps passes its events on in one loop | 59 to 37 | |
| The outbox fetches the places that it scatters to | 21 to 19 | |
| A map writes straight into the combiner | 68 to 46 | |
| The inbox is indexed once a round, and merged records are not packed and decoded again | 67 to 53 | |
| The combiner fetches the entry with the key's tag, not the one in its home slot | 59 to 54 | |
| A handle's id holds its field's offset, and a usual row opens with no look-up | 169 to 133 | 101 to 94 |
| A row's old version is copied by a loop, not by the JVM's stub | 48 to 39, and 10 less in the fold | 49 to 37, and 12 less |
| The compiler may not inline that copy into field accesses | 5 to 7% of both | |
| Sums are checked by `Math.addExact` | 2% of both, in two pairs | |
| Columns are packed eight values at a time | 40 to 32 | no change |
| A batch's slots lie side by side, not as far apart as an import's | within noise | within noise |
| Updates are applied from their bytes | 24 to 22 | 19 to 17 |
| A hot partition is gathered in parts of 128 KB | 11 to 9. It is kept because the whole buffer had cost 0.03 cores in page faults on a cluster. | |

Java has no load without a use, and the compiler removes one whose value is dropped. But a loop may overwrite four variables in each turn and add them up after the last. The compiler keeps those loads, as long as it does not unroll the loop.
The first form of that loop worked out each address in place, at 35 instructions a row, and gained a tenth. The addresses must be listed first.

## Other loads

| load | against `ca78b05b` | what was wrong |
| --- | --- | --- |
| `bot` | 0.70 | Its owner's first round fell by as much. Runs of one key have no path of their own. |
| `viral` | 0.69 | |
| UUIDs for viewers, URLs of 44 to 80 bytes for videos | 0.66 | Only as much of each row and entry was fetched as the smallest had, and one row that moved voided its batch's probes: 0.68 to 0.65. Such an event still costs about 1.3 times a short one, with three times the bytes in the shuffle and five times in lineage. |
| `wide` | 0.78 | Each write checked the patch and noted its words. Saving the small fields together gave 0.94. The float that a fold reads cannot be foreseen, and costs 85 ns. |
| Trending | 0.86 | A fifth is the job's own sketch. |
| Tidewater with an output of every event | 0.85, and 0.90 of that | Ranked records were copied out of their blocks one by one, at a miss each. |
| Sessions, in event time | 0.97 | An event costs 11 to 16 µs, in about seven folds that add, move or delete rows, mostly in batches of one. Fetching the rows of due timers together was within noise over all, and took 0.5 µs off the look-ups. **This is the worst gap left.** |

## Copies of an event's bytes

From the code, for an event of 37 bytes whose owner is another node: socket, array, read task's buffer, outbox, sorted outbox, block, link's buffer, socket, socket, array, gathered input. That is eleven, and a twelfth when a frame arrives in parts.
The protocol thread makes none. Only the sort is dear, at 15 to 45 ns, because it writes to 4,096 places. The others cost 2 to 12 ns each, and none was removed.

A producer could sort its batches by partition, but the node must still check each event and hash its key, which is 22 of the route's 37 ns. And a batch has about a thousand events, so it would hold no runs.

## What gained nothing, or was not built

| idea | result |
| --- | --- |
| Loading a version log's page before it is written | 43 to 67 ns for the copy |
| Copying old versions to one place that stays in the cache, as a bound | No faster. The stub's own cost had been taken for the log's misses. |
| `-XX:UseAVX=2`, which makes that stub quick | As good as the loop, and no better |
| Batches of 128 | 1.015 |
| Forced inlining of the accessors, the fold's call and the merge | 1 to 5% more. Left out, since it would make a large job's fold slow to compile. |
| Fetching a heap's next free slots | 1.04, on Sessions |
| Fixed-width partial results on the wire | Not built. They are 64 bytes against 21, and by estimate the links would cost the 10 ns that packing does. |
| Lineage in the shuffle's form, with no columns | Not built. It would save 30 ns, and add 26 bytes on two links and three disks. |
| No backup of the row within a run of one key, and folding the run again if a record fails | Not built. The backup and the opening are a tenth of the bot's event; the job, its map and the merge are over half. |

## What is left

| step | owner | standby |
| --- | --- | --- |
| route | 41 | |
| gather, and merge partial results | 37 | |
| decode and hash | 20 | 28 |
| probe | 58 | 48 |
| the job's folds, the loop around them, and the old version's copy | 118 | 108 |
| emit, combine and seal | 108 | |
| pack lineage | 26 | |
| updates | 25 | 22 |
| each partition's upkeep | 44 | 33 |

The last two rows are mostly dependent misses on a partition's objects, some 10 µs at each of its two nodes, and so weigh twice as much at 1x. Probes do not cross partitions yet.

## On a cluster

Five nodes on eight cores ran the standard load at 1.5x, once, for 20 s, with a profiler on for half of that. All answers were right. The load did not hold: 5% of reads were stale, and update p99 was 39 ms.
The nodes took 6.5 cores, and their workers 2.3. That is **763 ns an event, or 3.2 times the kernel's 237** on the same cores a minute later. So the target is met in that one run, and the goal is not.
By the profile, an owner took 504 ns, a standby 239, and the workers' other tasks 38. That build also had other work's changes, such as the heap on huge pages, and no run of `ca78b05b` stands beside it.

An earlier build ran the bot load at 1.5x on a crowded host, and fell behind with all eight cores full. 2x was not run.
