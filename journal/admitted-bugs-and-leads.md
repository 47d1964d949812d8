# What became of the admitted bugs, the leads and the eased tests

At 2a61588c, models read the manual, the journal and the code for ways to lose data, answer wrongly or hang. They numbered the manual's admissions d1 to d51, and the journal's j1 to j59.
This page gives the outcome of each that was taken for a bug. Line numbers are those of 2a61588c. Bugs that a script showed have their own files in [bugs/](bugs).

An open row that names no test has none yet.

## Admitted in the manual or the journal

| row | outcome | test, try or reason |
| --- | --- | --- |
| d1, j4 | fixed | At the memory limit the streams that event time waits for still get in, within a bounded reserve: StreamAheadTest, SpareMemoryTest, and one run on real nodes. |
| d2, j5 | did not repeat | With limits of 1,500 MiB and survivors at 0.95 to 1, no post waited over 1.5 s during the repair; the 8 GB case was not run. Two related stalls are fixed ([heirs-with-little-room](bugs/heirs-with-little-room.md)). |
| d4 | no fix possible | An undated key can only be recognised by storing every key for ever; see [core-late-retry-applied-twice](bugs/core-late-retry-applied-twice.md). The stated lifetime now holds through aborted epochs (`RequestLedgerTest`), and [through a long run of pieces](bugs/core-pieces-cut-key-lifetime.md). |
| d6 | fixed | An edited file is refused, also if it is short or edited in several places (EditedFilesTest). One with over about a quarter of its lines changed [cannot be told from a new one](bugs/operator-mended-file-applied-twice.md). |
| d7, j10 | fixed | A closed connection could pass for a live producer's (`TransportTest`; [the bug](bugs/core-closed-producer-stale-reads.md)). The outside check now judges it. That this was the cause in the earlier runs is inferred. |
| d9, j9 | open | The producers of a lost node are now waited for (`LostProducersTest`), and pipelined posts share an epoch (`PipelinedPostsTest`). Still unmarked: a producer silent for over 5 s, posts to a passed-over node, and pipelined posts that the port has [yet to read](bugs/core-pipelined-posts-lag.md). Those that it has read count while they wait (`WaitingPostsTest`). |
| d11, j31 | fixed | An add that may pass 64 bits waits for its verdict, and gets 412 or UNMET (`OverflowTest` in the simulator). An epoch whose events would leave no room for an acknowledged add gives way to it. Still open during pieces ([core-overflow-beside-an-event](bugs/core-overflow-beside-an-event.md)). |
| d12, j6 | fixed in part; no fix possible for the rest | A leap at the end of a read task is doubted while its stream has a backlog (LastLeapTest). Where nothing more is known of the stream, it is the same input as a real gap. Stages on several sources run by the slowest clock. |
| d13 | no fix possible | To go on without a known backlog, or without events, would make records late. A producer's timeout is its caller's choice. |
| d14 | no fix possible for the pile; its stall is fixed | Records of the future or of a pause must be kept, and count as rows. Once they are due, the slowest stream gets past the memory limit and frees them. |
| d15, j2 | open | A restored log is noticed by the last record read, now also where a marker or an aborted record has taken its offset. It stays unseen on a compacted topic whose new records have old timestamps (LogCheckTest.expectedToFailNorIsThatOfACompactedTopicWithNoNewerRecord), or if the snapshot is newer than the stored mark. Brokers before 3.1 were not tried. |
| d16 | no fix possible | A fold cannot be undone, and Kafka gives no sign that a record will be lost; a dead letter names the offsets. The skip after two unclean elections now stops the topic instead (EpochHistoryTest, and one run on a real broker with swapped logs). |
| d17 | fixed | A refused record is waited for until the output drops it, and those behind it are still written (SinkPumpTest; on real processes 1 of 12,611 was missed). Records that outlast the output's stated time in a Kafka outage are still dropped, and counted. |
| d18 | fixed | A restored sink writes exactly what the first had yet to (RestoredSinkChecks, and a chain of two restores with 21,100 records once each). Not for backups of the fifth release, which lack record numbers; restore says so. Without any cursor at the brokers a start can still repeat records. |
| d19 | open | Fixed for jobs that this version has deployed (DeadLetterTest.aChangeThatFailedIsTakenAgainByAJobThatAsksForOtherFields). Letters of a job that the fifth release replaced or restored cannot be resent: DeadLetterTest.expectedToFailSoIsOneOfAJobThatTheFifthReleaseReplaced. |
| d21 | fixed | Loads wait at the limit, and their partitions go to nodes with room (memory-heirs-load-past-the-limit.md, HeirsWithoutRoomTest). |
| d24, j42 | open | Repeated: 35% of reads were stale beside exports, 21% beside new nodes and 69% in a drain, against none in the control (bugs/planned-work-makes-reads-stale). No fix was attempted. |
| d29, j25, j26 | fixed in part | A machine's uptime measures the stop: MeasuredStopTest, UptimeStopwatchTest. After a restart of all machines a long stop and wrong clocks look the same. Outputs have a clock of their own, so they cause no lag (`OutputsThroughAStopTest`). |
| d30, j38 (the rest) | no fix possible | No erasure can reach a retired node's disk, an earlier backup or disk copy, Kafka, or a key that the job has encoded; refusing later input would need a list that holds the erased keys. |
| d30 (outputs, waiting records under another key, request hashes) | fixed in part | The hash of an update's body no longer holds the key. No fix is possible for outputs, or for ids under a caller's own key. Waiting records are open; [erase-leaves-traces](bugs/erase-leaves-traces.md) weighs five ways. |
| d37 | no fix possible | Until its lease ends a node cannot tell a cut from a delay, and a write that has left it may have arrived, so it must end as unknown. A plain Redis reply has no place for an epoch; such reads are refused when stale, and `_epoch` and `TT.GET` name it. |
| d39, j17 | did not repeat | `backup` and `job deploy` succeeded in 2 to 7 s in five tries each with a node paused or cut off, and a backup in 16 s with an owner paused mid-scan. A backup still gives up after five lost snapshots, a fifth listing epoch still ends a cursor, and a resend still holds its letters in memory; those were not worked on. |
| d41, j45 | no fix possible | Only the brokers know whether the last transaction committed, so a sink that moves in an outage has no exact count, and shows NaN as M4 says. OutputChecks now forces that move, and checks that status names the sink and that backlog_seconds grows. |
| j8 | did not repeat | In timetables A and B on one machine, `bench` found no old read that was not marked stale. No fleet was run. |
| j11 | fixed | Once every node has answered, a sync waits for each of two commits by itself (`SyncTest`). Under the original overload `erase`, `get --sync` and `TT.GET` all worked. |
| j12 | open | Tried in the simulator only, with seven nodes, no standbys, slow disks and little state. With a kill every 2 to 8 s for a minute, commits never stopped for over 1.2 s. With one every second they stopped for 28 s, and resumed a second after the last. An epoch needs an owner for every partition, so a fix means commits for each partition by itself, against B4. Large state was not tried. RepeatedFaultsTest.expectedToFailTheOtherPartitionsCommitMeanwhile shows it. |
| j13 | open | A healthy node was passed over in one of two runs far above capacity (bugs/overload-passes-over-healthy-nodes). No fix was attempted. |
| j14 | partly fixed | Loads, pieces and an epoch's new rows stop at the limit (HeirsWithoutRoomTest, PiecesAtTheLimitTest, RowsOfOneEpochTest). A node can pass it by one step of those, as by one event that is tried with 256 MiB. One update or timer has no bound (LimitsOfPiecesTest). |
| j15 | fixed | Updates stop before request ids fill the heap (request-ids-fill-the-heap.md), and so do loads (HeirsWithoutRoomTest.oneWhoseHeapIsExhaustedLoadsNothing). Not tried on real processes. |
| j18 | did not repeat | One backup of 220,000 rows succeeded in 41 s while the lag grew from 24 to 56 s. |
| j19 | fixed | Pages of scans leave every fourth turn to checkpoints and standbys (WorkerPoolTest.aCheckpointGetsATurnHoweverManyPagesWait, which failed before). Not tried on real processes. |
| j22 | fixed | EventTimeTest.aBusyKeyIsNoReasonToPushBackOnTheOnlyStreamWhileInputStarts. One thread that feeds two streams still needs a thread for each. |
| j23 | fixed | A stop or a skip of a pushed-back partition no longer holds its thread: PushedBackPartitionTest, not tried on a broker. A stalled partition still pauses and fetches again, which loses nothing. |
| j24 | fixed | ProducerTest.aTimeoutSaysThatTheStreamRanAheadThoughAFailoverCameLast and SpoolTest. |
| j27 | no fix possible | Old voters are noticed if any other disk is newer (OldControlLogTest). With every disk put back, the cluster is byte for byte one that stopped earlier. |
| j28, j29 | fixed | NewLeaderTest.aSegmentsNameIsSyncedBeforeItsEntriesCount and aStoredLogThatEndsWithAnOpeningEntryStillNamesTheOldSide. |
| j36 | no fix possible | The backup's own records now reach the sink. Those made after the backup come again, since a repeat cannot be told from a new, equal record: bugs/kafka-restore-repeats-records is expected to fail. |
| j38 (resend) | fixed | An erasure closes a running resend's stream, so that it reads its letters again (EraseDuringResendTest, which failed before). |
| j40 | did not repeat | No node exited in the twelve pauses of timetables A and B. |
| j41 | did not repeat | None of 2,277 writes through cut-off nodes was acknowledged in timetables A and B, whose cuts are timed on the recorder's own clock. |
| j43 | fixed | The ports pass no write on while their node has no lease (`CurrentAnswersTest`); not run again on real processes. |
| j44, j58 | open | Not tried: they were seen on a fleet and in a soak of an hour. No test shows them. |
| j46 | fixed | [slow-load-puts-off-standbys](bugs/slow-load-puts-off-standbys.md). |
| j47 | fixed | Hot reads leave a silent borrower (`ReadTest`), and a read that throws strands no other (`ClientPortTest`). A half-closed client port still counts as a hang-up: only the Java client speaks that protocol, and it never half-closes. |
| j55 | open | Seed 47947 now draws another run, so the old one cannot be repeated. It was never traced. |
| j57 | fixed | SmallHeapTest starts five nodes with -Xmx512m; it fails with the old JVM option put back. |

