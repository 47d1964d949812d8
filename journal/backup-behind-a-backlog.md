# A backup behind a backlog

## The problem

Timetable B of [the outside check](independent-check.md) failed on a backup that began after the last fault had healed. The faults had left 45 s of lag. A snapshot began with a sync, which waits for all input that has arrived,
and each try of it waited 2 s from a new moment. So no backup, export or listing could start while the cluster lagged by more than that.

## The epoch

| option | so |
| --- | --- |
| Let a sync wait longer | It would still wait out the whole backlog, and for ever under overload. A snapshot promises only what was acknowledged. |
| A second horizon in the leases, for acknowledged writes | It changes the protocol for one rare caller. |
| Count commits at one node | That node may be behind. |
| **If the sync times out, ask every node for its newest epoch, and wait for two more commits** | It needs only requests that exist. The sync stays first, since an idle cluster commits nothing. |

## The pages

We took that for the whole fix. On five real nodes, offered more events than they could take, the backup got its epoch and then started again and again: a page waited over 10 s behind the standbys' folds, which never end under overload.
It finished after 83 s, as the load ended, and in a second run not within 50. Pages now go before those folds. The same backup of 220,000 rows then took 35 s beside 24 s of lag, of which 14 went to finding the epoch.

`session.sync()`, `erase`, and a `restore` that replaces the job still need a cluster that lags by under four intervals.

A review noted the price. Checkpoints, bulk input and a standby's last fold before a takeover now wait behind pages, and nothing bounds how many listings have one under way. The `bulk` scenario was not run again.
