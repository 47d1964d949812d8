# Storage: shared logs, recycled files, direct I/O

## The problem

At 1x Tidewater a node stores about 2,500 lineage pieces an epoch, plus checkpoints, while its journal must sync in a few
milliseconds on the same disk. Five nodes may share that disk and eight cores. Recovery reads tens of thousands of
scattered pieces, and has a second or two.

## Layout

A file for each piece or partition would need thousands of syncs an epoch, so it was not built. All partitions share one
log for lineage and one for checkpoints. The index is rebuilt at opening: R13 wants every byte verified then anyway, so
an index on disk would save nothing and could disagree.

The protocol thread owns the index and plans each round of writing. A first sketch let the writer thread publish pieces
under a lock. That lets a drop take a piece whose put has not yet called back, and lets compaction write an old copy after
its replacement. With one round at a time, the later copy on disk is always the newer, and frames need no sequence number.

The journal keeps its generation in each frame rather than in the file's name, so a switch costs no rename and no sync
of the folder.

## Direct or buffered

`experiments/buffered-io/StorageLoad.java` runs the same code both ways. Eight cores, ext4 on a virtual disk, one run each.
"Steady" is five stores writing 625 MB/s in all, once their files are being recycled.

| | direct, 1 MiB steps | direct, 256 KiB steps | buffered |
| --- | --- | --- | --- |
| steady: cores | 0.85 | 1.06 | 0.79 |
| steady: journal p99, p99.9 (ms) | 2.6, 5.8 | 2.6, 5.9 | 1.7, 7.3 |
| steady: lineage p99 (ms) | 16 | 9 | 5 |
| writing 6.8 GB to new files (s) | 6.1 | | 16.6 |
| its processor time (s) | 6.9 | | 17.2 |
| opening (s) | 2.5 | | 0.26, from the cache |
| reading 50,000 pieces (s) | 0.76 | | 0.23, from the cache |
| reading 4 GiB of parts (s) | 3.0 | | 4.6 |

The guess was that direct I/O would win everywhere. It does not: on recycled files whose pages are still cached, buffered
writes are as cheap and a little quicker. But that needs the whole store to stay in the page cache, and a node gives its
memory to rows. On fresh pages, which is what a growing store or a full machine gets, buffered writes cost 2.5 times the
processor time. Direct I/O also means that nothing read after a failed sync comes from a cache that the disk never got.
So direct I/O it is, with 1 MiB steps: smaller ones cost a quarter more processor time and did not help the journal.
Buffered I/O came back later as a setting. It empties the cache at opening, so the two figures from the cache no longer apply.

## How much garbage

Checkpoints are staggered, so a lineage file's pieces die evenly over one checkpoint period. Left alone, the files settle
at twice the live bytes. By arithmetic, holding 1.5 times would copy 29% of all lineage again, and 1.75 times copies 13%.
The limit is 1.75, and [3 while a file is still emptying](early-lineage.md#other-users-of-the-disk). In the steady run a store with about 470 MB live held 800 MB.

## Do the tests bite?

Seven faults were put in, one at a time, and the property tests failed on each: no sync of the journal at opening,
none of a piece file, none of the folder after a rename, accepting half a base, reusing a torn generation's number,
recycling a file that is being read, and reviving a piece that was dropped while it was being moved.

The test of disk use found two real leaks later, both from recycling large files into a store that wanted small ones. A dead
active file was never sealed, and a file sealed short of its size kept a tail that compaction could not win back. A
recycled file is now filled to its end, and one over twice the wanted size is deleted. The worst of 3,000 seeds then held 2.0
times its live bytes, where one had held 2.5.

## A generation used twice

The journal's crash property failed for one random seed after thousands had passed. One life's first write was torn so that no frame of its
generation was whole. The next life saw none, took the same number, and was torn too: its marker completed the old frame, and a record that had never been
acknowledged came back in place of another. Each opening now leaps a random distance ahead. The seed is kept as a test, and 150,000 others pass.

## Copying lineage that was about to die

Two runs of 1x on a Milan were stale for five and ten seconds, some 50 s into the timed part, and hardly otherwise. We logged each compaction in a run on a Turin. From that second on, every node copied the small files
from its first seconds, since the wait applied only if the emptiest file itself was large. Half a minute later the first cycle of checkpoints was ending. The live bytes fell from 1.5 GB to 1.1, the ratio passed 3, and for ten seconds
each node copied files that were 2 to 11% full and about to die. Epochs' lineage waits for those small reads.

The limit for lineage that is still emptying is now three times the most that has been live, which the disk had to be sized for anyway, and it covers a large store's small files too.
On the Turin the lag did not rise while files were copied, so **it is not shown that this caused the Milan's stale seconds.**

## The speed of the store alone

Storage alone, on 8 cores of a virtual machine with one ext4 disk, by `experiments/buffered-io/StorageLoad.java`. One run each, on an earlier release that had no scrub.

| load | result |
| --- | --- |
| five stores at once, each writing 75 MB/s of lineage, 50 MB/s of checkpoints and 500 appends/s | 0.85 cores in all |
| journal append beside that | p50 0.35 ms, p99 2.6 ms, p99.9 5.8 ms |
| 1.5 MB of lineage beside that | p50 1.5 ms, p99 16 ms |
| opening 6.8 GB in 254,000 chunks | 2.5 s |
| reading 50,000 scattered chunks of 10 KB | 0.76 s |
| reading 4,096 parts of 1 MiB into a cold heap | 3.0 s |
