# Prefetching, and what is left of an event's cost

The engine warms the cache with plain loads, 64 rows at a time, in `Warmer`. Real prefetch instructions were built, were 12% faster, and are not used.
The loops have since become over twice as fast: see [cost-of-an-event.md](cost-of-an-event.md).

## The problem

An event took 470 ns in `EngineBenchmark` on a quiet core, where the bare kernel took 267, and a standby folds it again for 240. The largest entries in the
profile were the loops that load from rows and from the combiner's entries to warm the cache: a fifth of an event, and over a quarter of a standby's.
The misses overlap each other there, but nothing else runs meanwhile.

## Method

The machine was overloaded, and one build's epochs ranged from 480 to 900 ns an event. So the builds were loaded into one JVM, each with its own class loader,
and took turns by the epoch on one thread. A figure is the median of 25 such ratios, on the standard load at one node's size. The same build loaded twice
differs by up to 5%, with the compiler's luck, so the later trials loaded each build two or three times.

## Prefetch instructions

First in C: rows of 272 bytes in 1 GB, each copied and then worked on for some 70 ns.

| how a row is fetched | ns a row |
| --- | --- |
| It is in the cache already | 73 to 77 |
| Loads from 64 rows, then the work | 109 to 131 |
| Prefetches of 64 rows, then the work | 135 to 142 |
| Prefetches of 1, 4, 8 or 16 rows at a time, 16 rows ahead of the work | 86, 83, 85, 89 |

So the instruction alone gains nothing: it must be spread through the work. Java has no prefetch. [The trial](../experiments/machine-code-prefetch) writes six instructions to a page, and calls them
as a critical foreign function with a list of addresses, once in eight records.

| change, each on top of those above | an event | a standby's event |
| --- | --- | --- |
| Index slots and rows prefetched a step ahead | 0.96 | 0.93 |
| The combiner's slots and entries too | 0.91 to 0.94 | 0.88 to 0.92 |
| Four index slots compared at once, with both their lines prefetched, and no branch for a missing row | 0.90 | 0.86 |

The least epochs went from 475 to 420 ns, and a standby's from 235 to 205.

A checkpoint that prefetched in the same way, and no longer looked at each row twice, took 135 ns a row, from 171.

## Why they are not used

The project gets its speed in Java, and writes each piece of logic once. This was hand-written machine code for one processor and one system, on a page that the
process had to make executable. Everywhere else needed a second way, which loaded from the same lists 32 rows at a time. Forced on x86-64, that was 5% slower than
the loops that it replaced, and 10% with 8 rows. So the loops of loads are back, and are the only way.

## The figures now

Times against the loops as they were before this work, as the range over the loaded copies: four for the standard load in Java, and otherwise two.
All three builds have the [patches for wide rows](patches-for-wide-rows.md).

| | now, in Java | with the instructions |
| --- | --- | --- |
| A standard event | 0.98 to 1.02 | 0.87 to 0.91 |
| The same on a standby | 0.97 to 1.01 | 0.81 to 0.88 |
| A checkpoint's row | 0.95 to 0.99 | 0.74 to 0.79 |
| A wide event | 0.89 to 0.90 | 0.85, one copy |
| The same on a standby | 0.86 | 0.79, one copy |

In the quieter of those runs the least epochs were 474 ns an event and 240 on a standby, and a checkpoint took 158 ns a row. With the instructions they were 416, 210 and 127.

What was tried beside the loads, each by itself:

| change | result | kept |
| --- | --- | --- |
| A row's first three lines and last three are loaded, not its first five | 0.85 to 0.94 of a wide event. For a standard row they are the same lines. | yes |
| A checkpoint's base looks at each row once, and loads from a list of addresses | 0.93 to 0.99 of a row's time | yes |
| The same, working out each address in the loop that loads | 1.04 to 1.12 | no |
| Four index slots compared at once | 1.02 to 1.03 of an event, or 0.97 to 1.04 with both their lines loaded | no |
| A batch that holds one key looks it up once | 0.96 to 1.01 of the bot's partition in two runs, which is within the noise. A third was too disturbed to read. | yes |

The bot's partition takes about 41 ms an epoch. Its time used to include the packing of lineage. A replay packs nothing, so the replay debt had been too high.

## What gained nothing

These trials, and the figures under the next heading, had the prefetch instructions.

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
The bare kernel had averaged 354 on that host earlier. No run without the instructions stands beside it. Two of the nodes had the forced inlining, and did not stand out.

With only 20,000 viewers an event takes 0.93 of its time, so little waiting remains. With an eighth of the partitions it takes 0.90 to 0.92. With one type of event,
so that the job's branches are predictable, it is no faster. The rest is some two thousand instructions, spread evenly over decoding, the job's fold, its map,
staging, merging and packing. The fold's compiled code is about 450 of them, with nothing plainly wasted.

A hot key's partition could be shortened by about a third by decoding, packing and merging on other threads. That was not built. The job's map cannot move,
since what it throws must fail the record.

## Wrong guesses

- That the fifth of the profile would go. Half of it came back as the work of asking, and as waits at the start of each batch.
- That a wide row's first lines were the ones to warm. Loading its last ones too was most of what the instructions had seemed to gain there.
- That forced inlining was worth 6%. It was one lucky compilation.
- That the sweeper's minute of work after an import was the draining of pages. Its profile showed no moves. Any abort made every table inspect all its rows, over 76 to
  128 epochs, in case the abort had brought back a row that had expired. That is now done only if the aborted epoch was inspecting. The walk over the index also
  branched on each slot's being empty, and now tests the range first. The cause was found by reading, and the slow minute was not reproduced.
