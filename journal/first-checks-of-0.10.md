# The first checks of 0.10.0

Models that had not written the code did all of these, on a crowded machine of 32 cores.

## Testing 0.9.0 for new bugs

| part | finds | what found nothing |
| --- | --- | --- |
| the core and the clients | A Java watch gave an old read, and lost a change after a timeout. Both are fixed. | 397,000 records under 91 faults, on five nodes. The checker caught 14 of 14 falsified answers. The load was light. |
| the operator's tools and Kafka | Five, all without a fault: three in renamed or dropped fields, one in `import`, and one in `erase --resume`, which is only partly fixed. | Chained restores, controller kills during six commands, and 121 variants of files. |
| the limits | [Streams' states can fill the heap](bugs/limits-stream-states-end-all-nodes.md), and [a long interval freezes an idle watermark](bugs/limits-long-interval-freezes-idle-watermark.md). Both were left open at first. | Extreme shapes of job. The final rows of its runs under faults were not compared. |

All of these finds came from reading the code behind a promise, and none from random faults.

## Trying to break the fixes

Four checks of 15 to 25 minutes found eleven bugs. Seven were new, and four showed that a fix was incomplete. Most of the new ones hit a program that was already running, at or before `upgrade finalize`. No test of a fix had looked there.

| fix | what the check found | outcome |
| --- | --- | --- |
| Connect's decimals | A running job's keys changed. | Fixed. |
| returning idleness | A watermark froze after a restore. | Fixed in another way. |
| replaced fields | A valid record became a letter. | Fixed. |
| optional fields | A second kind of record became letters. | It now takes 30 arrivals of the field. |
| added sources | [A running join does the same](bugs/time-added-join-folded-out-of-order.md). | Fixed later. |
| reads of a window | Finalizing failed each record of a running stage. | Fixed. |
| votes at SIGTERM | Three voters exited with 0 and ended the quorum. | They now exit with 1. Free nodes still do not take their votes. |
| pipelined posts | [Two streams make all reads stale](bugs/http-two-stream-pipeline-makes-all-stale.md). | Fixed. |
| replaced and reordered files | Two refusals gave advice that counted events twice. | Fixed. |
| `erase --resume` | [One wrong key among several passes](bugs/erase-resume-takes-one-wrong-key.md). | Fixed later. |

The fixes for sick machines and full disks were mostly read, and those for requests ran only on one process. The fixes that followed these checks have had no check of their own.

The simulator passed 1,500 new seeds, from 1000000, at `de2be27d9`. Its job has no histories, indexes or fills, so the seeds say nothing about those fixes.

## Tests that changed

The checks judged the altered tests. They found these weaker than before:

- `PipelinedPostsTest` no longer demands that posts to many streams share an epoch.
- `KafkaSourceTest` no longer covers a respelt name, which `NameRuleTest` does.
- `DrainedVoterTest` waits for the vote, and no longer checks that it has moved when the copies have.
- `CutOffContactTest`, which replaced `CutOffOperatorTest`, checks only where requests go.

The first run of all tests then failed in eight jobs. One showed a fault of the product: timers waited with the input. One was [a race in a test](bugs/tests-sync-of-another-connection.md). The others relied on behaviour that a fix had changed, and nobody else has judged their new forms:

- `ClocksTest` expected a stop of three minutes to wait for `accept-clock`. It now demands that batch time skips it.
- The tests of released data export tables as they stand, since an old archive's tables on batch time are stale until `accept-clock`.
- `DeployDuringBackupTest` and `RestartLifetimesTest` need expiries that are not yet reported. A table's `changes()` now hears of them at once, so they use an index for that.

### The verdicts

Another model, which had written none of these changes, then compared each test with 0.9.0's.

| test | verdict | now |
| --- | --- | --- |
| `PipelinedPostsTest` | Weaker, and it hid [a slowdown](bugs/http-two-stream-pipeline-makes-all-stale.md). | Posts to 1, 2 and 20 streams must all be sent before any commits. |
| `KafkaSourceTest` | Weaker. The old form cannot return, since it demanded that `missing=` lets a respelt field count as 0. | Two new cases send `watchMs`: the deploy is refused, and a running job makes a letter, both even with `missing=`. |
| `DrainedVoterTest` | Weaker. The old check, which was expected to fail, still fails: the copies move before the vote does. That is intended, because a stopping node now waits for both. | It polls `NodeNeeds.holdsUpStop`, by which a real node ends. At that moment the copies and the vote must have moved. |
| `CutOffContactTest` | It lost the only `retire` over sockets. Neither test is in 0.9.0. | `CutOffOperatorTest` is back beside it. It passed without the fix too, so no test would notice if `retire` alone stopped asking for the cut-off node. |
| `HistoryAndIndexJobsTest` | Weaker: a lookup could miss any row but one. Its first form, which is not in 0.9.0, demanded 10 or 11 rows. Updates of different rows need not be stamped in order, so that was too much. | The rows must be exactly those that the updates' stamps give for the answer's epoch. |
| `ClocksTest` | It shows the documented behaviour, but had no upper bound, and nothing tested the limit of ten minutes. | The skip must be about the stop's length, and a stop of eleven minutes must wait for `accept-clock`. |
| `Fixtures.export` | Weaker: every table of every caller could be stale, also in tests without an archive. | It passes `--as-it-stands` only while `status` asks for `accept-clock`. |
| `RestartLifetimesTest` | The table with an index keeps the old checks. But all its scans had become `asItStands`. | Only the scans of tables that paused timers write are. Without that, they are rightly refused. |
| `DeployDuringBackupTest` | As strict, by reading. It still demands unreported expiries before the deploy, and as many after it. | Unchanged. |
| `RespReadsTest` | As strict, by reading. It demands a refusal wherever `READONLY` gave a stale row, as the manual now says. The added read only ends a race. A client of 0.9.0 that relies on `READONLY` must change, as the changelog says. | Unchanged. |
| `ControlPortTest` | As strict, by reading. The old frame's oldest protocol is now this release's, so both of its numbers rose by one release. | Unchanged. |
