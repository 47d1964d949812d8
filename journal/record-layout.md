# Records off the heap, and memory without checks

## The problem

An event cost about 700 ns against a yardstick of 270, and the profile was flat ([table-layout.md](table-layout.md) has the method and today's figures).
The compiled code showed why. A record was a `long[]` over a `byte[]`, so each value took a collector's barrier and a bounds check or two. Each loop over
fields switched on their types. And six places branched on whether a key had 8 bytes or more, which a fifth of the videos do not.

## Decision

- Records are decoded, staged, merged and sorted in off-heap buffers. Each buffer ends in slack, so a value of up to 16 bytes is copied, compared and hashed
  as two masked words, with no branch on its length.
- Loops over fields are unrolled into a hidden class for each schema (`FieldLoop`). Only the sequence of calls is generated. What a call does is plain Java.
- `Memory` uses `sun.misc.Unsafe`.

Blocks, lineage, checkpoints and digests did not change. `StoredFormatTest` holds them to the first release's checksums.

## Trials

The standard load at one node's size, in ns an event. The figures in a row ran at the same time, and each row on the code of its moment.

| trial | with | without | so |
| --- | --- | --- | --- |
| `Unsafe`, not a memory segment over all addresses | 424, 424, 418 | 512, 526, 520 | Kept. The loser is `experiments/checked-memory`. |
| The same, before the optimising compiler (`-XX:TieredStopAtLevel=3`) | 4,203 | 16,585 | Every node starts in that state, and an heir restores in it. |
| `Unsafe` through method handles, which spares a compiler option | 596 | 504 | Dropped. |
| A segment, with addresses masked so that its check folds away | 557 | 529 with `Unsafe`, 639 unmasked | Dropped: no better before the optimising compiler (17,623). |
| A field's offset in its handle, not in a table by id | 455, 472, 526 | 466, 464, 497 | No difference, so the API stays as it is. |
| One check for a row's field, not three | 466, 464, 497 | 464, 488, 514 | Within the noise. Dropped. |
| Telling the compiler to inline all of `Memory` | 455, 448 | 442, 464 | No difference. |
| Batches of 256 records, not 64 | 443 | 444 | No difference. |
| Merging after 4,000 records, not after each batch | 463 | 473 | No difference, for the second time. |
| Slices of 64 partitions, not 16 | 470 | 465 | No difference. |

## The price

`Unsafe`'s memory methods are deprecated for removal. Nodes already allow them for Netty. A job's tests print a warning unless they run with
`--sun-misc-unsafe-memory-access=allow`, and the engine compiles with `source` and `target`, since under `release` javac's own warning cannot be turned off.
Only `Memory` names the class, so going back is the patch above. No safety was lost there, as that segment spanned all addresses. Some was lost in leaving
arrays: a slip in the engine can now corrupt memory where it would have thrown. Events are still checked against their end and their fields' sizes.

## Wrong guesses

- That code for each schema was the main thing. With arrays gone as well, it took an event from 748 to 709, in runs that were not side by side. Most of the
  gain came from `Unsafe` and from [rows changed in place](rows-in-place.md).
- That the job's field accesses were worth folding to constants. They are a tenth of the time, but taking a third of their instructions away showed nothing.
- That a method of one line is always inlined. The compiler judges by the profile, and a cluster starts with an import, in which every row is missing. The loop
  that warms rows looked dead, was compiled with a call for each load, and stayed so: some 80 ns an event more, in some runs and not in others. It now
  returns early when it has nothing to do, and the varint methods are short enough to be inlined where they were seldom called.
