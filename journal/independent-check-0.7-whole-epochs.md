# An independent check of revealed epochs, whole epochs and cold rows

Someone who wrote none of the changes since `1c6006eb` recorded clients' calls to real nodes under faults, and reviewed the changed tests up to `8a88bf5a`.
The scripts are in [experiments/history-check](../experiments/history-check).

**No run lost, doubled or reordered a write, or gave a wrong answer.** One verdict of the benchmark had been eased, and that change was taken back.

## The promises

`run.py` judges P1 to P7 and R16 by the rules of [the earlier check](independent-check-0.7-speed.md#the-promises-and-how-each-was-judged). Two new scripts aim at what has changed.

| promise | what could break it now | rule on the record |
| --- | --- | --- |
| P1: a saved write survives two failures | spill files, which are never synced | After kills of one, two or all nodes, every row has all its posts and updates, and its 4 KB of text match their checksum. |
| P2: applied once | the quick beat; resends of large batches | A key that is repeated after 55 of its 60 seconds gets the first answer. Each event and post counts once. |
| P3: one whole epoch | epochs that spill; cold rows | Each row equals the model at its epoch, by a value that depends on the order of its events. |
| P4: epochs never go back, and own updates show | the reveal | No read of a pool has an older epoch than one that ended before it began, through any port. It shows the account's updates. Busy and idle readers take part, and some stay at the node that is cut off. |
| P5: the next batch sees an update | updates between the passes of a commit | As before, in `run.py`. |
| P6: fresh or marked | hidden epochs; the quick beat; drains; a lost node's producers | An unmarked read holds all that ten producers were given a second before. |
| P7: a minority refuses writes | a controller that is borne for longer | As before, in `run.py`. |

## Runs

All had TLS, 64 partitions and only the quick compiler, on a machine that was overloaded by other work. All held.

| commit | script | judged | faults |
| --- | --- | --- | --- |
| `128ea8d3` | `run.py`, seed 31 | 156,524 calls | 23 cuts, 8 pauses, 2 kills |
| `128ea8d3` | `pools.py` | 25,923 calls, 23,590 events | 8 cuts, 13 pauses, 2 kills; up to 6 epochs a second |
| `128ea8d3` | `pools.py`, six nodes | 46,352 calls, 24,720 events | 4 drains, 2 pauses, a cut |
| `c4302e05` | `run.py`, seed 32, with 47,751 cold rows | 100,158 calls | 3 cuts, 3 pauses, 3 stops, a lost disk |
| `c4302e05` | `spills.py` | 51,339 rows | during spills: 3 kills, a cut, a pause |
| `514b09b6` | `spills.py` | 37,474 rows | during spills: 7 kills of one or two nodes, 4 of all, 2 cuts |
| `514b09b6` | `spills.py` | 37,483 rows | a kill during a spill. The node owned its share again after 25 s. |
| `514b09b6` | `pools.py` | 41,855 calls, 30,880 events | 9 cuts, 13 pauses, 2 kills; up to 5 epochs a second |
| `514b09b6` | `run.py --sparse`, seed 33, six nodes, with idle clients and old maps | 143,421 calls | 14 cuts, 4 pauses |

Simulator seeds 30,000 to 30,799 passed at `514b09b6`.

Two earlier runs of `spills.py` held too, but seldom struck. They looked for spill files in the folder, and such a file loses its name when it is opened.
In one run, on two cores, a large batch alone got a node fenced for late tasks, for a minute.

**Can the check fail?** Two builds had three planted bugs each, and `pools.py` ran for 40 s and 25 s. Each bug breaks another rule.

| planted bug | wrong reads |
| --- | --- |
| `reveal-before-the-moment` | 805 of 24,417 went back |
| `show-an-epoch-before-it-has-spread`, which the earlier check missed | 209 of 4,640 went back |
| `hide-an-own-update`, in both builds | 97 and 23 lacked an update |
| `forget-a-lost-nodes-producers`, in both builds, which the earlier check missed | 1,940 and 46 were not marked |

The readers have a session for each connection, since a shared token hides a step back. The producers are paused when their node is cut off, so that they are slow to turn up elsewhere.

## The changed tests

| test | verdict |
| --- | --- |
| `Judge.backlogGrows` | **Eased, and taken back** in `81872169`. With two commits an interval, a lag that rose from 300 to 740 ms would have passed. |
| `FencingTest.shortPauses…`, the settings and delays of `StaleReadsTest`, `R14Kept`, `CheckpointPaceTest`, `UnloadableJobTest` | As in `ca78b05b` again. `DialectTest` has a new case of a late reply. |
| `CommittingTwiceTest.aPause…` | Long delays are on again. It is a little milder than in `ca78b05b`: drawn delays could excuse a stale read in 4 of 110 pauses over ten seeds, and in none of seed 1. |
| `PatienceTest.threeLate…` | Long delays are on again. Its new exception applied in none of ten seeds. |
| `RollingRestartTest.partitionsMove…` | As strict: 1 ms of the controller's own time, in place of 50 ms with the control log's. |
| `FencingTest.ofTwoAttempts…` | **Milder for events,** which get a second in place of the next epoch. Wider otherwise: it checks every partition. No promise puts unacknowledged events in the next epoch. |
| `SeedsTest`, seed 1791 | It must pass now, but the simulator's elections changed, and not the system. So this shows nothing about real fenced voters. |
| `R16Spread` | Pooled reads are bound from the named moment, as R16 now says. Stale answers to a pool are judged too, which is stricter. |
| `LargeBatchTest`, `StopInLargeBatchTest` | A large batch whose node dies needs its resend. That is right: the batch was not acknowledged, so P2 allows it, and small batches have always needed one. On real nodes each batch was applied once, after up to 13 tries. |
| The other tests of pieces, and the engine's | They follow the planned end of pieces, and keep their cases of what clients see. A key's life starts an epoch sooner in `IdsThroughLongEpochTest`, but still after its answer. |
| `Epochs`, `Model`, `OnTime`, `Announced`, `ScaleTest`, `TwinTest`, `TimersTest`, `WideRowTest`, `ConcurrencyTest`, `SeveralJobsTest`, `RestoredSinkTest` | Stricter or wider. |
| `StoredFormatTest` | As strict. The old bytes, with the old checksum, must still replay. |
| `TableCommandTest`, `WaitingPostsTest`, `RespReadsTest`, `bugs/core-interleaved-posts-lag` | The same checks. Their loads changed, since the old ones no longer reach the case. |
| `EpochSizerTest`, `GatheringTest`, `WorkerPoolTest` | They follow new rules of pacing, and test no promise. |
| `NewLeaderTest`; the last reads of `bench/weather` | Each gained a wait: for the test's own precondition, and for the two intervals that P6 allows. |
| The tests of backups, and the rest | The same expectations, through new files and signatures. |

`docs/guarantees.md` promises no less. R6 lost its exception, a producer is excused later at short intervals, and R16 gained the reveal.

## Scripts on other seeds

At `128ea8d3`, with `-DscriptSeed` from 1 to 20. None of these failures is a broken invariant.

| test | seeds that fail | why |
| --- | --- | --- |
| `LargeBatchTest` | none | The system was at fault, and was fixed in `43585f28`. |
| `ReleasedArrearsTest` | none | The script was at fault. It killed a node whose log R12 must wait for after a restart of all. |
| `FencingTest`, two cases | 12 | One partition was empty when its node was fenced, and got its first row afterwards. So the node had no rows to keep, and the partition needed a checkpoint. The scripts overlook that case. |
| `RevealTest.soDoesAnOwner…` | 3, 6, 14, 17, 18, 19 | In two the owner is the controller, which the script rules out. In four the new owner gives the newer epoch, which is safe. |
| `StaleReadsTest.aMemberThatOwnsNothing…` | 4 to 8, 12; two at `1c6006eb` | A read is marked stale. In seed 4 the member got its tick 306 ms late, past the grace of 250. The others were not traced. |
| `StaleReadsTest.aLateReadTask…` | 3; none at `1c6006eb` | An event is not yet answered when the script looks. Not traced. |
| `UnloadableJobTest.itsLineageWaits…` | 6, 14; three at `1c6006eb` | The script posts to a node that is fenced. |

## Not checked

Links with delay, so the bounds of the controller's clock were always tight, and `reveal-by-the-early-clock` was not tried on real nodes. The 120 epochs of the Java client's own ids under the quick beat.
Power cuts; full, slow or damaged disks and spill files; Kafka, named jobs, feeds, timers, deploys and backups; 4,096 partitions; large clusters; and loads near the target.
