# Prefetching, and what is left of an event's cost

## The problem

An event took 470 ns in `EngineBenchmark` on a quiet core, where the bare kernel took 267, and a standby folds it again for 240. The largest entries in the
profile were the loops that load from rows and from the combiner's entries to warm the cache: a fifth of an event, and over a quarter of a standby's.
The misses overlap each other there, but nothing else runs meanwhile.

## Method

The machine was overloaded, and one build's epochs ranged from 480 to 900 ns an event. So the builds were loaded into one JVM, each with its own class loader,
and took turns by the epoch on one thread. A figure is the median of 25 such ratios, on the standard load at one node's size. The same build loaded twice
differs by up to 5%, with the compiler's luck, so the later trials loaded each build two or three times.

## Options

First in C: rows of 272 bytes in 1 GB, each copied and then worked on for some 70 ns.

| how a row is fetched | ns a row |
| --- | --- |
| It is in the cache already | 73 to 77 |
| Loads from 64 rows, then the work | 109 to 131 |
| Prefetches of 64 rows, then the work | 135 to 142 |
| Prefetches of 1, 4, 8 or 16 rows at a time, 16 rows ahead of the work | 86, 83, 85, 89 |

So the instruction alone gains nothing: it must be spread through the work. Java has no prefetch. `Prefetcher` writes six instructions to a page, and calls them
as a critical foreign function with a list of addresses, once in eight records.

| change, each on top of those above | an event | a standby's event |
| --- | --- | --- |
| Index slots and rows prefetched a step ahead | 0.96 | 0.93 |
| The combiner's slots and entries too | 0.91 to 0.94 | 0.88 to 0.92 |
| Four index slots compared at once, with both their lines prefetched, and no branch for a missing row | 0.90 | 0.86 |

The least epochs went from 475 to 420 ns, and a standby's from 235 to 205.

- Checkpoints and scans prefetch in the same way, and a base no longer looks at each row twice: 135 ns a row, from 171.
- A batch that holds one key looks it up once. That takes 3 to 5% off the bot's partition, which is within the noise. The partition takes 42 ms an epoch where it took 50,
  but half of that difference is the packing of lineage, which its time no longer includes. A replay packs nothing, so the replay debt had been too high.
- Where the instructions cannot be run, which is anywhere but x86-64 Linux, the same lists are loaded from, 32 rows at a time. On x86-64 that is 5% slower than
  the old loops, and was 10% slower with 8 rows. It has not been measured on another processor.

## What gained nothing

| trial | an event, against the same build without it |
| --- | --- |
| Field offsets with no check and no barrier, which is most of what constant handles could save | 0.98 to 0.99 |
| A narrow row's old version not written to the log at all, as a bound for saving only changed lines | 1.01, and 0.97 for a standby |
| Prefetching the version log's next lines | 1.00 |
| Steps of 4 or of 16 rows | 1.00, 1.02 |
| Loading each partition's bookkeeping objects ahead, for a slice at once | 1.00 |
| One reservation for a column of strings, and `Unsafe` for copies from arrays | 1.01 |
| Telling the compiler to inline the field accessors, the fold's call and the merge | 0.94 once, then 0.96, 0.97, 1.02 and 1.03 |

## What is left

In one run of five nodes at 1x, on a crowded host whose eight cores they nearly filled (7.3), the workers took 2.4 cores: about 790 ns an event, and 380 on its standby.
The bare kernel had averaged 354 on that host earlier. No run of the older build stands beside it. Two of the nodes had the forced inlining, and did not stand out.

With only 20,000 viewers an event takes 0.93 of its time, so little waiting remains. With an eighth of the partitions it takes 0.90 to 0.92. With one type of event,
so that the job's branches are predictable, it is no faster. The rest is some two thousand instructions, spread evenly over decoding, the job's fold, its map,
staging, merging and packing. The fold's compiled code is about 450 of them, with nothing plainly wasted.

A hot key's partition could be shortened by about a third by decoding, packing and merging on other threads. That was not built. The job's map cannot move,
since what it throws must fail the record.

## Wrong guesses

- That the fifth of the profile would go. Half of it came back as the work of asking, and as waits at the start of each batch.
- That forced inlining was worth 6%. It was one lucky compilation.
- That the sweeper's minute of work after an import was the draining of pages. Its profile showed no moves. Any abort made every table inspect all its rows, over 76 to
  128 epochs, in case the abort had brought back a row that had expired. That is now done only if the aborted epoch was inspecting. The walk over the index also
  branched on each slot's being empty, and now tests the range first. The cause was found by reading, and the slow minute was not reproduced.
