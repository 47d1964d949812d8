# Starting from the existing rows, indexes, and ranking within groups

## The problem

A table derived from `changes()` stayed empty for rows that did not change. Finding a row by its e-mail address took a scan: 0.9 s on 4 million rows. The top 100 of a small country took 1 s.

## Exactly once, beside live writes

Only the last was built.

| design | why not |
| --- | --- |
| A pump sends a snapshot as a stream, as a copy's loader does. | A row's later change can overtake the row, and a failover loses the pinned epoch. |
| Give each row whose version is older than the deploy. | A checkpoint does not keep a row's epoch. |
| A mark in each row. | Clients would see it, imports would wipe it, and every row would be written again. |
| **Each partition walks its rows by rank, and drops the changes of rows that it has yet to reach.** | The place is one row for each partition, moved by a record in lineage. It commits with what the step sent. |

- The walk reads as a query does, so cold rows are fetched in batches and stay cold. It shows expired rows that are yet to be reported, or their expiry would take away what was never added.
- A step sorts a whole segment of the index. So the node's budget goes to a few partitions in long steps, and not to all in short ones.
- The places mean nothing under another number of partitions. A backup therefore waits for the walk, and a restore starts none.
- An index or a flow that a job drops gives up its table's name, as a dropped table does. One that returns is then new by construction, and needs no generations. The engine empties the old table, and an erasure searches it meanwhile.

## A global index, not one for each partition

Hints in each partition, as for ranking, would need no stored state. But every look-up would ask all nodes, and a new owner would read all its rows again, cold ones too. The index is a derived table instead, and a look-up is two reads.
The second read has the index's row again, and is repeated if that differs, so the answer is of one epoch without a pin.

A write cannot be refused for its index's sake. So a crowded value keeps only a count, and its queries scan.

`where` promises every acknowledged update, and beside live updates that costs up to an epoch. Using the index silently with a weaker promise was rejected. So there is `by`, which is a session's read, and which refuses instead of scanning.

## Ranking within groups

A derived top list for each group cannot refill itself when its rows fall. So the hints of ranked queries got a bound for each of 256 values. They are smaller than a whole table's, since at 1 KB each they would have taken 160 MB of a node's heap.

## Measurements

`bench/derived 1000000 --partitions 1024`, one run, with the five idle nodes and the client on three cores. Medians, in ms:

| | Java | HTTP | Redis | before |
| --- | --- | --- | --- | --- |
| a row by its key | 0.4 | 0.6 | 0.3 | |
| one row by the index | 0.7 | 1.1 | 1.7 | 119, by a scan |
| 1,000 rows by the index | 4.4 | 4.8 | 7.6 | |
| top 100 of the largest of 200 countries | 5.8 | 5.4 | 5.3 | 54 |
| top 100 of the smallest | 4.5 | 5.2 | 5.9 | 107 |
| a history of 1 change, and of 1,000 | 0.1, 1.1 | 0.3, 7.8 | 0.3, 4.3 | |
| a past time among 1 change, and among 1,000 | 0.1, 0.3 | 0.2, 0.8 | 0.2, 0.5 | |

One row by the index had a p99 of 6.8, 7.3 and 9.7 ms. Filling the index took 4.9 s, and 6.2 s in another run. Every command took 1.3 to 2.1 s, as `get` does.
The widest gap is a long history over HTTP, which is seven times as slow as in Java. It has not been profiled.

## What to do next

- Time all of it beside a load, and on more rows.
- The simulator's job has no history, index or walk. Only the test kit and the system tests cover them, so no test has a walk whose epoch overflows.
- An import has no account in a history. Its batch would have to carry one in lineage.
- A backup could skip an unfinished index, and have the restore build it, instead of waiting.
