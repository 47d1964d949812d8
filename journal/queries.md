# Queries at the owners

## The problem

Nothing could order rows. A listing sent every row to the node that was asked, one partition at a time, so even an empty table took a second.
The targets, on 11 million rows beside 1x: a ranked top 100 in under 10 ms, any other query in under a second, and no read made stale.

The roofline: a node has 2.2 million rows, and a row's first lines cost about 25 ns when misses overlap, so a scan needs 55 ms of one core. A hinted top 100 needs about 500 look-ups, or half a millisecond.

## Choices

The other options fell on reasoning, and were not built.

| question | chosen | the others |
| --- | --- | --- |
| What is a hint? | The highest score that a key has had since the hints were built. That holds for every later epoch, so aborts, pins, deletes and expiry need no code. | Thinning hints by the rows' current values is wrong after an abort, and for the epoch before. |
| Who builds hints? | The first query, in the writer's place. A scan that finds the rows fallen has them built again. | Building them in loads and on standbys spares one slow query after a failover, but every copy would pay though nobody asks. |
| Which epoch? | Each owner's newest, and those behind are asked again. | Choosing it first costs a round trip every time. |
| How does a listing still show all acknowledged updates? | Each node says whether an update of that table waits, and only then does the client wait for an epoch. | Dropping the promise would break scripts that update and then list. |
| The two old scan requests | Thin adapters over the query, for clients of 0.6.0 | Removing them would break those clients' listings. |

## Measurements

`bench/queries`, over HTTP, with five nodes on eight cores. One run each, while the machine's other cores were busy. **The cluster was not fresh at 0.75x or 1x even without queries, so these runs cannot show that the targets hold, and they missed them.**
Each cell has the median, and the share of plain reads that were stale.

| | first build, 1x | first build, 0.5x | second build, 0.75x |
| --- | --- | --- | --- |
| no query, before and after | 100%, 100% | 0%, 17% | 22%, 25% |
| the first ranked query, which builds the hints | 9.6 s | 3.5 s, 80% | 3.1 s, 79% |
| a ranked top 100 | 33 ms | 16 ms, 0% | 29 ms, 15% |
| a top 100 by another field | 2.2 s | 1.8 s, 0% | 1.4 s, 90% |
| a page of a filter that no row passes | 3.0 s | 1.7 s, 3% | 2.7 s, 89% |
| an empty table | 47 ms | 24 ms, 34% | 35 ms, 69% |
| an export of 10 million rows | 34 s | 16 s, 0% | 24 s, 39% |

With no load, the first build scanned 3 million rows in 110 to 240 ms, and listed an empty table in 14 to 19 ms.

The second build has four changes, whose own gains were not measured: it tests rows where they lie, keeps a brief query off the protocol thread, pins no epoch for a listing of one quick page,
and calls the write hook once in every table. That last one rests on a guess, that the first query made the folds compile again. The first query was followed by as many stale reads afterwards, so that was not the main cause.

## What failed

- At first each step of a millisecond went back to the protocol thread and through the gate. Under overload a query got about one step in each epoch, and timed out. A turn now lasts until an epoch opens.
- The gate does not make a scan free. A pinned epoch makes the writer relink every replaced version, and the gate opens after three quarters of an interval in any case. Both are suspects for the stale reads, and neither has been profiled under load.
