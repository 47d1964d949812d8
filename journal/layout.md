# Packages and names that show the design

## The problem

At 0.6.0, seven packages had 38 to 74 classes, and ten of 68 packages said what they were for. `core` had import cycles between its root and `member`, `controller` and `history`, and between `message` and `port`.
`node` took accounts and sockets from `gateway`, and `cli` held the commands, the ingest and backup libraries, the benchmark's scenarios and all system tests.
Many words were private (trio, heir, seat, groom), "piece" had two meanings and "round" four, and "watermark" meant the opposite of what it means in other stream processors.

## How it was done

One script made the whole change, in one commit, while no other branch was open. It was rehearsed again and again on the newest code, since bug fixes went on meanwhile.

| step | how |
| --- | --- |
| Find each name | javac attributed all sources in one compilation, and listed each declaration, reference, override and Javadoc link with its position. |
| Place each class | By a list. A class that the list lacked went where it made no cycle and had the most neighbours. |
| Widen | A declaration became public only if a use of it, in the product, a test or a mutant, ended up in another package. |
| Rename | Types by a table, and members and variables by their words. A rename was left out where the new name was already in scope. |
| Check | javac attributed the result. Every reference had to lead to the same declaration as before, and every override to override the same method. |
| Mutants | Each was applied to the old tree, attributed, moved, formatted, and compared again. |
| Compiler rules | Each rule in `bin/node.options` became the shortest patterns that name the same classes. |
| Sentences | Phrases were replaced before single words, within the files where the word had that meaning. The changed sentences were then proofread, and about fifty rewritten. |

The check after the move matters most. A renamed local variable can hide a field of its new name, and the code still compiles.

## Wrong guesses, and what was left

- **We expected knots.** Each large package looked like one cycle of classes. In fact `core.controller` had no cycle among its 60 classes, and the largest knots had 23 classes (`engine.job`) and 22 (`engine.run`).
  The second fell apart once three constructors took the plan and the store in place of the whole `CompiledProgram`. The first is still `engine.plan`.
- **`wire` was to become `protocol`.** Its artifact id is released, and the Java client's public calls take or return more than half of its classes, so those must stay in `io.tidetable.wire`. The module would have had three names.
  "The protocol" also means `core` throughout the manual. So `wire` keeps its name, and has three new packages below it.
- **A shuffle's "round" was to become "stage".** A stage is what a job declares, and one round runs several stages. So "round" keeps that one meaning, and the other three became commit group, check period and poll cycle.
- **There is no `core.checkpoint`.** Loading reads the checkpoint writer's format, and the standbys' budget asks for the checkpoints' pace, so checkpoints stay in `core.replica`.
- **The client has one cycle.** `Tidetable.connect` opens the classes in `client.internal`, which take and return the public types. Only a service loader would end that, and it would hide the call from readers. `LayeringTest` names this exception.
- **`api` and `client` have more than 25 classes,** and so does `wire`, since those are released names.
- **javac takes a record component's annotations out of the tree,** so the first run lost the imports of `@Since`.
- **A test helper that builds records by reflection** has no reference to them, so the script could not see that they must be public. Only running the tests showed it.

The price is about 1,400 declarations that were private to a package and are now public.

## A second pass

The features of 0.7.0 grew some packages and files again.

| what had grown | what was done |
| --- | --- |
| `core.wal`, 33 classes | The owner's 24 stay. The copies are in `wal.copy`, and the journal's records in `wal.format`. |
| `wire`, 39 | Five types of batches went to `wire.batch`, and `Problem` to `wire.view`. Of the rest, 17 are released names. Most others both use one of those and are used by one, so a package of theirs would make a cycle. |
| `client`, 48 | Nothing. All but two helpers are public, and most are released names. |
| `Request`, 588 lines | The admin requests are in `AdminRequest`. The rest is one list of records. |
| `ClusterState`, 483 | `Nodes` answers the questions that need only the members. |
| `Partition`, 526 | Nothing. Its point reads could stand apart, but they share the object so that a read has one cache miss fewer. |

A search for six repeated lines found 764 pairs, of which 743 shared only their shape, as constructors and lists of options do. Of those that were the same to the letter, a caller in the simulator's tests and a session's copying of itself were merged.
The others are declarations, accessors, and the set-up of tests.

## Old names

The other pages of this journal keep the words of their time. The [glossary](../docs/glossary.md) has today's.