## Leads from reading, and what had not been tested

| row | outcome | test, try or reason |
| --- | --- | --- |
| RowHeap.addPage | fixed | [wide-rows-waste-pages](bugs/wide-rows-waste-pages.md), with a test in MemoryTest. |
| Lister.java:123 | fixed | A page ends at 6 MiB (ListingTest.aPageOfWideRowsEndsEarlyAndTheNextGoesOnFromThere). |
| Lister.java:153 | fixed | A listing now asks the other nodes when a partition's new owner lacks its epoch. ListingTest.aPartitionThatHasMovedIsListedByTheNodeThatKeepsItsRows failed without it. |
| several brokers and unclean elections | did not repeat | Three brokers under 17 faults and deploys gave source, sink and follower each of 51,554 events once. Seven unclean elections left nothing missing or doubled. |
| floods, slow readers, malformed bytes | fixed | Nodes survived 4,300 connections on each gateway port, 10,500 on the client port, 300 slow readers and 9,000 malformed inputs. It found [one bug](bugs/clients-held-replies-fill-heap.md), which is fixed. |
| M6 to M8 | fixed | Metrics and probes were right in eight states. It found [one bug](bugs/clients-refused-multi-takes-effect.md), which is fixed. |
| Jedis and Lettuce | did not repeat | No violation in 7,814 updates and 89,439 reads under faults. |
| restore with Kafka parameters | did not repeat | Exact in the three runs that finished (a rewind, a broker down, a released backup); a fourth timed out on starved cores. |
| C27 | did not repeat | 2.85 GB of input with a kill, a drain and 25 deploys left at most 186 MiB of lineage, 60 of checkpoints and 33 of journal on a node. The ratios to live bytes were not checked. |
| Right.java | open | A sender can still skip another's offsets; [clients-empty-batch-skips-stream](bugs/clients-empty-batch-skips-stream.md) says why each way fails. The other sender could even get success in a failover, which is fixed (ProducerTest, and seen on real processes). |
| Forwarder.java:75 | fixed | The guard covers needed copies (NeededCopiesTest), and the controller now drains a live member that was retired through a cut-off node (RetiredAliveTest). |
| CSV | fixed | A quoted "NULL" is text, and unquoted NUL bytes make a bad line (EventFileTest.aQuotedCellIsTakenAsItIs and whatACrashLeftIsNoPartOfAKey). |
| CheckedFile.java:70, FileDisk.java:81 | fixed | By reading: both throw the IOException ([disks-listing-ends-process](bugs/disks-listing-ends-process.md)). No test shows it. |
| Folds.java:92, Replay.java:46 | fixed | A standby waits for the job version that its lineage names ([engine-unloadable-job-blocks-rollback](bugs/engine-unloadable-job-blocks-rollback.md)). It was not tried again. |
| BackupStreams.java:45 | fixed | A letter goes in the epoch that applies it, and a backup keeps the streams of dropped sources ([operator-restore-repeats-resend](bugs/operator-restore-repeats-resend.md)). |
| PackedWriter.java:136 | fixed | A float is read as a float, in updates too (`ExactValuesTest`). |
| BatchClock.java:69 | fixed | The catalog keeps the shortest former lifetime: DeployTest.theCatalogKeepsTheShortestLifetimeThatRowsMayHaveBeenWrittenWith. |
| DeclaredTiming.retrySource | did not repeat | ChainedEventTimeTest.aTimersRecordThatCameLateIsFoldedWhenItIsSentAgain passes. |
| Folder.java:216 | fixed | RestoringTest.anImportOverAnExpiredRowLeavesItsExpiryReported. |
| Topic.namePrefix | fixed | Topics whose names share 200 characters are read and rewound apart: KafkaSourceTest.topicsWhoseNamesDifferOnlyAtTheEndAreReadAndRewoundApart passes. |
| SinkWriter.parse | fixed | A group offset without a cursor counts as none, and the sink waits for a start: SinkTest.anOffsetThatKafkasToolsHaveSetIsNoCursorAndThatOfAnEarlierReleaseIs. |
| SinkSettings.checked | did not repeat | A sink of a dropped output is accepted so that it can write the records that are left, and no harm showed. On real processes such a sink was backed up and restored, and its records reached Kafka once. |
| Kafka (Debezium deletes) | fixed | A null envelope is a tombstone or a dead letter, and never an event of defaults: RecordDecoderTest ([kafka-debezium-delete-as-defaults](bugs/kafka-debezium-delete-as-defaults.md)). |
| Barrier.java:142 | fixed | Shown on real processes: with letters filling a node, resend ended as "outcome unknown". It now shares the room for updates. FullNodeTest.deadLettersCanStillBeSentAgainUntilTheRoomForUpdatesIsUsedUp. |
| a lost node at the memory limit | fixed | Shown on real processes: an heir with less memory stopped all input for good while the others were half full. It now hands partitions to heirs with room. FullNodeTest.itHandsOnWhatDoesNotFitAndIsNotGivenItBack. |

