# Cold rows

Tidewater's 2 TB are 500 million rows, of which 40 million are active in a day. All of them had to be in memory twice, and one full node stopped all input.
[The manual](../docs/cold-rows.md) says what was built. This page says why.

## The roofline

The test machine's disk, shared with other work, wrote 0.9 GB/s and read 2.1 GB/s with direct I/O. One read of 8 KB took 92 µs. With 16 at a time it does about 55,000 a second.
A touch of a cold row costs a read and a write at the owner, and both again at the standby. So five nodes on that disk could take about 25,000 events a second for cold rows, against some millions for rows in memory.
No design makes up for active rows that do not fit. The aims were that dormant rows cost little, and that a cluster without cold rows pays nothing.

## Decisions

Only the ciphers were built and timed side by side. The other options were weighed on paper.

| question | chosen | others |
| --- | --- | --- |
| Who owns an extent? | The node. One write of 1 MiB holds rows of any partitions. | An extent for each partition frees a closed partition at once. But a node has 1,600 partitions, and a small node would write three rows at a time. |
| How is space reused? | An extent under half full is written anew. | Slots by size need no compaction, but make a random write for each row. |
| Which rows go? | A sample of 768 rows gives the epoch of the oldest sixteenth, and a hand goes round for such rows. | A list by age costs every write two cache misses. |
| Who waits for the write? | Nobody. Rows are copied, written, and compared with their copies before the swap. | Writing in the writer's turn is simpler, but puts the disk into every epoch. A writer does so only when [memory is nearly full](bugs/engine-cold-delete-stops-commits.md). |
| How does an erasure reach the file? | It need not. Each record has a random key, which only its stub holds. That costs 16 bytes a stub. | Rewriting every extent with a dead record rewrites nearly the whole file, and adds a step to the purge. |
| Page cache? | Direct I/O, as for the other files. | A node gives its memory to rows, so the cache has no room. On a large test machine it would only have hidden the disk. |

The key also makes the checksum prove which record was read: a lost write leaves an older record, which decrypts to noise.

| cipher, with a new key for each record | 4,300 bytes | 250 bytes |
| --- | --- | --- |
| AES-CTR, without the CRC32C | 0.7 µs | 0.4 µs |
| AES-GCM | 1.3 µs | 1.4 µs |
| ChaCha20 | 1.6 µs | 0.5 µs |

Those times need the optimising compiler. The first 30,000 records took 9 µs each.

## What a cluster that fits pays

[Two engines in turn](../experiments/paired-engines), before and after the first commit, 40 epochs a run: the new one took 1.010 and 1.014 times as long for an event of the standard load, and 0.988 and 1.012 for the wide load.

## Ten times the active rows

Five nodes on eight cores, 256 partitions, `N=1024`, `row-memory-limit` 256 MiB, 40 s of warm-up and 15 s measured. One run each, one after the other, with no checkpoint in either. No answer was wrong.

| | viewers | events/s | reads/s | read p99 | update p99 | cores | a node's rows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| in memory | 60,000 | 500,000 | 50,000 | 8.1 ms | 21.4 ms | 5.2 | 139 MiB |
| `--dormant 540000` | 600,000 | 400,000 | 40,000 | 9.4 ms | 22.4 ms | 4.7 | 193 MiB, and 815 MiB cold |

Both runs just missed the updates' 20 ms, and neither is the highest load. The rows were ten times the active ones, but only four times the limit: the active rows, their old versions and the stubs must fit in 0.8 of it.
The threads that wait for the disk took 0.45 cores. In another run, 10,000 cold reads a second took them 0.5, so a cold read costs about 50 µs, mostly in the kernel. One thread with io_uring should halve that.

## A wide node dies

The whole case of 8 GB needs more disk than was at hand. So the runs kept each follower's share, and had a quarter of the followers: a node with 2.2 GB died, and each of four followers took one partition of 516 MB with ten minutes' events.
All five shared eight cores and one disk. Each figure is one run, from the node's removal to the first commit.

    bin/tidetable scenario dead-wide-node --server-cores 0-7 --nodes 5 --partitions 8 --viewers 1000000 --scale 0.0125 \
        --warmup 0 --seconds 56 --burst-events 25 --burst-at 0 --burst-seconds 24

| followers | resumed after |
| --- | --- |
| with standbys | 0.18 s, and no read was stale |
| `--standbys false --memory-limit 3GiB`, which their own partition fills | 5.5 s, and no answer was wrong |
| the same, with a load's rows not counted until it ends, so that less is written beside its reads | 5.0 s |

The first and last runs were ended before their answers were checked. In both runs without standbys the workers took only 2 s, and most of the rest was waiting for chunks.
Their readers ran at a low priority. With the normal one during a recovery, a follower on two busy cores loaded 516 MB in 2.3, 1.7 and 1.9 s, against 2.6 and 2.8 s in turn. The scenario was not run again with that change.
On one disk, reading 8.4 GB alone takes 4 to 9 s.

## What failed

- **Freeing the slots through the usual collection.** That also retires the version log's pages. A standby that replays epochs below the readable ones had its open page retired, and its node restarted. The first run under load showed it. Now only unlinked slots are freed.
- **Keeping every row that a patch relies on.** It seemed harmless, since those rows were written in the last few epochs. But an epoch with a backlog fetches more rows than the memory holds, and none of them could go. Now the whole slot is spilled, and readers apply the patches to the record.
- **Subtracting a fresh count from a pressure that was 100 ms old.** Rows that had just gone counted as memory that could not be freed. So spilling made nodes drop their standbys, and each rebuilt standby stopped the input. Under a limit of 20 MiB, five nodes on two cores took 1,050 events a second.
  With one count of the rows for both, and input going on through a moment of full memory, they took 2,600, and the cores were the limit. The two changes were not timed apart.
- **Age by the last write alone.** A look-up fetches a row and leaves its epoch, so the row would be the first to go again. Each page now notes when its rows were fetched. This was found by reading.
- **Counting cold bytes in a partition's peak.** The room that a load needs would then exceed the memory. Also found by reading.
- A mutant that cut the chain behind a stub crashed the simulator's process, which counts as surviving. It was dropped. The simulator's rows are narrow, so only the engine's property tests cover patches of cold rows.

## Left

- A row that is often read and never written stays cold, and each read goes to the disk.
- Outputs, dead letters and waiting records are read on the protocol thread, and so never go.
- The old version of a row that was in memory stays there for as long as its epoch is readable.
