# Erasing a key

## The problem

A trial found a deleted viewer's id in eight files twelve minutes later, and a resent dead letter brought the row back. A delete only adds a record.
The id stays in the journal's two files, in lineage, in the base, in the delta that names the deleted key, in dropped pieces of files that are still in use,
in spare files, and in the tail of a recycled one.

## Options

Only the first was built. The others fell on reasoning, so they have no figures.

| design | for | against |
| --- | --- | --- |
| **Delete, write a base of every partition, and remove the older files** | It is a repair and a compaction, both of which run all the time. The cluster never learns the key. Nothing is added to a write or a read. | It writes the whole state for one key. |
| The same for the key's partition alone | A thousandth of the writing | Wrong. An event that is keyed by video has the viewer in another partition's lineage. |
| A base for the key's partition, and deltas for the rest | Little writing on a large, cold state | A dead letter that was resent last week is still in some other partition's base, and nobody knows which. |
| Search the files, and blank the key in place | Touches only what holds it | Lineage must replay to the same digests, pieces are immutable and checksummed, and packed columns do not hold the key as one run of bytes. |
| Encrypt each key's data, and destroy its secret | Reaches backups and free blocks too | A secret for each of ten million viewers, a cipher on every record, and the secrets' own store needs erasing. Every user would pay. |
| A list of erased keys that refuses later input | The row cannot come back | The list is the personal data. A hash of a short id is hardly less. |

## Smaller choices

| question | chosen | the other |
| --- | --- | --- |
| Who finds the dead letters? | The client, with a scan and plain deletes | A new kind of update would change the stored format and the engine, for no more safety. |
| Which tables? | Those that are named. Others that have the key are reported. | All tables would delete video 42 along with viewer 42. |
| Who remembers which nodes are done? | The control log | A mark on each disk would also catch a disk that is restored from a copy. But nobody could say "gone" while a node that had finished is down. |
| Several erasures | One turn at a time, and latecomers share the next | Raising the epoch of the running turn lets one erasure a second keep the first from ever ending. |
| Which files go? | Those with a dropped piece of the purged epoch or before | Rolling all files would copy the new bases a second time. |

## What was easy to miss

- A base of the very epoch that a delta reaches did not cover that delta, since no such base was ever written before. The delta names the deleted key. The mutant `purge-keeps-a-delta` is caught at seed 16.
- A recycled file keeps its old tail (`purge-keeps-a-recycled-tail`, seed 85), and so does a journal file (`purge-keeps-the-journal`, seed 8).
- A piece or an append that arrives after the purge would be written before it is dropped. 1,200 seeds did not produce one, so `PurgeTest` repeats old messages.
  My first form of that guard answered a late append without the fence, so a deposed owner could have acknowledged a lost update. I saw it on rereading, before any run.
- Expiry does not move a partition's head, so an idle partition's base kept expired rows, and an output's old records, through any number of erasures. The client now changes every partition first, if any table expires.
  A base cannot simply be written again at the same epoch, since its parts would have the names of the first one's.
- The request ledger kept a hash of the erasure's own delete, key included, and the new base would have kept that for as long as the partition was idle. A plain delete is now hashed by its table alone.

## The pace

Five nodes on one disk, with 1,024 partitions, 5.2 million rows (854 MB of bases) and a twentieth of Tidewater. One run each, on cores that other work shared.

| pace of the bases | time until gone | update p99 in each second |
| --- | --- | --- |
| An eighth of `bulk-rate`, as the slowest repair | 28 s | 9 to 45 ms in most, and over 100 twice; 5 to 7 ms afterwards |
| That of any checkpoint, a 32nd, with files deleted at an eighth | 106 s after the deletes | Not told from the noise: 30 to 130 ms before, 18 to 270 ms during, 6 to 225 ms afterwards |

Nobody waits for an erasure by the second, so it has no pace of its own. With a node killed during the bases, at the first pace, the command named that node until it
was back. Its four files were then the only ones with the key, and none had it afterwards. All rows matched the model in every run.