| was | is |
| --- | --- |
| trio, heir, whole (of a copy) | replica set, follower, in sync |
| pass over, sideline; replace; expel | fence; re-replicate; remove |
| stand-in, absentee, successor | temporary replica, fenced replica, transfer target |
| seat, regroup, control generation | voter, quorum recovery, quorum id |
| piece (stored) | history chunk |
| event time (the clock) | watermark |
| watermark (a producer's), horizon | progress report, closed timestamp |
| vouch | hold a read lease |
| generation; the journal's generation | routing version; file sequence |
| lane, hail | traffic class, discovery message |

| class | is now |
| --- | --- |
| `cli.data.Lane` | `tools.input.StreamWriter` |
| `client.internal.MarkReporter` | `client.internal.produce.CommitRangeReporter` |
| `client.internal.RetryRation` | `client.internal.net.RetryBudget` |
| `client.internal.WatermarkSender` | `client.internal.produce.ProgressReporter` |
| `control.SeatDriver` | `consensus.VoterDriver` |
| `control.raft.SnapshotSeats` | `consensus.raft.SnapshotVoters` |
| `control.raft.Voter` | `consensus.raft.VoterServer` |
| `control.seats.Regroup` | `consensus.voters.QuorumRecovery` |
| `control.seats.Reseating` | `consensus.voters.VoterReplacement` |
| `control.seats.Roster` | `consensus.voters.VoterSet` |
| `control.seats.Seat` | `consensus.voters.Voter` |
| `control.seats.SeatHost` | `consensus.voters.VoterHost` |
| `control.seats.SeatKeeper` | `consensus.voters.VoterManager` |
| `core.controller.AdminDesk` | `core.controller.admin.AdminService` |
| `core.controller.Allowances` | `core.controller.input.ShuffleBudgets` |
| `core.controller.Barrier` | `core.controller.epoch.EpochCoordinator` |
| `core.controller.Detector` | `core.controller.health.FailureDetector` |
| `core.controller.HeirMoves` | `core.controller.placement.FollowerMoves` |
| `core.controller.InputAllowance` | `core.controller.input.InputBudget` |
| `core.controller.Probation` | `core.controller.membership.Backoff` |
| `core.controller.Quota` | `core.controller.input.WorkBudget` |
| `core.controller.Rooms` | `core.controller.placement.RowBudgets` |
| `core.controller.Roster` | `core.controller.health.HeartbeatTracker` |
| `core.controller.Sidelines` | `core.controller.membership.Fencing` |
| `core.controller.Sign` | `core.controller.health.HealthSignal` |
| `core.controller.SourceClocks` | `core.controller.time.SourceWatermarks` |
| `core.controller.StatusBoard` | `core.controller.admin.StatusReporter` |
| `core.epoch.Intake` | `core.ingest.IngestService` |
| `core.epoch.PieceRoom` | `core.ingest.PieceBudget` |
| `core.epoch.RoutingRoom` | `core.ingest.RoutingBudget` |
| `core.epoch.Runner` | `core.epoch.EpochExecutor` |
| `core.epoch.Watermarks` | `core.ingest.ProgressReports` |
| `core.history.AbsenteeCopies` | `core.history.FencedReplicaCopies` |
| `core.history.Folds` | `core.replica.StandbyApplier` |
| `core.history.Keeper` | `core.history.HistoryReplicator` |
| `core.history.LoadRoom` | `core.replica.LoadBudget` |
| `core.history.RequestLedger` | `core.idempotency.IdempotencyTable` |
| `core.history.StandbyRoom` | `core.replica.StandbyBudget` |
| `core.log.ChangeRoom` | `core.wal.ChangeBudget` |
| `core.log.RoundPace` | `core.wal.CommitGroupPace` |
| `core.log.Stamped` | `core.wal.EpochUpdates` |
| `core.message.RowRoom` | `core.message.RowBudget` |
| `core.message.Shares` | `core.message.StreamQuotas` |
| `core.message.ToKeeper` | `core.message.ToReplicator` |
| `core.message.ToLoans` | `core.message.ToHotRowCache` |
| `core.message.ToRunner` | `core.message.ToExecutor` |
| `core.port.Allowance` | `core.spi.engine.ShuffleBudget` |
| `core.port.ClusterMark` | `core.spi.storage.ClusterIdStore` |
| `core.port.Lane` | `core.spi.cluster.TrafficClass` |
| `core.port.Piece` | `core.spi.storage.HistoryChunk` |
| `core.port.PieceId` | `core.spi.storage.ChunkId` |
| `core.port.PieceStore` | `core.spi.storage.ChunkStore` |
| `core.port.SourceClock` | `core.spi.engine.WatermarkPosition` |
| `core.serve.FrontDoor` | `core.serve.RequestRouter` |
| `core.serve.Loans` | `core.read.HotRowCache` |
| `core.state.StandIn` | `core.metadata.TemporaryReplica` |
| `core.state.StandIns` | `core.metadata.TemporaryReplicas` |
| `core.state.Trio` | `core.metadata.ReplicaSet` |
| `engine.job.ClockStreams` | `engine.plan.WatermarkStreams` |
| `engine.job.EventClock` | `engine.plan.SourceWatermark` |
| `engine.job.HeldPages` | `engine.buffer.EventTimeBufferPages` |
| `engine.job.HeldQueue` | `engine.buffer.EventTimeBufferQueue` |
| `engine.job.HeldRecords` | `engine.plan.EventTimeBuffer` |
| `engine.run.EventTimes` | `engine.task.Watermarks` |
| `engine.run.Folder` | `engine.exec.FoldExecutor` |
| `engine.run.IdleLanes` | `engine.exec.IdleScratch` |
| `engine.run.Lane` | `engine.exec.WorkerScratch` |
| `engine.run.Ration` | `engine.task.DueWorkBudget` |
| `engine.run.Timekeeper` | `engine.time.TimerService` |
| `gateway.serve.Rounds` | `gateway.pipeline.PollCycles` |
| `kafka.Fingerprint` | `kafka.source.RecordFingerprint` |
| `kafka.Share` | `kafka.source.Assignment` |
| `node.Doorway` | `node.Acceptor` |
| `node.link.HailLine` | `node.link.DiscoveryLine` |
| `simulator.world.Seats` | `simulator.world.Voters` |
| `storage.LoggedPieces` | `storage.LoggedChunks` |
| `storage.Mark` | `storage.folder.ClusterIdFile` |
| `storage.PieceIndex` | `storage.segment.ChunkIndex` |
| `storage.PieceLog` | `storage.segment.ChunkLog` |