## Tests that asked less than they had

| row | outcome | test, try or reason |
| --- | --- | --- |
| d42 | fixed | OutputChecks.eachRecordReachesKafkaAndAFollowerOnceThoughNodesAndTheBrokerDie kills the broker before the nodes, after them, and the sink's node during the outage. In the second order it takes NaN as well as a count, since the sink may have moved. |
| d43 | no fix possible | The old form cannot hold beside a bounded wait: while epochs are late no epoch holds every acknowledged update, and the manual serves a stale `TT.GET` after three intervals (1 of 245,135 recorded reads failed the old form). `accounts` demands a client's own updates of every row read with no excuse, and `session` and `pools` that epochs never go back; no caller of the check sends `READONLY`. |
| d44 | fixed | The outside check fails if a node's reads stay stale for 30 s while input commits on time (`fresh again`), and if a check that the run was meant for has nothing to judge (`test_callers.py`). |
| d45 | fixed | CI's fault runs and the cluster tests use the shipped JVM options again. |
| d46 | did not repeat | `TcpLinksTest` is unchanged since the release, with its 60 s limit, and its 17 cases passed in one run on a crowded machine. |
| d47 | fixed | A 208 is judged (`overlaps`): it may name only events that another try had carried, and other events at taken offsets must never get 200. Sixteen idle Java clients read and update with old maps (`accounts`). |
| d48 | fixed | Three late epochs (with the default `stall-after`), a pause of 1 s (under the former `suspect-after`) and one count in `Scale` are demanded again (`PatienceTest`, `ScaleTest`). The other old forms were tried and contradict the manual: a pause must now be borne for 550 ms, places return within 1 s for the first four and 3 s for all, and `EpochSizerTest` holds when epochs go from one interval to two. |
| d49 (WithoutQuorumTest) | fixed | It waits only for a node that does not answer yet, and makes its last read once. |
| d49 (KafkaFixture) | fixed | A wait now excuses one UNAVAILABLE or unknown outcome, and fails at a second or at any other error. KafkaSourceTest passes with that. |

