# Review of the tests that changed for 0.8.0

A model that wrote none of these changes read every test and checker that lost a line since 0.7.0 (`1a965caa`).
It asked whether the old test was wrong, and whether the new one is as strict. Tests that only follow a new signature are left out.

## Mended

| change | finding | mend |
| --- | --- | --- |
| `bugs/replaced/operator-refused-drop-deletes-live-rows` | It imported a file that was not in the checkout, and so always ended with 1. | The file is back. |
| `faults/upgrade` starts from 0.7.0, and no longer demands that the release's commands are refused | Right for 0.7.0. But nothing else tested that the commands of 0.6.0 are refused. | `ReleasedCommandsTest` covers all but `ingest`. It tests the rule, and not the old program. |

## Copies of scripts

Each ran on both builds. Each control passed on both.

| copy | change | on 0.7.0 | now |
| --- | --- | --- | --- |
| `operator-refused-drop-deletes-live-rows` | It also takes a table that has lost its name for the sign that the drop has begun. The verdict is the same. | 305 of 500 events lost | none lost |
| `files-settings-comment-joins-value` | It waits for the node to end if `found` fails. The refusal must still name the file or the `#`. | the comment joins the value | refused |

## Right, and as strict

| change | why |
| --- | --- |
| `TeamJob` and `bench/Neighbour.java` halt by reflection, and fill the heap inside the JDK | The old ways no longer end a process, so the tests would have lost their fault. No assertion changed. |
| `ManualTest` wants problem codes in lower case | The old test demanded a spelling that the JSON does not have. |
| `run-tests` gives four cores to all `*Jobs*` tests | All such tests of 0.7.0 lie in `jobs/`, and had four already. So only new tests gain. No limit changed. |
| `run-tests` gives `bugs/run` eight cores | Each script still gets four. |
| `faults/upgrade` accepts 422 only after a restore, and has a follower and an incremental backup | Stricter. It lets the release's `ingest` and `backup` fail, but checks their effects. It tests nothing in a checkout that lacks the release's commit, and says so. |
| `EditedFilesTest`: an edited last event needs `--assume-same`, and a shorter copy is refused | The old cases demanded guesses that skipped new lines. The sums are still checked. |
| `IngestCommandTest`: skipped last lines are not taken later | The old test demanded what applied them twice. |
| `KafkaSourceTest`: a renamed field is unhealthy | The old test demanded the bug. |
| `BackfillTest` and `KafkaRate` name `backfill` | Loads and limits are the same. The new default has a test of its own. |
| `FeedsTest`: `import --no-changes` into a published table succeeds | It must now reach the copy. |
| `VisitsTest` drops the sink by name | A new guard demands it. |
| `SourceSettingsTest` lost the missing trust store | `TopicProbeTest` has it. |
| `ReleasedFilesTest` and `ReleasedBackupsTest` have branches for 0.7.0 | The earlier releases' checks are the same. |
| The simulator's hand-overs no longer succeed after healing | Stricter. This undoes an easing of 0.7.0. |
| `CommittingTwiceTest` turns retransmissions off, and pauses 100 ms longer | A retransmission on top of the pause may rightly make a read stale, so the old test depended on its seed. |
| `OldJarsTest` no longer demands that four jars pile up | A deploy now brings on checkpoints. The limit for freeing the jars is the same. |
| `UnloadableJobTest` waits for one stall's time before it demands that all nodes are ready | The other nodes now go on without that node, so a commit no longer shows that it has loaded the jar. It gets one retry's time, and the assertions are the same. |
| `TeamJob`, `GreedyJob` and `Neighbour` later halt through a method handle | The same reason as for reflection. |
| `OutdatedBatchesTest`, `OutputsTest` and `TimersTest` turn expected failures into plain tests | Stricter. What is left has expected failures of its own. |
| `OverflowBesideEventsTest` scripts which owner ends last | The old test left that to its seed. |
| `run-tests` runs the long tests and the upgrade by default | Stricter. |

## Milder

`FieldWatchTest` briefly demanded that a partition stops at a renamed field. That stop also hit topics with several kinds of record, and was taken back.
The test now demands only that `status` reports the rename. That is stricter than in 0.7.0, but such records are applied with the field's default, which is an open bug.

## Drills

**`dice`** accepted any differing replay of `accounts` in its epochs. Since `status` names only the first table that differs, that could hide later tables too.
The dice now go to a table of their own, which the job declares last. A differing replay of `accounts` fails the run in every epoch.

**`memory`** stays as it is. Outside the timetables it ends once 256 MiB are cold, because a node that can move rows to disk must not push back.
To demand a push-back there would demand a bug, and filling the disk is no option where the nodes use the host's own. The timetables have small disks, and keep the conditions of 0.6.0.

## Second review

Another model that wrote none of the changes read those from `de9224c7` to `78878974`.

| change | verdict |
| --- | --- |
| `BackupsByNodesTest` allows one file outside the newest backup | As strict. The file is new, and the test demands its exact content. |
| `SeveralJobsTest` drops one more writer, and checks the metrics | Stricter. It demands the same refusal. |
| `FeedsTest` and `PublishedTableTest` | Right. The import is no longer refused, so it must reach the copy. |
| `FeedGateTest` | Stricter. It resends the same batch, and an expected failure is now a plain test. |
| `UnloadableJobTest` | Stricter, but for the two seconds named above. One expected failure asked a rollback to replay another version's work. Its successors demand that a mended jar does so, and that a jar with other results serves no rows. |
| `KeysFromFastClocksTest` | The old refusal is outdated, since such a key is now taken, and must be applied once. The remaining refusal no longer checks that the row is unchanged. |
| `dice` | Stricter. A differing replay of `accounts` now fails, and `luck` is still compared. |
| `KafkaFaultsTest` goes by a plain consumer | Still exact. [That the broker caused the one failure is inferred](killed-broker-misjudges-transactions.md). |
| `OtherSeedsTest`, `PipelinedReadsTest`, `ClientsAcrossJobsTest`, `GreedyJobTest`, the checker `Epochs` | Stricter. |
| `Script`, `HeldUpProducerTest`, `RandomRecordsTest` | Only code has moved. The limits are the same. |
| `FieldWatchTest` | Milder, as follows. |

`FieldWatchTest` assumes that a partition that 0.7.0 read has no history of fields. `ReleasedStateTest` now shows that with bytes that 0.7.0 wrote.
Two old assertions cannot return as they were, because the product now fails them:

- A partition that 0.7.0 read raised no alarm for an optional field. Now `status` is unhealthy until the field arrives, if the records have a name that the job does not read.
- An optional field that was absent beside a new name raised no alarm. Now it does, as the manual says.

Two more are no longer tested: that a later rename is reported in a partition that 0.7.0 read, and that a rename which producers make one by one is reported. Run by hand, the second came after 1,000 records. The old test demanded 100.

## Problem codes

No test demanded `no_controller`, `too_few_nodes`, `short_of_copies`, `recovering`, `stalled_link` or `overdue_epoch`, by code or by text. `ProblemCodesTest` now does.
`LimitsOfThePromisesTest` matched only loose texts, and now demands `awaited_nodes` and `update_log`.
`full_port` is tested only as far as the gateway's list of full ports. Most other codes are tested by their texts alone.
