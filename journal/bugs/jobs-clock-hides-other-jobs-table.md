# A watermark table of `main` hid another job's table

Found by a model testing named jobs.

**How it showed.** `main` had a source `watch` in event time, and another job had a table `watch_time`. Reads of that table found no rows, and a delete deleted nothing.

**Cause.** Several jobs may have watermark tables of one name, so the check for taken names left them all out. But clients look for a table in `main` first.

**Fix.** The names of `main`'s watermark tables count as taken, whichever job comes first. Sending clients to the other job was rejected, since a backup or a restore of `main` would then reach the wrong table.

**Cost.** None.

**A clash that 0.7.0 has let in** stays, also through a restore. A model made one on 0.7.0 and upgraded the cluster. Both releases gave the same answer without a job's name: `get` read the table of `main` and found no row. After the upgrade, `update` was refused for its unknown field, and `erase` reported that the key stayed in the other table. With `--job`, `get` and `erase` reached the named job's table.
A program that lists the watermark's table of `main`, or reads its row `now`, sends the same request as one that means the other table, so no node can tell them apart. The first follows the manual and has always worked, and the second never has. So those requests keep their meaning, which [the manual](../../docs/jobs.md) states.

We first said that of all requests, and an independent check refuted it: a watermark's table has no other row, so any other key can only mean the named job's table. The nodes of `main` now refuse a read, an update or an import of such a key, and name the job (`HiddenTables`). They do not send the call there, since a listing of the same name would then show another table.

At first the client refused, which left a client of 0.8.0 with the wrong answer, and missed imports. That code is gone. The price is that an `erase` by 0.8.0's command fails on such a cluster, because it looks for its keys in every table of `main`.

**On real processes,** a cluster of 0.7.0 was given the clash, and then ran 0.8.0 and this build in turn. On nodes of 0.8.0, the Java client of 0.8.0 found no row, and its delete was "saved". On the new nodes its `get`, `getAll` and delete were refused, as were the new client's, and reads by HTTP and Redis.
The key `now`, a read that named the job, and a backup by 0.8.0's command still worked.

**Test.** `ChangingAJobTest.noTableMayShareItsNameWithAWatermarkOfMain`, and `HiddenTableTest`.
