# The table's layout, and what the batch path costs

## The problem

A node owns some 820 partitions, each of which gets a few hundred events an epoch. Rows run from 80 bytes to kilobytes, and change
size. Readers take no lock and must see whole epochs. The aim was 500 ns of processor time an event, and row memory within 1.5 times
the rows' bytes. The memory aim is met. **The time aim is not:** see the figures.

## Decisions

These were reasoned, not measured against each other.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| Versions | Copy on an epoch's first write, chained newest first | Change in place, with undo records | Readers need no retry loop, and a pin keeps one version. The price is a whole copy of a wide row. |
| Fields | Fixed width in catalog order, strings in a tail | The packed form | A write is one store. An older row is a prefix of a newer one, so a deploy rewrites nothing. |
| Allocation | Size classes per partition, on pages from one buddy pool | A log with a cleaner | At 1.5 times the space, a cleaner copies each row two or three more times. |
| Waste | Pages with many free slots are drained and their rows moved | Free lists alone | A preload, or a string that grows in every row, would strand as much again. |
| Index | Extendible hashing over segments of 4,096 slots | One table that doubles | Growth costs one segment. A cursor is a position in hash space, which no split disturbs. |
| Freeing | A list of replaced versions per epoch, and reader counts in two phases | Walking chains | Freeing touches no row. |
| Digest | A hash of the values written, in order | A checksum of written rows | It is the same under any layout, and costs no more for 4 KB rows. It does not cover fields that were not written. |
| Failed records | Replaced in the lineage by their dead letter | Failing again on replay | Stack depth and exception texts do not repeat: the JIT drops the messages of hot exceptions. |
| Expiry | A deadline in the row | The table's lifetime at read time | Two reads at one epoch agree even if a deploy changes the lifetime. |
| Scatter | Senders sort blocks by partition | One pass at the receiver | Each worker picks out its own runs, so a hot partition holds up no other. |

## Figures

`EngineBenchmark LOAD`, in the engine's tests, with `-Depochs=20` and ZGC. It counts one thread's processor time, without the
collector's. The thread plays five nodes: 4,096 partitions, and 1,000,000 events and 25,000 updates an epoch (wide: a fifth of that,
on 1,000,000 viewers). The machine was an AMD EPYC virtual machine at 2.6 GHz whose 32 processors had a load average of 45, and **the
same run varied by a quarter either way**. The one-core yardstick, with a compiled-in job and no updates, shuffle or growth, took
325 ns an event beside it.

| ns | standard | viral | bot | wide |
| --- | --- | --- | --- | --- |
| an event, in all | 936 | 907 | 1,390 | 2,692 |
| of which the read task | 125 | 119 | 193 | 181 |
| updates, stage 1 and combining | 693 | 686 | 1,015 | 2,176 |
| stage 2 | 116 | 101 | 180 | 325 |
| an event replayed | 485 | 741 | 469 | 938 |
| a row checkpointed | 287 | 436 | 297 | 1,257 |
| a row restored | 559 | 623 | 598 | 3,135 |
| a row imported | 1,636 | 1,981 | 1,914 | 5,939 |

At one node's size (`-Dshrink=5`), repeats gave 820 to 1,260 for standard, 950 and 1,000 for viral, and 830 and 890 for bot. So the
differences between those three columns are noise. In the profile of an import, page faults were the largest part. Lineage is 39 bytes an
event, both stages together. The standard load's rows take 1.3 times their bytes after the preload (2,966 MB), and 3,527 MB
under load with two epochs retained.

## Trials

At one node's size, side by side, in ns.

| trial | with | without | so |
| --- | --- | --- | --- |
| Touching the free slots that a batch's copies will take | 973 | 1,108 | Kept. |
| Batches of 32 records, not 64 | 1,019 | 973 | No difference. |
| Merging in bursts of 256 KB, not after each batch | 1,054 | 1,036 | Dropped. |
| The parallel collector, not ZGC | 1,002 | 1,054 | Barriers are not the cost. |
| Huge pages, an event, standard | 880, 919 | 911, 947 | Kept for epochs, for the sake of wide rows. |
| Huge pages, an event, wide | 1,821 | 2,046 | |
| Huge pages, a row restored, wide | 5,997 | 2,765 | A recovery faults in small pages, and asks for huge ones after. |

## Wrong guesses

- That cache misses would be most of it. Fetching index slots and rows takes about 170 ns, and copying rows 30. The rest is spread thin:
  combining 175, the fold's field accesses 120, the read task 120, decoding at the owner 50, hashing 40. Varints without loops, and reusing
  the prefetch's probe, each changed less than the noise. The next thing to try is code generated for each schema, so that
  field positions are constants.
- That counting readers made unlinking safe. It keeps memory alive, but with an older pin in place, a version is unlinked from the
  middle of its chain, and a reader on its way there got the pinned version instead. The test with concurrent readers caught it. A
  reader now checks that its epoch is still retained after it has its answer.
