# Pipelined reads of wide rows stalled a port's other reads

Found by a model testing the ports.

**Showed:** 100 HTTP connections each pipelined reads of a 500 kB row, and took no reply. For 15 s, reads of small rows through that port took up to 5 s, and one got 503. Nothing was lost or wrong.

**Cause:** each connection started 128 reads before the first answer showed how wide its rows were. That is 6.4 GB, and an account's other reads queued behind it on the port's connections to the owners.

**Fix:** `WideReads` lets a node fetch 256 rows that may be wide, and past that one request for each connection. It applies to tables whose fields allow rows over 16 KiB, and to `/v1/read`, whose tables are not known at the start.
A connection may freely have as many rows under way as it has just found narrow. A first design lifted the limit at one narrow answer, which a small read ahead of the wide ones would have defeated.

**Test:** `WideReadsTest`. On five processes that shared four cores with the callers, reads of small rows took:

| 100 connections that pipeline reads of 500 kB rows | mean | slowest |
| --- | --- | --- |
| HTTP, no reply taken, before the fix | 8.8 s | 12.5 s |
| the same, after it | 0.03 s | 1.6 s |
| Redis, asking for a small field | 0.15 s | 1.1 s |
| HTTP, all replies taken, at 590 MB/s | 0.9 s | 4.1 s |

None was refused after the fix. Small reads still share the way with wide ones, so a port that is saturated with them is slow.

**Cost:** while the 256 are taken, a burst of reads of such a table starts with one, and doubles with each round of narrow answers. If those reads time out, they do so one after another.
Each read looks up its table's schema once more, which was not measured. A connection that has just read 128 narrow rows of such a table can still start 128 wide ones, once.
