# Review of tests that were changed after they failed

A failing test can be made to pass by asking less. A model therefore read these changes to tests and checks,
and asked of each whether it was right, and whether the test is as strict as before. Each reviewer named here is a model.

| change | verdict | what followed |
| --- | --- | --- |
| `0d239ce`: bench allowed an event 50 ms to reach a node before an unmarked read counted as old | A weakening | Reverted. Nodes mark reads stale a twentieth of an interval earlier instead, and `P6Fresh` demands it. |
| `3bd7599`: a racy test of the budget for large replies became a test of one pipeline | Right, but partial: nothing tested the budget across connections, or HTTP 503 | `LimitsTest` fills the budget beforehand, and asks through both ports. |
| `768b26c`: beyond the promise, the seat simulation harmed no disk until machine 0 knew the cluster | Right, but narrower than it had to be | It harms a disk whenever any other seed knows the cluster. |
| `d894ab6`: `P7Majority` sees a link that was mended between two looks | Right, and as strict | |
| `64daf63`: the Kafka tests' own producer sends one batch at a time | Right, and as strict | |
| The seat simulation counts a retirement that [arrives late](control-log.md#the-simulation) as a loss | Right, and as strict | |
| `d76b526`: `KafkaSourceTest` lists dead letters through `withSnapshot`, which starts a scan again | As strict for what it asserts: each try has a list of its own, there are five at most, and the last must hold each letter exactly once. But it hid two faults. A scan failed when a partition moved, and partitions moved because the first controller after a restart of all gave its own node's seats to the other dead incarnations. | Scans follow moves, and `afterARestartOfAllEveryNodeKeepsItsSeats` holds the second fix. The retry stays, since a node may still be expelled on a crowded machine. |
| `5517191`: `whenAllDisksAreSlowNoneIsSetAsideForIt` watched for 10 s | Too short, and it hid a fault: over a longer time nodes were expelled. While an epoch waits for one disk, the others are idle, and did not count as late. | Trial writes show an idle disk's speed. The test watches for 300 s, and a second one has a disk hang among the slow ones. A fixed limit for "hangs" then failed the longer test, on one sync of 10 s, so it is now relative to the other disks. |
| `35bc855`: CI's outside fault run has `TieredStopAtLevel=1` | Its faults, checks and limits are unchanged, but it covers less. A race that only the optimising compiler brings out cannot show, and neither can a slow start with the shipped options: that had missed the two-minute limit on two crowded cores. | The flag stays. `RecoveryUnderLoadTest` kills nodes with the shipped options, and a long `faults/run` must be made without the flag. |
| `f695f28`: `aDiskThatIsSlowButNeverStuckIsSetAside` also accepts a node that has lost all its seats without an expulsion | Right, and as strict. Balancing is off in that script, so only being set aside takes a node's seats, and the 8 s are the same. Under one of twelve other dice, the node was relieved before its disk counted as stalled. | |
| `f695f28`: in `UnfitNodesTest` a slow disk takes a steady 200 ms, not 60 to 440 ms | Stricter in one way: a disk just under the limit must stay out too. It covers less in another, since a disk whose times straddle the limit is now left to the seeds. | |
| `ef47bc2`: the pinned seed 85,959 became a script | Stricter. New faults had changed what that seed does. The script fails when the fix is taken out. | |
| `6888399`: `deadLettersAreListedAndSentAgainOnce` imports the letters again before it finds the table empty | A small weakening: that import would have hidden letters that the resend before it had left. | It looks after both resends. |
| `b21106d`: the words by which status must name a loss, in the outside check | Right, and as strict. It takes the product's two sentences, and no longer any line with "lost" or "missing". "waiting for" is as loose as it was, since it need not be followed by a machine. | |
| `ea3f76a`: with faults on a timetable, the two minutes for recovery count from their end | Right, since nothing is promised while faults outpace restarts. But it asks less: `faults/record` now passes a cluster that commits nothing until the faults end, and only prints the gap. It also gave status 120 s, from 90, to name a drill's trouble, in local runs too. No check of safety changed. | Read the longest times without a commit beside the verdict. `faults/run` still demands recovery after each fault. |
| `749c66f`: the outside check's last fresh read has two minutes for each node, not for all; during a drill, a fault may start while status is unhealthy | The first is slightly looser. The second overlooked every problem. | `76a8dde` overlooks only those that a drill causes. |
| `ce2cabd`, `749c66f`: lock files are not harmed; a check with nothing to judge says `not tried` | Stricter, and clearer. Such a run still passes, as it did. | |
| `bd69587`: the fault runner restores with `--ignore-unknown` | Right, since a backup from after a rollback needs the flag, but a small weakening. Before, any field or table that a restore took for unknown failed the run. Now it would be left out, and the check compares only two of an account's six fields, and no row of `recent`. | The check fails if a restore names anything but `by_second` as left out. |
| The check that followed `bd69587`, read by a second reviewer | Stricter than `bd69587`, with no assertion dropped, but two gaps remained against the run before it. It saw only the last 2,000 characters of the command's errors. It also let `by_second` be left out of a backup of the second jar, which knows that field. | The record keeps all errors, and only a backup of the first jar is restored with the flag. What is still allowed is what a rollback needs. |
| `FollowerTest` holds an append at the log, and no longer at a pool that Ratis 3.3.0 skips | As strict, by a second reviewer too: the assertions are the same, one test is new, and all four fail with the three guards taken out. | |
| `ReadTest.staleAnswersSendTheClientToLookForANewOwner` reads a new row each time | Right, and as strict. One row would turn hot and be read from a copy, which would end the loop without a new map. The last read must still reach the new owner. | |
| `FakeCluster` and `FakeNode` answer a read of a copy like any read | Slightly looser: their tests cannot tell the two apart. The new test in `ReadTest` does, but none asserts that a row which is not hot stays with its owner. | |
| The simulator's sessions send a fifth of their inexact reads as reads of copies | Stricter in kind, since every invariant judges a copy too. The extra draw changes what each seed does. | |
| The simulator's scanner lists streams in pages | As strict for today's client. No test now sends `ListStreams`, which released clients still do. | [The fourth outside check](independent-check.md#the-fourth-round-loans-shadows-and-ratis-330) ran a released `backup` against new nodes. |
| `PieceStoreTest` draws the size of a large file after each crash | Stricter: it reaches the rules that put off copying and deleting, with the same assertions. | |
| `DialectTest`, `DataCommandsTest`, `WithoutQuorumTest`, `KafkaSourceTest.awaitStarts`, the fixture's `make` | Stricter. Every old case and expectation is still there, and `awaitStarts` demands an exact count. | |
| `631954f`: the backup of 65,537 streams makes them with a client's timeout of two minutes, not 10 s | Right, and as strict for what it asserts: the backup's own deadline, the test's 180 s and the list of every name are the same. It no longer notices if making 10,000 streams at once takes over 10 s. The commit's message does not mention the change. | |
| `CheckpointPaceTest`, and the options that `Script` gained for it and for `StreamsTest` | New, and committed once, so nothing was loosened. It fails with the `Checkpointer` of `8f77842`. Other scripts keep their old values. It does not cover `23bae1c`, which holds the pace during a recovery and came with no test. | |
| `ba27a3e`: `HostNamesTest` resolves from the test's thread, and no longer from the event loop | As strict. A lookup that blocked its caller would now hold up the test itself. | |
| `865f429`: `PlainJsonTest` has more noise and deeper nesting | Stricter, with the same default seed. | |
| `JsonTest`, `PlannerTest`, `RecoveryUnderLoadTest`, `RealFolderTest`, `Station`, both `Rig`s, `SteadyEngine`, the outside check's `judges` and two mutants follow changed signatures | As strict. Other test files that changed since `249f487` only gained tests. | |
| `ManifestTest`, `BacklogTest`, `RequestLedgerTest`, `ProgressTest`, `MeetingTest`, `PipelineTest`, `TlsTest`, `RealFolderTest`, the engine's `Packing`, `P7Majority` and four mutants follow changed signatures | As strict: no assertion was dropped or loosened. | |
| `5d25084`: `TidewaterTest`, `WorkerPoolTest` and `QueuedWorkers` | They only gained tests, and `niceness` reads the same field. The new one in `WorkerPoolTest` does not assert that the idle crew was ever on duty. | |
| `937b38d`: `StallsTest` | New. It covers the measuring of a stall, but not its use: the simulator's host reports none, so no test needs the two lines in `Intake`. | |
| `ecb37b8`: a control seat outlasts a long pause | It came with no test. | [The outside check](independent-check.md#on-separate-machines) saw it work once. |
| `7c011f9`: input that went with a member, in `StreamsTest` | New, and it fails with the fix taken out. It covers an expulsion, but not a sidelining. | |
| `b7664e2`: `bench/per-core` skips a sample when status is refused | No verdict changes, since that comes from `bench`. It does not say how many samples it skipped. | |
| `44fe15a`: `BehindTest` | It is the checker's own script, with the same assertions, and fails without the fix. It does not cover the lag of a refused batch, or that reads turn fresh again. | |
| `4e826af`: the outside check fails on `bench`'s old reads | Stricter. This is the checker's own change, so not an independent verdict. | |

## Changes since `403aa4e`

Every changed or deleted line of a test, a checker or a mutant was read by a reviewer who wrote none of them. Changes that only follow a new signature, and tests that were only added, are left out.

| change | verdict | what followed |
| --- | --- | --- |
| `UnfitNodesTest.aNodeThatIsLateForAFewEpochs…` was late for one epoch, where it had been for three | A weakening. With three the node is now passed over, which is deliberate. | It is late for two, the most that must be borne. |
| Its two tests of shadows for a silent node, and `SilenceLimitTest`, are gone | Right: so are their mechanisms. `PassingOverTest` and `StandbyTest` ask more. A pause that must be waited out is now 300 ms and was 1 s, as `suspect-after` is 700 ms. | |
| `RestartOfAllTest.oneWhoseDiskHangs…` waits for a commit, not for an expulsion | Stricter: the same 5 s, for a later event. | |
| One test of `ScenariosTest` and one of `LimitsOfThePromisesTest` run without standbys | Right: a standby would remove the case. Their assertions are the same. | |
| `LimitsOfThePromisesTest.atTheMemoryLimit…` | Stricter: updates must pass, and are still refused past their room. | |
| `StaleMarkTest` and two cases of `StallsTest` are gone; a hold-up of 100 ms must show as 80, where 50 had to show as 50 | Right, since stalls now count from 20 ms on. Slightly looser: no unit test says that ordinary lateness is ignored. | |
| `StaleReadsTest.aStallAgesWhatItsNodeReports` became two exact cases | As strict. | |
| `StreamsTest`: a partial resend is uncompared, not committed | Stricter. | |
| `MarkTest`, and the test of a restore after a rollback | They had asserted the faults of rows 9 and 28. Stricter. The fault runner's restore also lost its `--ignore-unknown`. | |
| `RuntimeTest` and `ReadTest` no longer saturate | Right. `OverflowTest` has the new rule, and the old one for released lineage. | |
| `StoredFormatTest` turns lineage back into records before it sums it | As strict: the released checksums are unchanged. | |
| `JsonTest` and `DataCommandsTest` use other bad values | Right: the former ones are now read, and `ConversionsTest` says so. | |
| `KafkaSourceTest`: a wrong password is refused at the deploy | As strict, and the refusal must not hold the password. | |
| `MetricsTest` leaves out the metrics of memory and damage | As strict, with `MemoryAccountTest` and `DamageMetersTest`. | The rules are also evaluated. |
| `FakeNode` answers a read of own updates like any read | Slightly looser, like its copies. `GatewayOnClusterTest` fails if the gateway sends a plain one. | |
| `promises.py` compared a retry's answers part by part | A small weakening: an answer that lacked a part passed. | It compares whole answers, less the key's lifetime. |
| `connections.py` takes 208 for 200; `P1Saved` takes an uncompared answer for an acknowledgement | As strict: the events must then be there. | |
| `Settled` lets the notice of past damage through | As strict: a finding without rot fails the seed, and rot no longer excuses a loss. | |
| `Tokens` repeats its digits; `drill_checks.py` takes Kafka's offset from the last 13 digits | Right, and as strict. | |
| Eight mutants were remade | Each still breaks the same rule, and all apply. | |
| `ProducerTest.aBulkProducerSends…` closed a producer that could not flush | It would have waited for two minutes. | It aborts it. |
| `DataCommandsTest.aFileIsAppliedOnce…` asserted that a grown file is applied whole | That was the fault. Changed by the reviewer. | Its changed file now differs in its last line, and growth has a test of its own. |
| `PassingOverTest` gives a returning node 5 s for its places, not 1 s; `PlannerTest` looks at the trios that are aimed for | Looser, for a deliberate change: places now return a few at a time. `PassingOverTest` still demands all of them, with no repair. | |
| `P1Saved`, `P2Once` and the model learn of conditional updates | Stricter: the verdict must be the model's, and the same in a retry. | |
| `ConcurrencyTest` compares a row's first three fields | As strict: only the new padding is left out. | |
| `ClientPortTest`'s order of reads; `StaleReadsTest.afterAStall…`; `RowUpdateTest`; `SeedsTest` | As strict or stricter. The stall's stale case stays, at a later moment. | |

A second reviewer read the changes after those, and the one that the first had made.

| change | verdict | what followed |
| --- | --- | --- |
| `DataCommandsTest.aFileIsAppliedOnce…` | As strict. Its changed file has the same length and differs only in its last line, which is the hardest case to tell apart, and the counts are exact. | |
| `Scale` counts traffic again, up to five times, while partitions still move | Slightly looser: a count with moves in it is dropped. A cluster that never settles is still counted with them. | |
| `Wire` lets TCP's acknowledgements ride on answers | It lowers the simulated counts of packets, so those from before and after cannot be compared. No promise is judged by it. | |
| The simulator's drains are hand-overs three times in ten | Stricter. | |
| `EpochSizerTest` and `StaleReadsTest` pass a further argument; the other test files only gained tests | As strict. | |
| `promises.py`: a stale read on a new Redis connection need not reach the stamps of rows that it does not read | Changed by this reviewer, after it failed a run: the wait was given up on purpose. The rows shown must still hold every acknowledged write, and the epoch every known commit. | |
| `is_whole` ignores the notice of past damage during a drill | Stricter in effect: more of the timetables' disks are harmed. | |

A third reviewer read the changes that came with timers, outputs and erasure. It was a short reading, and it did not cover the tests of Kafka's decoder.

| change | verdict | what followed |
| --- | --- | --- |
| `PassingOverTest` demands full copies only of the partitions that the silent node held, not of all | Looser, for a deliberate change: the balancer may give the node another place by a planned move. A needless copy of another partition would now pass this assertion. | |
| `DataCommandsTest` was split | Every test is still there. One line that sets a field before the rollback was rewritten. | |
| `StoredFormatTest` sorts its events by partition | The released checksums are unchanged. It no longer covers other orders, which later stages now keep on purpose. | |
| `NaiveTwin` no longer sorts by sending partition | Right, for the same change, and as strict. | |
| `Settled` lets the note on event time through | As strict: it names that one note. | |
| `is_whole` ignores every note | Right for today's notes: a short lag of batch time, timers, Kafka's fields and a sink's backlog. Copies and nodes are checked apart from them. | |
| `Run` stops the clients before it settles; `Model` leaves out the tables after `LATELY` | As strict: those tables are new, and `OnTime` and `Announced` were added. | |
| `WorkerPoolTest` checks the order of urgencies on one thread of normal priority | The same assertions, but no longer at low priority. | |
| `test_probe.py` expects `timers` to fail too when a restore loses or doubles entries | As strict. | |

## The sink's backlog on two cores

`eachRecordReachesKafkaAndAFollowerOnceThoughNodesAndTheBrokerDie` timed out once, on two cores of a starved host, waiting for a backlog to show while the broker was dead. The nodes' logs were not kept.
The likely cause is that a node which had just been revived was passed over. Its sink then moves, and the gauge is NaN until a broker answers, as the manual says. The test now kills the broker before the nodes.
A reader who did not write that change found it weaker: it no longer showed the same sink's gauge return to zero without new input. That step was put back as the reader proposed.

## Changes since `2a61588c`

A reviewer who wrote none of them read the changed and deleted lines of tests, checkers and mutants. Additions, and changes that only follow a signature, are left out.
The last column is the reviewer's own work, and has had no second reader.

| change | verdict | what followed |
| --- | --- | --- |
| `OnTime` counts a firing in a partial epoch for the readable epoch that ends its run | Right, but a timer could fire early in a partial epoch. The excuse for rationed epochs is gone again. | That epoch's own batch time must have reached the timer. 600 seeds pass. |
| `Epochs`, `Announced` and `Model` know partial epochs and stored batches | As strict: no read may name a partial epoch, and none may occur unless something was too large. | |
| `Ordeal` retired two machines at most | A weakening. `mayHarm` already keeps a run within the promise. | The cap is gone. 2,000 seeds pass. |
| `Settled` lets the notice of a failed disk through | Looser: a failure that the product had caused passed too. | Only an injected one passes. |
| `StreamsTest` waits three intervals after a recovery, not 1 s | Right. The manual counts no epoch as fresh that begins within two intervals. Status turns after 1,484 ms, so the limit is tight. | |
| `ProducerTest`: the retry after a lost answer first sees its offsets free | Right. Without that the test demanded success for what may be another sender's events. The old steps now must give `OverlapException`. | |
| `ManifestTest`: both ranges of a stream come from one node | Right, and as strict on order. A new test refuses the old case. | |
| `RowCommandsTest`: imported copies of resent letters are kept, not removed | Right. A resend now removes a letter in the epoch that applies it. The sum must still be unchanged. | |
| `EraseCommandTest`: another user's letter that names the key takes a second erasure | Right, as the manual now says. The letter must be named, and no file may hold the key in the end. | |
| `EventTimeTest`: a crowded key's records are no longer dead letters | Stricter: all 130,000 must be folded in order. | |
| `NeededCopiesTest` drained a node without a seat in two tests | A weakening: a voter was no longer tried. | Both kinds are. |
| `RestorePropertyTest` has 480 s, not 240, and its clients two minutes, not 10 s | Right: it compares rows, and its assertions are the same. With the old limits it passed on a crowded machine, but took 160 s. It no longer notices a slow first batch. | |
| `ShuffleLimitTest` let another stream pass a large batch; `StoredBatchTest` has it wait | Right: a post is whole again, and no read may show a part. | |
| `SinkTest`'s refused record and `UpdateRoomTest` are gone | `SinkPumpTest` and `SpareMemoryTest` test what replaced their mechanisms. | |
| `CurrentAnswersTest`: after `READONLY` a node without a quorum gives rows | Right: that is the released promise. The refusal is still demanded without `READONLY`, and from a node with a quorum. | |
| `OutputChecks` also kills the sink while the broker is dead | Stricter. The first outage still demands a counted backlog, and its return to zero. | |
| `FormerOwnerTest`, `FormerStandbyTest`, `pools`, `WithoutQuorumTest`, `KafkaFixture.soon`, `OutputsTest`, `RestartLifetimesTest` | Stricter. `BriefCluster` is gone, so its nodes have the shipped options. | |
| `TwinTest` expires rows after an epoch's updates; `UnfitNodesTest` expects the notice of a failed disk; `Eraser` asks again after a new delete | Right, and as exact. | |
| Six mutants were remade | Each still breaks the same rule. They were read, not run. | |

Earlier expectations that had followed the product were tried again in their old form.

| expectation | the try | what followed |
| --- | --- | --- |
| Lateness of three epochs is borne | It fails only with the scripts' `stall-after` of 2 s. | `PatienceTest` demands three with the default. |
| A pause of 1 s is waited out | It contradicts `suspect-after`, which was 1.5 s and is 700 ms. Pauses of 550 ms pass on every node, and those of 600 ms do not. | `PassingOverTest` demands 550 ms, and `PatienceTest` 1 s under the old setting. |
| A returning node has its places within 1 s | They take 2.0 s, four at a time, as the manual says. | The first four must come within 1 s, and all within 3 s. |
| `Scale` counts once | `ScaleTest` passes, with moves in the count of 90 nodes. The fleets of 300 and 1,000 were not run. | It counts once. |
| Epochs under overload take one interval | The median is 955 ms. The manual says two intervals from the sixth such epoch on. | `EpochSizerTest` holds both lengths, and the epoch at which they change. |
| A new Redis connection's stale read reaches every acknowledged update, of other rows too | It cannot hold: while epochs are late no such epoch exists, and the manual serves a stale `TT.GET` after three intervals. One of 245,135 recorded reads failed the old form, after a wait of 2.8 s. | Unchanged. P4 promises a client its own updates: `accounts` demands those of every row read, with no excuse, and `session` and `pools` that epochs never go back. No caller of the check sends `READONLY`. |

Two new checks of the outside run had faults. Each now has a doctored record in `test_callers.py`.

| check | fault | what followed |
| --- | --- | --- |
| `overlaps` | A false alarm: a port that repeats its own lost try may rightly answer 208. A hole: a refused try explained a 208. | A post that was slow or met a fault may be told of its own offsets. A refused try explains nothing. |
| `fresh again` | A false alarm: a node's last read before an outage and its first after it counted as one stale stretch. | Reads must have been answered throughout. It still fails a record with 114 s of stale reads. One slow post in 30 s excuses the stretch, so on a crowded machine it sees little. |

A second reviewer read those two excuses, the changes from `cf923f90` to `aeac93b4`, and a few that the rows above pass over. No Java test was run.

| change | verdict | what followed |
| --- | --- | --- |
| `eeed3a14` wrote a new `ControlPortTest` over the old one | A weakening. Three tests were lost: TLS answers only the authority's nodes, bad input harms nothing, and fewer than five seeds are refused. | They must be put back from `cf923f90`. |
| `aeac93b4`: the outside check reads a backup's expired rows as gone | Right: the check was wrong, since [a backup keeps unreported expiries](bugs/operator-backup-drops-expiries.md). It is as strict on live rows, and a deadline on the wrong side of the backup's time still fails. On the failed run's record it drops 16 rows of `recent`, 57 to 2,194 ms past their deadlines, and no other. All 18 violations go, and the backups then agree with the reads of their epochs. | A restore keeps each row's deadline, so these stay gone. The outside check does not demand that a backup holds them; `RestorePropertyTest` is left with that. A table whose timers keep rows past their deadlines would need another rule, but `recent` has none. |
| `overlaps` excuses a post that was slow or met a fault | Right: `SendCall` tries again after a failure or three intervals, and cannot know that the offsets were free. It is looser, since a fault on any node counts: 818 of that run's 5,834 posts could have been excused. Its one 208 was not among them. It is stricter on refused tries. | A 208 must still name only the post's own offsets, and other events may never get 200. |
| `fresh again` needs reads throughout | Right, and slightly looser: a node is judged only on 30 s in which it has a read every 5 s. | |
| `BatchClockTest`, `TransportTest`, `StreamAheadTest`, `TestCluster`, `.ci/run`, `bugs/open.txt` | Nothing is looser. They gain tests and a check of the mutants, and two open bugs go from `race` to `steady`. | |
| `TwinTest` and `NaiveTwin` | Right, and as exact: updates now meet the rows of the last committed epoch, and folds still meet those of their own. | |
| `StoredFormatTest` does not tell the engine its parent's time | Right: the released checksums are unchanged. It now runs a mode that nodes do not, so it does not pin the new mark in lineage. | |
| `SinkPumpTest` in place of `SinkTest`'s refused record | Stricter. The record is waited for until it is dropped, not for half its time. The same two are counted as missed, and the others keep their order. | |
| `OutputChecks` | As strict or stricter. The death of two nodes and the counted backlog are still there. Only the new outage accepts NaN. | |
| `KafkaFixture.soon` | Stricter: it bears one unavailable or unknown outcome, where it bore any number of any of the client's errors. | |
| `CurrentAnswersTest` | Right. The old refusal after `READONLY` contradicted the released promise. Both other refusals are demanded. | |
| `RegroupTest` | As strict: it waits until a retirement is saved, keeps every assertion, and gains six tests. | |
| The simulator's `Model` | Right. Within a stored batch's epochs it takes an event's epoch from the product's own receipt, so it is looser only there. | |
| The simulator's `Eraser` | Right, and as strict: a purge counts only if no delete was added after it was asked for. | |

Another reviewer read the changes from `5a0222aa` to `ca18ada9`, and the last one to `BrokerSurveyTest` before them. None was wrongly eased. No Java test was run.
No mutant and no check in `faults/` changed.

| change | verdict | what is left |
| --- | --- | --- |
| The simulator's `Model` takes a stored event's epoch from the control log | Stricter: the receipt that it used to believe is now checked. | Which events a piece holds is the log's word. |
| `Epochs` keeps the first epoch of each batch time | As strict. Whole epochs can now share a time, and `OnTime` still demands the first one exactly. | |
| `Settled.drained` accepts "cannot finish draining" | As strict: the line is new, and such states passed before. | It does not count the nodes itself, so a false alarm would pass. |
| `HeirsWithoutRoomTest` in place of an expected failure in `FullNodeTest` | Looser, but right. A node may pass its limit by one step of a load, here 7%. It also demands reads and recovery. | |
| `PiecesAtTheLimitTest` in place of one in `VersionsInPiecesTest` | Stricter: it bounds the bytes, and demands that the batch ends whole. | |
| `PipelinedBatchesTest`, `PostsOfTwoCallersTest` and the 503 in `guarantees.md` | Looser, but right. The true resend may be turned back once, and gets no conflict. One connection still gets its 409. | A sender that spreads a stream over connections gets that 503, where it could get a 409. |
| `BatchClockTest` allows no lag after a measured stop | Right: the old test demanded the bug. `OutputsThroughAStopTest` demands that the records survive. | |
| `BrokerSurveyTest` | As strict. `4deead27` only added tests, and `6c44072f` formatted them. The expected failure is a plain test of both answers of the controller. | Brokers that refuse the question for lack of rights are believed. |
| `LogCheckTest` | As strict. The case that now passes has a newer record. | The old case, without one, is still expected to fail. |
| `DeadLetterTest` | As strict in what it asserts. | It calls `nameChanges` and finds the letter's source itself, so it does not test that a deploy and `resend` do. |
| `StaticFieldsTest`, `EditedFilesTest`, `DeposedControllerTest`, `RestartLifetimesTest` | Stricter. | |
| `KafkaSourceTest` and `EventTimeTest` were split | As strict: every assertion is kept. | |
| `RequestLedgerTest`, `ClusterStateTest`, `ManifestTest`, `UptimeStopwatchTest`, `SinkPumpTest`, `PushedBackPartitionTest`, `RetiredAliveTest`, `SmallEpochs` | As strict: only inputs, signatures and helpers changed. | |
| `bugs/replaced/edges-second-rewind-does-nothing` | As strict. It demands the same count, at every message, and that a refused rewind reads nothing again. Run on `2a61588c`, it showed the bug at the sixth. | It is run by hand. |

Another model read the changes from `bdd41916` to `cf9eae00`. None was wrongly eased. It ran no Java test, and ran each of the eleven deleted bug scripts on `b0a84474`, where ten passed.
No mutant and no existing check in `faults/` or `.ci` changed.

| change | verdict | what is left |
| --- | --- | --- |
| `Settled.disks` and `Trial`, for a clock that ticks after an outage | Looser, but right: the old check demanded idleness of a partition that is written in every epoch. Only that partition is excused, and its checkpoints must still reach the scan's epoch and free what they cover. | That the clock awaits input is the product's word. No seed is known to reach this branch now. |
| `Fixtures.export` | As strict. It demands `fields` of exactly the lines that have a source, and compares the rest as before. | It does not compare what `fields` holds. |
| `ClusterStateTest`, `RequestLedgerTest`, `PipelineTest`, `FieldCensusTest`, `PlayedGroup`, `SmallEpochs`, `TimeInPiecesTest`, `SteadyEngine` | As strict: only inputs, signatures and shared methods changed. | |
| `EditedFilesTest`, `EventFileTest`, `NewerRulesTest`, `RestoredSourcesTest`, `FailoverTest`, `NewLeaderTest`, `CurrentAnswersTest`, `BrokerSurveyTest`, `LogCheckTest`, `RecordDecoderTest`, `OutputFloorsTest`, `SweptRowsTest` | Stricter: they gain cases, and keep every assertion. | |
| The two scripts of ids through pieces, now `IdsThroughPiecesTest` | Both pass, and the test shows the same. | |
| The scripts of wide pages and wide reads, now `WidePagesTest` and `WideReadsTest` | Both pass. | The test bounds the reads under way, and does not time other reads. |
| The two scripts of a restore that is run again, now `UnfinishedRestoreTest` | Both pass, by a refusal. | The test makes a restore's first steps itself, and kills no command. |
| The script of stranded look-up letters, now `RestoredSourcesTest` and `faults/upgrade` | It passes. | Only `faults/upgrade` resends such letters, and CI does not run it. |
| The scripts of an add that overflows, imported letters and resends across an upgrade | All pass. `OverflowBesideEventsTest`, `ImportedLettersTest` and `WidenedResendsTest` show the same, and each has an expected failure for what is left. | |
| `bugs/ingest-two-deploys-drop-good-lines`, now `NewerRulesTest` | **It still fails**, since it also demands that the file is taken. The silent loss has become a refusal, which the test demands and the README lists. | The expected failure shows that refusal after a raised bound, and not after an added key. |
