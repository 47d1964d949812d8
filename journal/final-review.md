# The fault tests and the promises of 0.7.0, against 0.6.0

A model that wrote none of the product compared the fault tests and docs/guarantees.md of `910fe9ae` with those of `8692ae80` (0.6.0). A test may ask less only where the round's plan changed a promise or a mechanism:
P6 for silent producers, the waits behind R9, R12 and R16, the end of work in pieces, cold rows, and the new rules for resends, files, deploys, event time and Kafka.

**Verdict: eleven things had become weaker without such a plan, and all are restored. The `dice` drill could hide a bug, and is mended. One promise is narrower than the plan says: P6 during a Kafka backfill.**
No restored test found a fault in the product. The reviewer made the restorations, and nobody has reviewed those in turn.

## Method

- Every changed or deleted line of the simulator, its scripts, the system tests and `faults/outside` was read, in two diffs: before and after the renaming in `a1997e5e`. So were the load generator's callers. Its `Judge` and model have not changed.
- The renaming itself was compared token by token, in 181 files. It changed names and twelve strings, and no number or operator.
- The Kafka and backup tests that moved to other classes were compared with their old bodies.
- A test that is not listed below is unchanged, has only gained cases, or only follows a new signature.
- Mutants were compared by their names and first lines. The unit tests of other modules, and `faults/upgrade`, were not reviewed.

## Weaker without a plan, and restored

| test | what it had lost | now |
| --- | --- | --- |
| Every seed with faults (`Clients.start`) | Two in five producers had become reporting ones, which never hedge, forge or withdraw a batch. | Reporting producers come in addition. |
| Every seed and script (`Session`) | Half of the repeated reads at an old epoch, and a third of the syncs, had made room for a new kind of read. | The old mix, with the new reads in addition. |
| Every hand-over of the lead (`ControlGroup`) | The chosen voter always won. In 0.6.0 any voter could. | Any voter wins, in all scripts and while a seed's faults last. Once a seed has healed, the chosen one wins, as a voter that answers does with Ratis. That last part stays milder than 0.6.0, whose model was wrong there. |
| `PatienceTest.threeLateEpochsAreBorne` | Its last assertion was skipped if the epochs had taken long, whatever the cause. | As in 0.6.0. |
| `RepeatedFaultsTest.commitsResume…` | It asked for one epoch in 10 s, in place of three. | Three. Another row gets updates, since an idle cluster commits nothing. |
| `RollingRestartTest.noEpochIsAborted…` | It waited for `ready_for_restart` between restarts, in place of 5 s and three copies. | Both ways. |
| `StandbyTest.itTakesBackAnEpoch…`, `OverflowBesideEventsTest.anAddThatComesWhile…` | They struck at the first shuffle, and no longer once a node had run the epoch. | Both moments. |
| `CommittingTwiceTest.aPause…` | Drawn delays could excuse a stale read. | As in 0.6.0, by `ede49776`. |
| `FencingTest.ofTwoAttempts…` | Events got a second, in place of the next epoch. | The old assertion and the new ones, by `ede49776`. |
| The system tests that kill nodes: `RecoveryUnderLoadTest`, `BenchCommandTest`, `LocalClusterTest`, `EraseCommandTest`, `ScanUnderChangeTest`, `GatewayOnClusterTest`, `KafkaFaultsTest`, `KafkaSinkTest` | `run-tests` ran their nodes without the optimising compiler. | Their nodes have the shipped options. The other system tests keep the quick compiler. |
| The mutant `read-before-the-timers` | It was deleted with the pieces, but an epoch can still hold timers back. | Made again. |

A first form of the restored `Session` drew its extra reads at random, and `UnfitNodesTest.aCrawlingDisk…` then failed. The trace showed one simulated sync of 28 s, which began before the disk was mended and used up 17 of the script's 20 s.
So that script depends on its seed, and the product was not at fault. The script is unchanged, and the extra reads now come at every 32nd step.

## `accept-replay` in the outside check

