# An independent check of 0.7's features

The check used a release folder and the manual, on real processes, and aimed at the places where a new feature meets an old one.
It began at commit 4fc5fc6a. Its author wrote none of the features. Clusters had five nodes, 8 or 12 partitions and little load.

## What was wrong

| meeting | what happened | cause | now |
| --- | --- | --- | --- |
| Limited rights and conditional updates | An account could update `viewers` and read only `videos`. It sent 2,000 conditional updates of `viewers` among reads of `videos`, and 135 were judged, which tells what those rows hold. An account with both rights on one table had its conditions refused, so it could not run `table delete --where`. | The check asked about the request that the connection was handling, but ran on the protocol thread, by which time that was another request or none. | The check names the update's table. `TableCommandTest` |
| Erasure and several jobs | `erase` said that no node's files had the key. Three lineage files of a job that followed an output still had it. | Only the jobs with a named table or a copy were purged. | Every job is purged. `FeedsTest` |
| `table drop` and event time | The table's waiting records stayed, and could not be dropped. An erasure of their key stayed pending, and a job that declared the table again got rows from before the drop. | The records are rows of another table. | The drop deletes them. `TableCommandTest` |
| Erasure and copies | Erasing a key in a copy alone left the copy without a row that its table had, and reads were not marked. | An erasure's delete may write a copy. | It is refused while the table exists. `FeedsTest` |

Purging only the followers of the named jobs would have been cheaper. But two jobs may take the same events without any feed, as two of the example's do.
So every job is purged, as every partition is within one job. The price is that an erasure waits for any job's output that names the key, and cannot end while any job is down.
The named rows go first, so such a job delays only its followers' deletes.

## What is still wrong

- To an account with only `read:job=main`, `job list` and `table list` show the other jobs as `down` (`SeveralJobsTest` has it as expected to fail). An account that is limited to a named job is refused both commands.
- Any account that may read something gets every job's field names from `GET /v1/tables`. It gets no rows.
- A post of events to a paused job is refused as busy only after 10 s.

## What held

| tried | result |
| --- | --- |
| 840 random ordered queries on six types of field, and 140 listings, against a sorted export. Between rounds came updates, timers, `table delete`, a deploy that added fields, a rollback and a kill of `dev`. | No difference. Nor in `TT.MGET` and reads of chosen fields. |
| Listings and a scan by the Java client of 0.6.0 | Each row once, at one epoch. |
| `faults/upgrade` from 0.6.0 | Passed. |
| 64 HTTP and Redis calls by ten accounts at each of five nodes, over TLS, and the table commands | No account got or changed a row beyond its rights. One call at a time, the first fault above showed only as a refusal too many. |
| `main` with a copy of a named job's table, through `table delete`, a deploy that stopped publishing, and a rollback | The copy was stale meanwhile, and then equal to the table. |
| A dead letter of a followed output, sent again after a fix | Applied once. |
| A backup with a paused follower that was behind, restored into a new cluster | The follower stayed paused, and got its missing record once. |
| An Avro backfill of 90,000 events in event time, in a named job, with the registry down halfway. Then a backup, a deploy, a pause, a rollback and a kill of all; and a restore of that backup. | Both clusters had the exact total of events and timers, and no dead letter. |
| An erasure while all processes of an unnamed job stood still, and again after a sixth node had joined and another was drained | The first deleted the row, and failed with that job's name. After the second no file had the key. |
| A pause for longer than a silent stream is waited for | The watermark stood still, and no event was late. |

The last was a wrong guess: a pause looked as if it would let the watermark pass the streams that it refuses.

## Not checked

Protobuf, `retire` with named jobs, the loss of one node during a command, the table commands at the memory limit, the dashboard, and any speed.