## Leads that came up during the fixes

| row | outcome | test, try or reason |
| --- | --- | --- |
| an heir's log may end below Arrears.applied | did not repeat | By reading it cannot: each term's positions start above all of the terms before (OwnedLog.start), so a new update is never taken for one that a piece has applied. |
| a file that the release registered and never sent | no fix possible | The release kept only a length, so it cannot be told from a file that was sent and then edited near its end. --apply-whole sends it. |
| a never-admitted node's foreign ledger | fixed | Its retirements are not passed on until it has met that ledger's cluster (RegroupTest.theRetirementsInAnotherClustersFolderAreNotPassedOn). |
| two processes with one id | fixed | The second took the first's place at its restart, with no row lost. It now stops with the cause (NamesakeTest, and seen on real processes). |
| a drained node of five keeps its seat | fixed | [Such a drain is refused](permanent-stops.md#a-drained-voter) (`DrainedVoterTest`). |
| a checkpoint's repair waits for pieces | fixed | A repair writes a base of the partial epoch (PiecesAtTheLimitTest.moreNodesLetItEnd). Other checkpoints still wait. |
| leftover updates meet expired rows | fixed | memory-later-piece-meets-expired-row.md. PiecesAfterAnOutageTest failed before. |
| one update or timer that multiplies | fixed | [It has one event's limit](permanent-stops.md#one-update-or-timer-that-makes-too-much) (`GivenUpUpdateTest`). |
| other input waits for a stored batch | open | One small post waited 32 s. No later epoch can be read before the batch is whole, and ingest's batches have not been made smaller. LimitsOfPiecesTest.expectedToFailAnotherStreamIsAnsweredBeforeTheLastPiece. |
| a deploy during pieces splits a post between two jobs | as designed | Each event is applied once, and the post shows whole. Holding the deploy would take away the cure for a job that hangs or fills memory (DeployInPiecesTest). |
| static fields | fixed in part | Arrays, maps and objects in static fields are covered. StaticFieldsTest.expectedToFailSoItDoesIfALambdaAssignsTheField shows what is left. |
| a stop during pieces, and an old stopwatch | fixed | Both showed in the simulator ([time-stopwatch-misread](bugs/time-stopwatch-misread.md)). |
| pieces cut a key's lifetime short | fixed | Request ids age only by readable epochs, one in a beat ([core-pieces-cut-key-lifetime](bugs/core-pieces-cut-key-lifetime.md), `IdsThroughPiecesTest`). |
| new ids look old after pieces | fixed | By the same change ([core-update-born-expired-after-pieces](bugs/core-update-born-expired-after-pieces.md), `IdsThroughPiecesTest`). |
| a burst behind a refused record | fixed | It showed in SinkPumpTest ([kafka-burst-behind-refused-record](bugs/kafka-burst-behind-refused-record.md)). |
| a second restore into a renamed topic | fixed | It showed with a real broker ([kafka-second-restore-into-new-topic](bugs/kafka-second-restore-into-new-topic.md)). |
| `READONLY` without a quorum | fixed | After READONLY a port without a quorum gives stale rows again (CurrentAnswersTest; seen with three of five processes gone). |
| a `READONLY` pool goes back | fixed in part | A port without a lease asks the other nodes first (`CurrentAnswersTest`). One that reaches none [cannot tell](bugs/core-readonly-pool-goes-back.md). |
| a wide page gets 413 | fixed | `WidePagesTest` ([ingest-wide-page-gets-413](bugs/ingest-wide-page-gets-413.md)). |
| wide reads stall others | fixed | `WideReadsTest` ([gateway-wide-reads-stall-others](bugs/gateway-wide-reads-stall-others.md)). |
| a half-closed connection loses answers | fixed | `IntakeTest` ([gateway-half-close-loses-answers](bugs/gateway-half-close-loses-answers.md)). |
| an HTTP erasure answers 503 after deleting | did not repeat | By reading: Eraser turns every refusal after its first delete into an unknown outcome, which is 504. |
| concurrent scans share a cursor | fixed | ScanUnderChangeTest.scansOfOneTableInOneSnapshotDoNotDisturbEachOther failed before. |
| /healthz at the connection limit | fixed | LimitsTest.pastTheLimitOnConnectionsComesARefusal failed before. |
| the newest mark in lineage | fixed | StoredFormatTest.theBatchTimeOfUpdatesIsStoredBehindItsMark pins it. |
| seed 555 found an erased key in lineage | did not repeat | The old run was not traced. A purge could then name a partial epoch, which StoredBatchTest now forbids. On 5a0222aa, 10,000 seeds with 2,547 erasures and 12,795 stored batches found no erased key. |
| a row differs in seeds 2082 and 3162 | fixed | [The model was wrong](bugs/simulator-row-differs-past-three-disks.md). |
| a piece is read after its rows are freed | fixed | [It failed the node](bugs/piece-read-after-its-rows-are-freed.md) (OvertakenPieceTest). |
| retired nodes drain for ever | fixed | [Status now says so](bugs/retired-nodes-drain-for-ever-while-healthy.md) (RetiredAliveTest). |
| a deposed controller trusts old heartbeats | fixed | [It proves its lead after a silence](bugs/deposed-controller-trusts-old-heartbeats.md) (DeposedControllerTest). |
| a newer bound or key refuses a file | fixed in part | `NewerRulesTest`. A file that had a line skipped for the former bound is [still refused](bugs/files-newer-rule-refuses-file.md). |
| `--assume-same` drops good lines | fixed | `NewerRulesTest` ([ingest-two-deploys-drop-good-lines](bugs/ingest-two-deploys-drop-good-lines.md)). |
| a field that the release added | fixed in part | `WidenedResendsTest` and `faults/upgrade` ([operator-resend-across-upgrade-gets-409](bugs/operator-resend-across-upgrade-gets-409.md)). Three rare kinds of resend are still said to differ. |
| an old backup strands a look-up's letters | fixed | `RestoredSourcesTest` and `faults/upgrade` ([operator-old-backup-strands-lookup-letters](bugs/operator-old-backup-strands-lookup-letters.md)). |
| imported letters are misread | fixed in part | `ImportedLettersTest` ([operator-imported-letters-misread](bugs/operator-imported-letters-misread.md)). An earlier release's export does not say how they are packed. |
| a restore that was given up says "restored" | fixed | `UnfinishedRestoreTest` ([operator-restore-given-up-says-restored](bugs/operator-restore-given-up-says-restored.md)). |
| a restore goes on with other lifetimes | fixed | `UnfinishedRestoreTest` ([operator-restore-rerun-other-lifetimes](bugs/operator-restore-rerun-other-lifetimes.md)). |
| a stage named `held`, `timer` or `output` | fixed | `PrefixNamesTest` ([clients-stage-named-held-strands-letters](bugs/clients-stage-named-held-strands-letters.md)). It did not repeat for `output`. |
| a resent `(read)` letter holds the event clock | as designed | A resend is one more stream, so the clock waits for it as long as for any silent one, and then goes on (`ResentEventClockTest`). |
| a closure covers the resend's stream | fixed | `ResendAfterClosureTest` ([files-closure-ends-resends](bugs/files-closure-ends-resends.md)). |
| a joined header with an unknown column | fixed | `EventFileTest` ([files-joined-header-skipped](bugs/files-joined-header-skipped.md)). |
| `import` revives expired rows | fixed | `RestartLifetimesTest` ([files-import-revives-expired-rows](bugs/files-import-revives-expired-rows.md)). |
| a true resend behind another caller's uncompared post | fixed | `PostsOfTwoCallersTest` ([history-true-resend-gets-409](bugs/history-true-resend-gets-409.md)). |
| a fault reports expiries from before a watch | fixed in part | `SweptRowsTest` ([operator-restart-reports-old-expiries](bugs/operator-restart-reports-old-expiries.md)). A watch that an earlier release added has no date. |
| `erase` saves expired rows after a restart | fixed | `SweptRowsTest` ([operator-erase-keeps-reloaded-expired-rows](bugs/operator-erase-keeps-reloaded-expired-rows.md)). |
| `erase` saves expired rows after a long failover | fixed | `SweptRowsTest` ([operator-erase-restart-saves-expired](bugs/operator-erase-restart-saves-expired.md)). |
| `erase` saves rows that expired before a watch | fixed | `SweptRowsTest` ([operator-erase-watched-keeps-old-rows](bugs/operator-erase-watched-keeps-old-rows.md)). |
| expired rows keep a restart waiting for room | fixed | `LoadsOfGoneRowsTest` ([core-expired-rows-block-restart](bugs/core-expired-rows-block-restart.md)). A partition's peak [counts against memory](permanent-stops.md#a-partitions-peak). |
| a deploy during a backup changes its expired rows | fixed | `DeployDuringBackupTest` ([backup-deploy-changes-expired-rows](bugs/backup-deploy-changes-expired-rows.md)). |
| an update of a later job's table gets no lifetime | did not repeat | By reading: an update is checked against the current catalog, and is stamped with no epoch before that job's first, so no earlier job runs it. |
| seed 95373 never levels its disks | fixed | [The check was wrong](bugs/simulator-ticking-clock-never-settles.md). |
| a node is added after the seeds have gone | fixed | `FailoverTest`, `NewLeaderTest` ([control-seat-change-never-ends](bugs/control-seat-change-never-ends.md)). |
| a stop after an output's time was shortened | fixed | `OutputFloorsTest` ([clients-stop-drops-records-of-longer-time](bugs/clients-stop-drops-records-of-longer-time.md)). |
| a cut-off broker that is not yet fenced | fixed | `BrokerSurveyTest` ([clients-kafka-cut-broker-hides-new-leader](bugs/clients-kafka-cut-broker-hides-new-leader.md)). |
| the only named broker dies | fixed | `BrokerSurveyTest` ([clients-kafka-lost-bootstrap-broker-stalls](bugs/clients-kafka-lost-bootstrap-broker-stalls.md)). |
| a deposed controller renews leases | fixed | Seed 25764, and `DeposedControllerTest` ([deposed-controller-trusts-old-heartbeats](bugs/deposed-controller-trusts-old-heartbeats.md)). |
| seed 33779 never recovers a partition | fixed | `LostDrainedNodeTest` ([simulator-partition-never-recovers](bugs/simulator-partition-never-recovers.md)). |
| a topic's policy changes under a stopped source | open | It waits for a start, and loses nothing ([kafka-policy-change-stops-source](bugs/kafka-policy-change-stops-source.md)). LogCheckTest.expectedToFailATopicThatWasOnceCompactedIsReadOn. |
| a backup's clock is later than its epoch | fixed | `DeployDuringBackupTest` ([backup-clock-later-than-its-epoch](bugs/backup-clock-later-than-its-epoch.md)). It can still be later if the controller changes in that moment. |
| a rollback resets the dates of timers and watches | open | `RollbackDatesTest` ([rollback-resets-dates](bugs/rollback-resets-dates.md)). |
| a restore under the same job dates timers 0 | fixed | `RestoredCatalogTest` ([restore-same-job-undates-timers](bugs/restore-same-job-undates-timers.md)). |

These were seen once or read in the code, and have not been tried:

- Under a job that is not deterministic, a partition that is moving may get [no checkpoint for a minute](bugs/outside-late-replay-not-accepted.md).
- During a drain, seven unmarked reads lacked a new producer's first batch, up to 19 ms past the bound.
- With the named Kafka broker frozen, readers stalled for up to 28 s, and a sink for about a minute. Reads were marked stale.
- A change of `isolation.level` by a deploy may stop a sound topic.
- `restore` can say that rows have expired although paused timers keep them.