`accept-replay` accepts every replay that differs, in the whole cluster. `drills.py` ran it in two places.

| where | could it hide a bug? |
| --- | --- |
| After the `dice` drill, for late replays | Hardly. It ran only if status named nothing but the drill's table and epochs. |
| At the end of the drill itself | **Yes.** It ran whatever status blamed, for 25 commits or more, while faults went on. The check asked only that one problem named `accounts`. A replay that differed through a bug was accepted, and showed only if it had changed a row that some client compared. |

No check read the reports of standbys whose replay differed, either. Such a standby is dropped, and nothing halts.

Now both places use the narrow rule. Every status that asks for `accept-replay` is recorded, and a run fails if any recorded status speaks of a differing replay outside the dice's table and epochs, by an owner or a standby.
`test_probe.py` has nine such records. Two gaps remain: a bug in `accounts` during the dice's own epochs, where the rows' counts and chains are still compared, and a node's ninth problem, which status leaves out.

## The `memory` drill

Its text had not changed, but it had stopped working: with cold rows its 2 GiB went to disk. In a rehearsal of timetable A it made all 8,192 rows, and no other drill got its turn in nine minutes.
Timetables A to C now leave their disks no room to spill, which gives the drill the conditions of 0.6.0. Elsewhere it also ends once 256 MiB are cold. That is milder, and follows from the planned cold rows.

## Changed as planned

| test | change | judgement |
| --- | --- | --- |
| `P1Saved` | An uncompared answer acknowledges only a batch that the stream has passed. | Resends. As strict: the others are now refused. |
| `Epochs`, `OnTime`, `Settled.drained` | Timers go by the earlier of batch time and the clocks, and status may say so. | Timers after mended clocks. Only seeds with a stepped clock are excused, and there the time is the product's own word. |
| `Epochs`, `OnTime`, `Announced`, `Model`, `AppliedPieces` | No partial epochs. | Stricter. |
| `P6Fresh`, `R16Spread`, `Scanner`, the spill and firewall faults | New demands and faults. | Stricter. A quarter of the scans still use 0.6.0's pages. |
| `Operator.drain`, `DrainStatusTest` (two cases from `UnfitNodesTest`), two cases of `StaleReadsTest` | A hand-over or a sixth node, since a drain of one of five is refused. | The same assertions. |
| `StaleReadsTest.aSilentProducer…`, `HeldUpProducerTest.soDoThose…` | A producer that is on time and falls silent makes no read stale. | The narrower P6. Each exception has a case. |
| `StaleReadsTest.producersGetTwoIntervals…` | The lost node must have had a sender. | P6's margin. The same limits. |
| `FencingTest.theFollowers…WaitForIt…`, `CurrentJobTest.anEpochIsConfirmed…`, the mutant `activate-under-a-lease` | Deleted. | R16. `FormerOwnerTest.afterItIsFencedForPauses`, `R16Spread` and `acknowledge-under-a-leavers-lease` have what clients see. |
| `FormerOwnerTest` | It balances, and one refusal is due once an epoch has spread. | R16. No read may lack an update, as before. |
| `StreamsTest.aResendOfAnySize…`, `PipelinedBatchesTest` (two cases), `PostsOfTwoCallersTest` | Only the node that took the events compares any cut. Another answers 422. | Resends. Stricter where it matters: no different event gets a 2xx. |
| `clients.py`, `connections.py`, `overlaps.py`, `promises.py` | 422 in place of 208. | Stricter: a fault no longer excuses an uncompared answer. |
| `FullNodeTest` (four cases), `EventTimeBacklogTest`, `LimitsOfThePromisesTest.atTheMemoryLimit…`, `LoadsOfGoneRowsTest`, `StreamAheadTest`, `ShuffleLimitTest.theBacklogs…` | They send again after a busy answer. | The 503 at the memory limit. The same time limits. |
| `SeedsTest`, seed 33779 | Now `LostDrainedNodeTest`, and must pass. | Stricter. |
| `LargeBatchTest.itIsAppliedOnce…`, `StopInLargeBatchTest`, `BatchAtTheLimitTest.afterARestart…` | An unacknowledged large batch needs its resend once its node has died. | Pieces. Milder than 0.6.0, and within P2. |
| `LargeBatchTest`, the cases of request ids, an update's retry and purges | They hold up one epoch. | Pieces. The retry case now also counts the row. |
| `BatchAtTheLimitTest`, the other cases | No progress is visible within the batch. | Pieces. An update must now take effect meanwhile, and the limit has lost its 5% of grace. |
| `DeployInLargeBatchTest` | A deploy aborts the epoch. | Pieces. No job gets a part of a batch, as before. |
| `OvertakenReaderTest` | One moment in place of four. | Pieces: the other three are gone. |
| `VersionsOfLargeBatchTest` | Memory is measured after the batch. | Pieces. `BatchAtTheLimitTest` bounds it meanwhile. |
| `ShuffleLimitTest.savedUpdates…`, `OverflowBesideEventsTest` (two cases) | Updates are no longer refused meanwhile. | Pieces. Stricter: an expected failure passes. |
| `IdsThroughLongEpochTest`, `TimeInLongEpochTest`, `SpillAfterAnOutageTest`, `SpilledTimersTest`, `GivenUpOriginTest` | A long epoch in place of pieces. | The same demands of rows and answers. |
| `LimitsOfLargeWorkTest` | Two of three expected failures pass. | Stricter. |
| The mutants `apply-a-piece-twice`, `forget-deferred-updates`, `read-a-partial-epoch`, `update-inside-a-batch` | Deleted. | Pieces. Four mutants of spilled work take their place. |
| `EditedFilesTest`, `IngestCommandTest`, `NewerRulesTest` | Files are known by path and bytes. An edited copy at another path, with another first event, is new. | The new rule for files. |
| `RestoredSinkTest` | Followers get the backup's records too, and the sink is stopped by a silent broker. | Stricter. |
| `LostLogTest.aRestoredLog…` | It no longer waits for the position's mark. | Stricter. |
| `DeployDuringBackupTest`, `VisitsTest`, `CurrentJobTest`, `OldJarsTest`, `UnloadableJobTest` | Their deploys name what they drop. | The same assertions. |
| `ImportedLettersTest`, `EraseCommandTest`, `TimersOnClusterTest` | Expected failures are now refusals or pending erasures. | Stricter. |

