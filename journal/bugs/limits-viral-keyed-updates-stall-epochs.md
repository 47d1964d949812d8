# limits-viral-keyed-updates-stall-epochs

Found by a model testing 0.9.0, whose code the line numbers name.

Kind: collapse that feeds itself, with no fault. Nothing is lost.

Promise: the brief's first failure at scale, "One viral video draws 30% of updates. Its partition becomes a straggler and holds every batch barrier", and "When the system is healthy, reads lag at most two batch intervals".

Trigger: one row gets 15,000 updates a second (30% of 1x), each with its own idempotency key, as every HTTP and Redis update has. Default settings. `bench` and `scenario viral` miss it, since their updates have no such key.

Seen: at a steady 15,000 a second and 4,096 partitions, no read was stale for 400 s. Then, from 6.6 million keys on, 50 to 98% of the reads of ALL rows were stale, other rows' updates took 270 to 420 ms at p90 (3 ms before), and only 11,600 to 14,000 updates a second were saved. `run` sends the keys faster, and takes about six minutes on six cores. It showed in 3 of 3 runs, one of them through Redis. With the same updates spread over 5,000 rows, no read was stale.

Time: the owner's protocol thread uses a whole core, and all other threads are nearly idle. The most that the row takes falls from 110,000 a second to 11,000 as its keys grow to 7 million. No node is fenced, and a failover would pass the keys to the standby.

Cause (read; the rate falls in proportion to the keys): `IdempotencyTable.findInPages` (core/idempotency/IdempotencyTable.java:369) probes every page of the partition for a new key, since `findKey` (:365) passes an expiry of 0. A page holds 32,768 keys, so 7 million keys are 214 pages. `Retries.answer` (core/wal/Retries.java:37-39) does that twice for each update, on the protocol thread.

It feeds itself: keys expire by counted epochs, and epochs fall from two counted a second to under one, so the keys live over twice as long.

Elsewhere: any partition with millions of live keys, so also a cluster with few partitions. `Verdicts.answer` (:96) searches the pages for each conditional update. 0.8.0 does the same: 75% stale and 13,300 a second at 9.6 million keys.

**Fix:** [one hash index](../a-store-for-keys.md) leads to all of a partition's answers. A backup had the same mistake: it read all of a partition's keys for each page of 10,000, and now reads only the pages that it needs.

**After the fix,** the same script on six cores: the row took 177,000 to 196,000 updates a second from the first key to the ten millionth, with no stale read. At 15,000 a second, other rows' updates then took 4 ms at p90.

**Test:** `AnswersTest.aNewIdLeadsToHardlyAnyAddressHoweverManyThereAre`. `bench --load viral --keyed-updates` sends the load.
