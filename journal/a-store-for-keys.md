# A store for idempotency keys

Every HTTP and Redis update has a key, and a node keeps each key's answer for `key-lifetime`. At 50,000 updates a second that is 35 million answers, and 10 million of them for a viral video. Four bugs came from how 0.9.0 kept them:

- A new key was looked for in every page of its partition, twice. So [a viral row made all reads stale](bugs/limits-viral-keyed-updates-stall-epochs.md).
- The answers lay on the heap, and nothing counted them. So nodes took [more than a restart could load](bugs/limits-keys-pass-memory-limit-no-restart.md).
- An erasure's marks were dropped with the oldest fingerprints. So [an erased row came back](bugs/admitted-late-retry-revives-erased-row.md).
- A key without a time is [applied again](bugs/admitted-forgotten-key-applied-again.md) once it has been forgotten. This one is still open.

No stored form and no message changed, so the fixes hold from a node's first start on this release.

## One index

The answers lie in pages off the heap, in the order of their arrival. One hash index of the partition leads to them, with 8 bytes a slot. It is split into shards of 16,384 answers, by the code that splits the fingerprints.
A page expires whole, and its slots are left behind until their shard is full and is rebuilt. So no step touches more than one page or one shard.

| option | why not, or why |
| --- | --- |
| Larger pages, or a Bloom filter for each | A new key still visits every page. |
| Put the answer's address in the fingerprint's slot | One probe and one insert fewer. But a fingerprint may go while its answer lives, by an erasure or for lack of memory, and some answers have no fingerprint. Each rule about fingerprints would have needed an exception. Not built. |
| One log for answers and fingerprints, whose pages shrink as they age | The neatest. But checkpoints and backups store fingerprints in the order of their hashes, so a load would have to sort them by date, and a backup's position must mean the same on the next owner. Not built. |
| One index for the whole node | Standbys are folded by several workers at once, and a partition that leaves would have to be picked out. Not built. |
| **An index of its own for the answers** | The fingerprints and their rules stay as they were. |

[KeyTiming.java](../experiments/key-timing/KeyTiming.java) times the classes alone, on one thread. These are nanoseconds of processor time for each new key, from one run each on a crowded host.

| one partition, 15,000 keys a second | look-up before | look-up after | insert before | insert after |
| --- | --- | --- | --- | --- |
| up to 3 million keys | 4,800 to 15,000 | 630 | 810 | 950 |
| 3 to 6 million | 24,800 to 36,700 | 780 | 900 | 1,040 |
| 9 to 12 million | 85,000 to 90,000 | 1,020 | 1,180 | 1,250 |
| 21 to 24 million, with 10.5 million alive | not run | 1,000 | not run | 1,030 |
| *820 partitions, 10,000 keys a second, from 8 million on* | 2,400 to 2,600 | 1,130 to 1,330 | 1,060 to 1,170 | 1,250 to 1,470 |

Dropping the oldest fingerprints adds 400 ns to both. An answer takes 72 to 86 bytes, with its slot.

The second look-up stays, for keys that releases without accounts in their ids logged. The review proposed to delete it once those keys have expired. But a backup can bring them back at any time, and nothing stored tells them apart. It is now one probe, whose cache miss overlaps with the others.

## On a cluster

Five nodes on four cores took 50,000 adds a second to 200,000 rows, with 4,096 partitions and a `key-lifetime` of 40 s, so that keys expired throughout. Each build had the cores to itself, and took keyed and plain updates in turn, for 8 s each.

| cores in use | with keys | without | the keys' cost |
| --- | --- | --- | --- |
| before | 2.90, 2.89, 2.86 | 2.37, 2.61, 2.58 | 0.53, 0.28, 0.28 |
| after | 2.69, 2.74, 2.75 | 2.45, 2.56, 2.58 | 0.24, 0.18, 0.17 |

So a key adds about 4 µs over its owner and standby, or 8% of an update. At 15,000 a second on crowded cores, the two builds could not be told apart. The profile is flat: the largest entry is the index's cache miss, at 1% of a node.

One longer run had `bench --load viral --keyed-updates` with one video throughout, on the same four cores, with the load on two more. It sent 50,000 updates a second, and twice that for four minutes, so the video's partition reached 11 million keys. Its owner was then killed.

- All of 921,318 sampled reads and 600,000 rows were right, and no update failed.
- Nothing grew with the keys. Before the death, 0.4% of the reads were stale, in short spells from the first second on.
- It does not show the service levels. The generator was short of cores, and sent its slowest 1% over 50 ms late.
- The death made reads stale for 7 s. The standby took over with its keys, but the replay debt that it inherited reached the budget for lineage, so input waited. A base of that partition has a gigabyte, and the debt that it is to cover does not raise its pace.
- Answers took 135 bytes each, and not 80. A page had room for an eighth of its queue, but was closed after an eighth of the life in epoch *numbers*, of which only every other one counts under load. Pages are now sized by the rate at which the last one filled.