## Changed without a plan, and as strict

| test | why it stands |
| --- | --- |
| `CurrentJobTest.theNumberOfATable…` | A read of a replaced table is answered with a newer catalog, and no longer refused. 0.6.0 refused only clients older than itself, and those cannot connect now. Updates are refused. |
| `RollingRestartTest.partitionsMove…` | 1 ms of the controller's own time and one record, in place of 50 ms with the control log's. The old form failed 8 of 40 seeds on the old code. |
| `RequestIdsTest.aKeyThatAnEarlierRelease…` | Another stand-in for a released key, with the same assertions. |
| `ScanUnderChangeTest` | Two cases in place of one. Both check every row. |
| `GatewayOnClusterTest.aMadeUpKey…` | A `set`, since an add without a key is refused. A later add shows a repeat. |
| `Scale`, `TrafficMeter`, `ScaleTest` | They count packets, and the limit for an update is lower. |

## docs/guarantees.md

| promise | against 0.6.0 |
| --- | --- |
| P1, P3, P4 | The same. P3 covers queries too. |
| P2 | Stronger for late retries. Planned for resends: an overlap that cannot be compared is refused, and a node no longer asks other nodes to compare. |
| P5, P7, R6, R7 | Stronger. |
| P6, silent producers and the margin after a loss | Narrower, as planned. |
| **P6, Kafka** | **Narrower, although the plan says that Kafka sources count as before.** A topic's history at its first read no longer makes reads stale. The backfill feature was asked for with just this effect, and the changelog has an upgrade step. So it stays, as a second narrowing of P6. |
| R16 | Epochs commit before a leaver's lease has ended, as planned. What clients see is the same. |
