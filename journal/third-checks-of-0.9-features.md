# The third checks of 0.9.0: joins, histories, indexes and derived tables

A model that wrote none of the code wrote four jobs from the manual alone, and ran them on real processes at `51d04d59`. They had three cores of a busy machine, so nothing here is a timing. It read the source only afterwards, to fix what it had found.

## What held

One job had a left join, an index, a ranking within 400 groups, a history and a derived table. It ran on five nodes, with 57,000 rows and skewed events, beside a model in Python. Under load came a deploy, a rollback, a second deploy that took in the existing rows, and three kills. A backup was then restored into a cluster with another number of partitions, and got more events.
Every table equalled the model: once in `main` with half of the rows on disk, and once as a named job, whose number of partitions stayed. The join's table, of 11,526 and 8,552 records, was compared after the restore.

These held on a single process, unless the line says otherwise:

- Two flows in a row took in 500,000 rows under load and through a deploy. Reads were stale until the last row was in.
- 700,000 rows expired at once, while a new flow started. 4,190 reads as of an earlier time all gave the row, and every index and derived table ended empty.
- An index was dropped and added three times over 300,000 rows. A value that moved from row to row was always found exactly once.
- A history's field, or all of it, was dropped and brought back, and its time was lengthened. Past times were right or refused.
- A join's kept records survived a renamed field, reordered fields, another distance, the other kind of join, and a function that threw.
- An erasure left no file with the key, also for a deleted or expired row, in a paused job, and after the history had been dropped.
- No account read a history or an index without `read` on the table, and none but an admin changed one. A dead letter that was made up to write to them could not be sent. The rights of a named job were tried on five nodes.
- Bad times, values and distances were refused, and so were the limits of an index, a history and a join's key.

## What was found

| find | outcome |
| --- | --- |
| [A join's records were late for the next stage in event time](joins.md). A replay passed, and the live day gave only dead letters. | fixed |
| [A client of 0.8.0 made wrong backups, and left erased keys in histories](bugs/earlier-client-misses-new-rows.md). | fixed |
| [A deleted history passed for one without changes](bugs/deleted-history-gives-present-row.md). | fixed |
| Over HTTP, a key of over 1,016 bytes had no history, since the path's ending counted as part of the key. | fixed |
| Another row's history keeps an erased key that it has as a value. | The manual now says to delete that history. |
| After a deploy of a shorter distance, a lone record may come at its old time. A full key's right records are nobody's partners. Times before 1970 are late. A named job's built-in tables need `--job`. | The manual now says so. |
| A field that an earlier version made wider than 1,024 bytes can be indexed. | Left. A `where` for a longer value found its row. |

The scripts of the four fixes pass on the fixed build. The join's also passes with a second join, a window, or an ordinary fold before the later stage. The model that found the older client's faults also fixed them, so nobody else has checked that fix.

Most finds lay where a new feature met something outside its own job: a later stage, or an older client.

## Two definitions

- **A source that began with two names, one of which 0.8.0 dropped** [stands as a definition](bugs/fields-newer-name-dropped-before-upgrade.md). A dropped newer name and a dropped unrelated field leave the same catalog and the same events.
- **A named job's table called `SOURCE_time`** was [refuted in part](bugs/jobs-clock-hides-other-jobs-table.md), by reading. Only a listing and the key `now` are ambiguous. The nodes now refuse other keys.

## Changed tests

The review covered every test, fault script and promise that lost a line from `47704543` to `04e0da1a7`, and `EpochSizerTest`, `LargeFilesTest` and `LargeWorkTest` since 0.8.0.

| change | verdict |
| --- | --- |
| `EpochSizerTest` had wider bands, and no longer pinned how epochs grow after a fault. | Eased, and since pinned again. |
| `LargeWorkTest` syncs before it reads. | The old form asked for more than 0.8.0 promised. The guarantees seemed to promise it, and now say what a read needs. |
| P1 no longer said that partitions wait for a node in a planned restart. | Weaker, and since restored. |
| `WeatherTest` had one kill in place of eight, and a lighter load for a starved node. | Eased. Its author was asked to restore both cases. |
| The simulator tells a node more: its workers' waits for cores, and the death of a peer without a link. | Right only if real nodes learn the same. This check did not confirm that. |
| No rolling upgrade on real processes uses SIGTERM. | The simulator still does. |
| All others, `LargeFilesTest` among them. | As strict, or stricter. |

## Not tried

Kafka and feeds beside these features, a rolling upgrade, `advanceWhenIdle` in a join, the test kit, and the Java client other than through the command and the ports. Redis had only single calls. No erasure ran during a failover, and no fault was worse than a kill.