A second, shorter run had those pages, and [a patch](../experiments/key-timing/covered-debt.patch) that counts the covered debt. With a `key-lifetime` of 280 s, the answers stopped growing at 1,140 MB on the video's owner, for about 9 million of its keys. That owner's debt stayed at 10 to 14 s, where it had climbed to 20. Its death cost 3.7 s' worth of stale reads, against 6.4, and all answers were right.
The patch is not merged. It changes the pace of every checkpoint, and one run each, with different loads, does not show what that costs elsewhere.

## Memory

| option | why not, or why |
| --- | --- |
| Count the answers, and leave them on the heap | The heap has 3 GiB under any `memory-limit`, so a larger machine could not take more keys. Five nodes at twice Tidewater's load need 2 GB each. |
| A fixed share of the limit | One viral partition takes 760 MB. A share that holds it on a node of 8 GiB is taken from the rows of every node. |
| Treat keys as input: drop standbys at 0.9, and refuse at 1 | Keys would stop events. And a full node without standbys cannot load a dead node's keys, which expire only while epochs commit. |
| **Count them as rows, and refuse new keys from 0.75** | Standbys are built below 0.8, so keys displace nothing. A load may go on to a pressure of 1.12 on the largest nodes, which leaves room for the fingerprints that it makes. |

A node whose rows alone pass 0.75 still takes keys until its own partitions' answers fill a twentieth of the limit. Otherwise nobody could ban a viewer over HTTP.

The first draft would have refused keys for ever, since an idle cluster runs no epochs, and keys age by epochs. Reading for that case also showed that a standby expired answers only when it got lineage.

A checkpoint or a backup reads pages on a worker while the owner may expire them. Each holds a count on its pages, and the last holder frees a page.

## Erased rows

The marks of single keys cannot carry the promise, since a key may have been forgotten before the erasure. So the rule goes by the row.

| option | why not, or why |
| --- | --- |
| Keep each key's mark for good | It misses the keys that were forgotten first. |
| Refuse every key without a time for a marked row, for good | A mark has 16 bits, so that it confirms no guess. After a million erasures on 4,096 partitions, one row in 270 could never again be updated under a UUID of version 4. |
| A longer mark | It is a list of the erased keys. |
| **Refuse such a key only if the marked row is missing, and only once the partition has forgotten keys** | Rows that exist are never affected. The same one in 270 of *new* rows cannot be made by such an update, and the refusal names the key that works. |

## Keys whose time is out of range

0.9.0 took a key that was dated before 2010, or a ULID dated after 2100, for a key without a time. Refusing all of those at once would bring back [an earlier bug](bugs/clients-random-key-taken-for-future.md), since random text can read as such a ULID, and programs that follow the manual of 0.9.0 would stop.
So they follow the rule for old keys: they are taken while the partition has forgotten nothing, and are refused afterwards. None is applied twice. The price is that such a program fails late, when its cluster first drops a fingerprint.

## Keys without a time

[The proof](life-of-a-key.md#memory) still holds: a store that takes such keys for ever must some day take a retry for a new key. So each option below only moves that day. None was built.

| option | what it gains | why not |
| --- | --- | --- |
| Let fingerprints use idle memory, say four times their share | Four times the time | They must give it back as fast as a failover loads rows, a gigabyte a second, and dropping frees 70 MB for each second of the protocol thread. A restart could again fail to load what was accepted. Each base would also be that much larger. |
| Drop the keys of the busiest rows first | It passes the bug's script, whose one retry is for a quiet row. | Each update is as likely to be retried late as any other, so no fewer are applied twice. |
| Drop keys with a time first | Nothing, where most keys have none | It also needs a new stored form. |
| Shorter fingerprints for old keys | Up to seven times | The row's tag is half of what is left, and an erasure needs it. A shorter hash refuses new keys of a viral row. |
| Sorted runs on disk, with a filter in memory | About twenty times, for 86 GB a day at 50,000 updates a second | It is a second storage engine, with its own repair, erasure and backup. It is the option to build if hours are not enough. |

## What is left

- Nobody has run the viral load with keys for 30 minutes, or on cores enough to judge the service levels. The death of its owner still makes reads stale for seconds.
- An erasure reads all keys of its row's partition in one task of the protocol thread, as it did before.
- A backup that reads a large partition's fingerprints during an erasure can miss a key's mark, as a base could. The backup still has that row.
- A restore's keys are not held back by the budget, since a restore that fails is worse.
