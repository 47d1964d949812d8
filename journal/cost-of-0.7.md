# What the fixes and the move cost

The question was whether 0.7.0's fixes, formats and new layout cost speed. Both comparisons ran the two commits in turn, three times each, on an otherwise idle 32-core virtual EPYC, with every answer checked. None was wrong.

## The move alone

`bench/per-core --load standard --scale 0.75 --viewers 3000000 --warmup 30 --seconds 25`

| commit | cores | tick to commit, ms |
| --- | --- | --- |
| before the move (7bf321ae) | 6.93, 5.72, 6.18 | 1,100, 252, 299 |
| after it (a1997e5e) | 7.28, 6.08, 6.05 | 949, 284, 280 |

The first run of each waited 80 to 130 s for the host's processors, and says nothing. The others show no loss. A script also checked that the compiler rules cover the same classes as before, apart from three that only run at an upgrade.

## Everything since 0.6.0

`bench/per-core --load standard --scale 0.75 --warmup 40 --seconds 45`

| commit | cores | protocol thread | heap bytes for an event | tick to commit, ms | held |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 (8692ae80) | 5.96, 5.68, 5.64 | 1.12, 1.07, 1.05 | 399, 383, 389 | 252, 228, 229 | 1 of 3 |
| after the move (a1997e5e) | 6.16, 5.73, 6.13 | 1.20, 1.09, 1.18 | 401, 396, 401 | 257, 240, 255 | 2 of 3 |

The new build took 3%, 1% and 9% more than the run before it. The ranges overlap, but every pair leans the same way, so the fixes probably cost a few percent. It has not been traced.
The suspects are the wider request ids and log entries, Netty's pooled allocator, and the voters' confirmations of a lease. Request ids have grown by another eight bytes since this run.
