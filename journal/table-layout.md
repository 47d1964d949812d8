# The table's layout, and what the batch path costs

## The problem

A node owns some 820 partitions, each of which gets a few hundred events an epoch. Rows run from 80 bytes to kilobytes, and change
size. Readers take no lock and must see whole epochs. The aim is 450 ns of processor time an event, and row memory within 1.5 times
the rows' bytes. Both are met, the first narrowly.

## Decisions

Apart from the first, these were reasoned, not measured against each other. [record-layout.md](record-layout.md) is about records.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Versions | Changed in place, the old one copied to a log; chained newest first | Copy on write | See [rows-in-place.md](rows-in-place.md). A wide row gets [a patch](patches-for-wide-rows.md). |
| Fields | Fixed width in catalog order, strings in a tail | The packed form | A write is one store. An older row is a prefix of a newer one, so a deploy rewrites nothing. |
| Allocation | Size classes per partition, on pages from one buddy pool | A log with a cleaner | At 1.5 times the space, a cleaner copies each row two or three more times. |
| Waste | Pages with many free slots are drained and their rows moved | Free lists alone | A preload, or a string that grows in every row, would strand as much again. |
| Index | Extendible hashing over segments of 4,096 slots | One table that doubles | Growth costs one segment. A cursor is a position in hash space, which no split disturbs. |
| Freeing | Each epoch's log pages and list of replaced versions, and reader counts in two phases | Walking chains | Freeing touches no row. |
| Digest | A hash of the values written, in order | A checksum of written rows | It is the same under any layout, and costs no more for 4 KB rows. It does not cover fields that were not written. |
| Failed records | Replaced in the lineage by their dead letter | Failing again on replay | Stack depth and exception texts do not repeat: the JIT drops the messages of hot exceptions. |
| Expiry | A deadline in the row | The table's lifetime at read time | Two reads at one epoch agree even if a deploy changes the lifetime. |
| Scatter | Senders sort blocks by partition | One pass at the receiver | Each worker picks out its own runs, so a hot partition holds up no other. |

## Figures

`EngineBenchmark LOAD`, in the engine's tests, with `-Depochs=20` and ZGC. It counts one thread's processor time, without the
collector's. The thread plays five nodes: 4,096 partitions, and 1,000,000 events and 25,000 updates an epoch. Wide ran at one node's size
(`-Dshrink=5 -Depochs=40`), with 200,000 viewers. The machine was an AMD EPYC virtual machine at 2.6 GHz whose 32 processors had a load average
of 45 to 60. Each figure is one run, and **runs vary by a tenth**, so the first release ran at the same time and stands in brackets. The one-core
yardstick, with a compiled-in job and no updates, shuffle or growth, took 268 ns an event.

| ns | standard | viral | bot | wide |
| --- | --- | --- | --- | --- |
| an event, in all | 436 (672) | 412 (733) | 421 (648) | 1,115 (1,466) |
| of which the read task | 49 (89) | 51 (98) | 51 (89) | 52 (92) |
| updates, stage 1 and combining | 324 (493) | 309 (552) | 306 (468) | 936 (1,198) |
| stage 2 | 62 (89) | 50 (82) | 62 (90) | 112 (163) |
| an event replayed | 210 (332) | 208 (361) | 168 (256) | 416 (480) |
| a point read | 563 (819) | 583 (1,099) | 533 (730) | 938 (1,035) |
| a row checkpointed | 149 (233) | 147 (244) | 147 (232) | 566 (823) |
| a row restored | 398 (480) | 334 (431) | 346 (410) | 1,267 (1,675) |
| a row imported | 1,071 (1,234) | 612 (792) | 723 (965) | 3,455 (3,333) |

- The three narrow imports are the same work. They differ by what the machine charged for fresh pages, which is the largest part of an import, and half of a wide restore.
  A wide restore runs at 3 GB/s when the machine has its pages at hand.
- The bot's partition takes 55 ms an epoch (97), with its gathering and merging. The benchmark prints 42, which leaves those out, as the estimate of replay time does.
- Trending takes 643 ns an event (815) at one node's size, over a third of it in the job's own estimate of a sketch.
- Lineage is 39 bytes an event, both stages together. A checkpoint has 159 bytes a row, and a viewer's model takes 128 that do not compress.
- The standard load's rows take 1.3 times their bytes after the preload (2,966 MB), and 3,579 MB under load with two epochs retained.

Of an event's time, about a fifth goes on fetching index slots and rows, a fifth on the job's fold and map, a sixth on merging, and a tenth on decoding and hashing.

A point read is nearly all cache misses, one after another. In a cluster, whose network threads wake with cold caches, reads took a third of the engine's time.
So a read now goes from the partition straight to its index, starts the independent loads before it enters the gate, and fetches all of a row's lines at once:
1,125 ns against 1,367, side by side. Five misses in a row remain, and only taking reads in batches would overlap those.

## Trials

On the first release, at one node's size, side by side, in ns.

| trial | with | without | so |
| --- | --- | --- | --- |
| Touching the free slots that a batch's copies will take | 973 | 1,108 | Kept, until rows were changed in place. |
| Batches of 32 records, not 64 | 1,019 | 973 | No difference. |
| Merging in bursts of 256 KB, not after each batch | 1,054 | 1,036 | Dropped. |
| The parallel collector, not ZGC | 1,002 | 1,054 | Barriers are not the cost. |
| Huge pages, an event, standard | 880, 919 | 911, 947 | Kept for epochs, for the sake of wide rows. |
| Huge pages, an event, wide | 1,821 | 2,046 | |
| Huge pages, a row restored, wide | 5,997 | 2,765 | A recovery faults in small pages, and asks for huge ones after. |

## Wrong guesses

- That cache misses would be most of it. In the first release they were a fifth. The rest was spread thin over checks and barriers.
- That the benchmark's checkpoints were like a cluster's. No epoch had followed them, so they met no saved version, one of which spoilt a whole batch's
  fetching ahead: 217 ns a row, against 151 once mended. A cluster's profile showed it.
- That counting readers made unlinking safe. It keeps memory alive, but with an older pin in place, a version is unlinked from the
  middle of its chain, and a reader on its way there got the pinned version instead. The test with concurrent readers caught it. A
  reader now checks that its epoch is still retained after it has its answer.
