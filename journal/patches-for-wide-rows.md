# Patches for wide rows

## The problem

An epoch's first write to a row [copied it to the version log](rows-in-place.md). A row of the wide load has 4 KB, of which a fold changes three or four lines.
So an event took 970 ns and a standby's 675, against 470 and 240 for standard rows, and old versions took 350 MB beside 900 MB of rows.

## Options

The wide load at one node's size, in ns an event: the least epoch of builds that [took turns in one JVM](prefetching.md#method).
All had the prefetch instructions, which [are not used](prefetching.md#why-they-are-not-used). Without them the chosen option took about 760 and 490.

| option | owner | standby | MB, both together |
| --- | --- | --- | --- |
| The whole row, with prefetching | 982 | 674 | 2,544 |
| A patch of 64 sections, which are two lines each here | 846 | 579 | 1,946 |
| **A patch of 128 sections, one line each** | **745** | **478** | **1,915** |
| A log of each overwritten word | not built | | A hot key would add millions of entries, for a reader to walk. |
| Patches for narrow rows too | not built | | Three or four excerpts with their headers are larger than the row, and leaving the copy out altogether gained 0 to 3%. |

Sections of two lines were slow because the second was often one that nothing had prefetched. What remains over a standard event is the miss on the model's
element, which only the fold knows, and the fixed cost of a partition, shared among a fifth as many events.

## How it stays right

- A slot of over 512 bytes always gets patches, and a smaller one never. A patch may rely on bytes past the newer version's end, so no chain may lead from a trimmed copy to a patch.
- The writer links a section's old bytes before it changes them. A reader copies the whole version first and only then follows the link, so the patches that it finds
  undo all that it caught. It never waits or tries again.
- A version that its own epoch replaces used to be dropped. If a patch follows it, it now stays in the chain until the epoch is retired. Without that, `WideRowTest` fails.
- An abort or a pin turns the patch into a whole version in a slot. Pins do so before anything of that epoch is unlinked.

A read of an epoch that has been overtaken applies the excerpts to its copy, and is otherwise as before. Nothing that is stored changed.

`ConcurrencyTest` runs readers against patches. It did not notice a reader that takes the link before the copy, in one run: that race needs two later epochs while the
reader's is still retained. So that order rests on the argument above.
