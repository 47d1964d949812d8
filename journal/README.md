# The journal

Each page records one decision or check: the problem, the options with their numbers, and what failed. A page is true of the build that it names, and [the manual](../README.md#manual) describes the present one. Each fixed bug has a short file in [bugs](bugs).

## The design

- [The main job and its target](main-job-and-target.md). The number that counts is the highest load for each core that holds all service levels.
- [What the research on lineage and epoch-versioned state led to](lineage-and-epochs.md). Lineage holds each epoch's input and updates, and history is a chain of immutable pieces.
- [Lineage cut at the shuffle, or recovery from the source](lineage-or-source.md). Lineage is cut at the shuffle, since recovery from the source is five times slower.
- [The control log: Ratis, with seats that are never resumed](control-log.md). Ratis keeps the control log, and a voter's seat is never resumed.
- [Founding is a command, and no state of a node](explicit-founding.md). Only a command founds a cluster.
- [Every committed epoch is whole](whole-epochs.md). Every committed epoch is whole, and work that outgrows memory waits in a file.
- [Order through a shuffle](order-through-a-shuffle.md). Later stages get records in the order of their events.
- [The beat](the-beat.md). The next tick comes after half an interval, or at the commit.
- [Overlapping epochs](overlapping-epochs.md). Two designs, and why neither is in the product.
- [Sizing epochs, and letting live work go first](sizing-epochs.md). Each stream has a share of an epoch, and live input goes first.
- [Committing twice an interval, and the time after the tick](committing-twice.md). What two commits an interval cost. The beat has replaced the setting.
- [Slack through pauses](slack.md). A quick beat after faults, which the beat has replaced.
- [Running the first round in steps](steps.md). The first round does not run in steps, since that adds work.
- [Links between nodes](peer-links.md). Each lane between nodes is delivered once and in order, across broken connections.
- [Several jobs, each in processes of its own](jobs-in-processes.md). A named job is a whole cluster, with a process on each node.
- [One process for development](dev-server.md). `dev` is the real node, with one copy and a control log in one file.
- [Packages and names that show the design](layout.md). Packages and names that show the design.
- [Kinds of names](kinds-of-names.md). A built-in name is parsed once, into a sealed kind.

## Reads, updates and freshness

- [Knowing that a read is fresh without trusting clocks](freshness-and-leases.md). A node proves freshness by its own monotonic clock.
- [Watermarks: facts in the stale mark](watermarks.md). The stale mark goes by what producers report.
- [The stale mark under faults and overload](stale-under-faults.md). Two kinds of unmarked old read, and their fixes.
- [Own updates against whole epochs](own-updates.md). Only reads of an updated key wait for its epoch.
- [Revealing an epoch at one moment](revealing-epochs.md). All nodes reveal an epoch at one moment.
- [A witness for reads without a token](witnesses.md). A neighbour vouches for reads without a token, so nothing waits for a dead node's lease.
- [Pools across nodes, and whose key a key is](pools-and-keys.md). A pool's connections to several nodes keep a session's promises.
- [HTTP and the Redis protocol: order, sessions and cost](gateway.md). HTTP and Redis are thin layers on the Java client.
- [Redis clients in cluster mode](redis-cluster-mode.md). A client in cluster mode is told of one master with all slots.
- [Conditional updates](conditional-updates.md). A condition is decided when its epoch applies the update.
- [Updates of one row, side by side](updates-in-turn.md). One row's updates are pipelined as a numbered chain.
- [A sum past 64 bits](integer-overflow.md). A sum past 64 bits fails, and neither wraps nor stops.
- [Retries: refuse where the cluster cannot know](retries.md). The cluster refuses a write where it cannot know whether it is a repeat.
- [The life of an idempotency key](life-of-a-key.md). An idempotency key lasts for `key-lifetime`, and later retries are refused while there is room.
- [A store for idempotency keys](a-store-for-keys.md). One index off the heap, counted against the memory limit, and marks of erased rows that stay.
- [Idempotency keys whose row is unknown](keys-of-unknown-rows.md). An erasure reaches idempotency keys that a restore copied.
- [Telling a resend from other events, with bounded state](resends-and-streams.md). Resends are told from other events, with bounded state.
- [Overlaps that cannot be compared](uncompared-overlaps.md). What a sender is told when its resend cannot be compared.
- [Listing rows](listing.md). Rows are listed by a cursor that any node can continue.
- [Queries at the owners](queries.md). Owners answer queries, and hints make a ranking fast.
- [Watching rows](watching-rows.md). A watch is a loop of reads in the client.
- [One gate for all reads](callers-without-a-token.md). Rights, epochs and stale marks are applied in one place, and HTTP callers without a token are served as a Redis pool is.
- [When a table is whole](when-a-table-is-whole.md). One graph gives all stale marks.

## Failures and sick machines

- [Standbys](standbys.md). The first heir keeps a standby copy.
- [Cold heirs, or one that replays all the time](cold-heirs.md). An earlier choice against standbys, for their memory.
- [How widely a node's heirs are spread](heir-spread.md). A node's heirs are spread over 12 others.
- [Where a failover's time goes](failover.md). The waits of a failover that safety does not need.
- [Failing over in one step](failover-in-one-step.md). A failover in one step, which missed its target for reads.
- [Where a failover waits](where-a-failover-waits.md). A new term takes updates before it has loaded its tail.
- [Committing before a lost node's read lease ends](commit-before-the-lease-ends.md). Epochs commit while a lost node's read lease still runs.
- [Waiting for a lost node's senders by name](senders-by-name.md). The controller awaits a lost node's senders by name.
- [Senders that leave a fenced node at once](lookouts.md). Senders leave a fenced node at once.
- [What a failover's record costs](cost-of-a-record.md). A rehearsal warms the code that plans a failover.
- [What a controller's death costs](a-controllers-death.md). What it costs. No regression was found.
- [What a change of owners costs](a-change-of-owners.md). Routed input survives it, but undoing the epoch and sizing the next ones mattered more.
- [What a death costs under load](death-under-load.md). What it costs at 1.5x. Every target was missed.
- [Nodes that come back, and suspecting sooner](coming-back.md). Repair waited for a node that might return, which was partly undone.
- [How long a node may be silent](silence-limit.md). An early rule for silence, since replaced.
- [Nodes that are slow, and disks that are slow or full](sidelining.md). Early rules for slow nodes and disks, since replaced.
- [One detector, and passing a node over](one-detector.md). One detector replaced five.
- [Judging a machine by the harm that it does](judging-by-harm.md). A machine is judged by how long it makes others wait.
- [A fence after 200 ms](quick-fence.md). A fence after 200 ms, and what it costs.
- [Sick machines in the simulator](sick-machines-simulated.md). Lossy, slow and starved machines in the simulator.
- [Recovering from a restart of all, on slow machines](restart-of-all.md). Recovering on slow machines.
- [Ways in which the cluster stopped for good](permanent-stops.md). Ways in which 0.6.0 stopped for good, and their fixes.
- [Who decides that a machine is needed](who-needs-a-machine.md). One function of all jobs' statuses serves drains, retirements, health and handovers.
- [A lead that lapses](a-lead-that-lapses.md). A controller that hangs or hears nobody loses its role.
- [One fault, one fence](one-fault-one-fence.md). No slow node is fenced in the aftermath of another's failover.
- [Telling a sick machine from a job that hangs](stuck-workers.md). One node with a stuck worker is fenced, and no more.

## Storage and memory

- [Storage: shared logs, recycled files, direct I/O](storage-layout.md). Shared logs, recycled files and direct I/O.
- [The table's layout, and what the batch path costs](table-layout.md). The table's index, rows and versions.
- [Changing rows in place](rows-in-place.md). A row changes in place, and its old version goes to a log.
- [Patches for wide rows](patches-for-wide-rows.md). A wide row's old version is a patch of its changed lines.
- [Deltas of wide rows](deltas-of-wide-rows.md). A checkpoint saves only a wide row's changed pieces.
- [Checkpoint files](checkpoint-files.md). Less disk for each stored byte.
- [Repair by copying](repair-by-copying.md). The owner sends a newcomer only the chunks that it lacks.
- [Serving before verifying](serving-before-verifying.md). A restarted node serves at once, and its disk counts once it is verified.
- [A scrub that repairs in place](scrub.md). Files are verified in the background, and repaired in place.
- [Cold rows](cold-rows.md). Rows that do not fit go to disk.
- [What the memory limit covers](memory-limit.md). The limit covers more than rows.
- [Freeing a table's rows](freeing-rows.md). A command deletes rows, even at the memory limit.
- [A budget for lineage](a-budget-for-lineage.md). Input waits for checkpoints or disk space, and full disks recover.

## Speed of the job

- [The roofline for eight cores](roofline.md). What eight cores can do, and what each step must cost.
- [Where the time goes on eight cores](where-the-time-goes-on-eight-cores.md). At twice the load, nodes mostly wait for a core.
- [Where the time goes before the speed work of 0.10.0](where-the-time-goes-before-overlap.md). Twice the load on a quicker machine, and what we chose by it.
- [Where the time goes](speed.md). Where the first whole system spent its time.
- [Twice Tidewater on eight cores](twice-tidewater.md). The first attempts at twice the load.
- [What limits the load on eight cores](what-limits-the-load.md). No regression was found, and the warm-up is a cause of its own.
- [Records off the heap, and memory without checks](record-layout.md). Records lie off the heap, and loops over fields are unrolled.
- [The cost of an event](cost-of-an-event.md). An event costs about three times a bare kernel of the job.
- [The fixed cost of an epoch](cost-of-an-epoch.md). It is spread over twenty steps, so groups of partitions were not built.
- [What is left in the engine](engine-plateau.md). A further pass gained only 3%.
- [Prefetching, and what is left of an event's cost](prefetching.md). Plain loads warm the cache. Prefetch instructions were faster, and are not used.
- [Standbys that fold in place](standbys-in-place.md). A standby that is short of time keeps no old versions.
- [Models for routed records](models-for-routed-records.md). A routed record is sent as its differences from a model.
- [Lineage in columns](lineage-in-columns.md). Lineage is packed in columns of 64 records.
- [Lineage by group](lineage-by-group.md). Chunks travel in one batch for each group of partitions.
- [Keeping the disk off the epoch's path](early-lineage.md). The first round's input is saved while the epoch runs.
- [Stranded workers](stranded-workers.md). Why cores idled while epochs were late.
- [Threads, priorities and the collector](threads-and-priority.md). Batch work yields to requests.
- [Placing threads](placed-threads.md). Threads are placed on cores.
- [The heap on huge pages](heap-pages.md). The heap lies on huge pages.
- [Cold nodes](cold-nodes.md). What a node costs before its code is compiled.
- [A rehearsal for idle nodes](rehearsal.md). An idle node runs a stand-in job, so that its code is compiled before the load comes.
- [Work beside the main job](background-work.md). Exports, ingests and queries beside the main job.

## Speed of requests

- [Rounds, and who waits for whom](update-rounds.md). Updates are logged in commit groups.
- [One append a round](one-append-a-round.md). An owner sends each peer one append for a group.
- [The update path, and the protocol thread's wake-ups](update-path.md). Pending updates lie in arrays.
- [Flat updates](flat-updates.md). An update stays the bytes that arrived.
- [What a commit group costs, and how long it should be](commit-groups.md). A group takes 8 ms while the node is short of time.
- [Waiting only when waiting pays](gathering.md). Requests wait for company only on a busy node.
- [Reads without objects](read-path.md). Reads make no objects.
- [Stock clients' reads, by the batch](lists-of-reads.md). Stock clients' reads go to each owner as one list.
- [Rounds that begin together](rounds-together.md). Where a Redis read waited once epochs were revealed at one moment.
- [What a request costs, and what is left to cut](cheap-requests.md). Requests cost a tenth less, and long pipelines take turns.
- [Stretched commit groups](stretched-commit-groups.md). Where appends are slow, an update takes fewer packets.
- [Reads and updates on full cores](requests-on-full-cores.md). The kernel is at its floor, and io_uring gains nothing. Reads are held for 6 ms.
- [A machine with slow wake-ups](slow-wake-ups.md). A machine on which the same build cost half as much again.
- [The slowest updates](slow-updates.md). What the slowest updates wait for.
- [The slowest hundredth at 1.5x to 2x](slowest-hundredth.md). The same near twice the load.
- [Checkpoints that give way](checkpoints-that-give-way.md). Checkpoints slow down while the disk is slow or epochs are long.
- [Stalls of unplaced threads](stalls-of-unplaced-threads.md). Stalls of Redis and HTTP reads.

## Many machines

- [300 and 1,000 machines](scale.md). What gives way at 300 and 1,000 simulated machines.
- [Small blocks over a grid](grid.md). Small blocks travel over a grid of relays.
- [The controller's packets between a tick and a commit](relayed-orders.md). Fewer packets at the controller.
- [Deputies](deputies.md). Deputies carry a large cluster's controller's messages.
- [Idle streams and a controller's death](idle-streams.md). A takeover no longer waits for them.
- [The fleet run](fleet.md). The first runs on 100 virtual machines, and what they changed.
- [The first design on a fleet](fleet-first-design.md). Their figures.
- [The fleet's figures before 0.7.0](fleet-of-0.5.md). Eighty-two servers at 0.3x.
- [All of Tidewater on a hundred small machines](fleet-of-0.7.md). All of 1x on two-core servers.
- [Where the time goes on the biggest night](where-the-time-goes.md). Each phase of an epoch on a fleet, beside its limit.
- [Sharing out work by measured speed](work-by-speed.md). Owners get partitions by their measured speed.
- [Two releases on one fleet](two-releases-on-a-fleet.md). No release keeps 1x fresh on 68 small servers, and three checked runs at 20 million events a second.
- [Overlapping epochs on a fleet](overlap-on-a-fleet.md). Overlap showed no gain, and 0.10.0 beside 0.9.0 on 68 and 30 servers.

## Jobs

- [Timers and event time](timers.md). A firing is a record that the owner makes up, and logs as lineage.
- [Batch time and wrong clocks](batch-time.md). Batch time follows the calendars only slowly.
- [Event time refuses what it cannot fold in turn](late-batches.md). Event time refuses a batch that it cannot fold in turn.
- [Streams that run ahead of event time](streams-that-run-ahead.md). A stream that is far ahead is paused when room is short.
- [What event time and timers cost](cost-of-event-time.md). What event time and timers cost.
- [Windows as a table's fields](windows.md). A window is a table's fields, kept as mergeable panes.
- [Joins of two flows](joins.md). A join is three stages in event time on one table.
- [A history of chosen fields](row-history.md). The owner notes each change of chosen fields, with its cause and account.
- [Starting from the existing rows, indexes, and ranking within groups](existing-rows.md). Each partition walks its rows once, beside live changes.
- [Lists and distinct counts](building-blocks.md). Capped lists and distinct counts are kinds of field.
- [Outputs and a table's changes](outputs.md). An output is a table of chunks, behind an ordinary stage.
- [Feeds](feeds.md). A feed is an ordinary stream from another job's output.
- [Who closes a follower's gate](who-closes-a-followers-gate.md). A follower's outputs wait while its copy is old.
- [Deploys and imports that lost data in silence](deploys-and-imports.md). A command must name what it would lose.
- [Declared field names](declared-field-names.md). A job declares its fields' former names.
- [Parameters carry over](parameters-carry-over.md). The controller merges a deploy's parameters with the running ones.
- [A follower waits for its copies](a-follower-waits-for-its-copies.md). A copy lags unless its feed vouches for it.
- [Windows that run late](windows-that-run-late.md). A backfill shows each step, and late events become dead letters.

## Kafka and files

- [Kafka is just another producer](kafka-source.md). Kafka is just another producer.
- [Kafka records as companies write them](kafka-records.md). Frames, envelopes, keys and headers.
- [Avro and Protobuf through a schema registry](avro-and-protobuf.md). The source decodes both, through a schema registry.
- [A topic's history as bulk input, and the view of a job](kafka-backfill.md). A topic's history is bulk input.
- [Kafka's leader epoch lives in the stream's offset](kafka-leader-epochs.md). The leader epoch lives in the stream's offset.
- [Asking each Kafka broker, with public calls only](kafka-broker-survey.md). Each broker is asked, with public calls only.
- [Kafka: one position record, public calls only, and outputs that wait for their sink](kafka-positions-and-sinks.md). One record has a partition's position, and outputs wait for their sink.
- [A Kafka record's timestamp is its present, and what no watermark can know](kafka-timestamps-and-lateness.md). A record's timestamp is its present.
- [What an event from Kafka costs](kafka-reading-cost.md). What an event from Kafka costs.
- [A sink waits at a record that Kafka refuses](a-sink-waits-at-a-refused-record.md). It no longer makes a dead letter and goes on.
- [A killed broker can give a transaction the wrong outcome](killed-broker-misjudges-transactions.md). A fault of the broker, and not of the source.
- [Reading ordinary input](reading-ordinary-input.md). One function reads text, for every format and port.
- [Reading and writing JSON](json-paths.md). Plain JSON is read by a cursor, and written straight from packed bytes.
- [A file's stream remembers the file](files-remember-their-bytes.md). Each batch commits the state of its file.
- [Offsets of a file with skipped lines](offsets-of-a-file-with-skipped-lines.md). The committed part is resent and compared first.
- [When two files are the same](when-two-files-are-the-same.md). The definition, and the cases that have no right answer.
- [Export to Parquet](parquet-export.md). The choice of a library.

## Backups, erasure and upgrades

- [Backups by the nodes](backups-by-the-nodes.md). Nodes save and load the pages of a scan.
- [A backup behind a backlog](backup-behind-a-backlog.md). A backup need not wait for a backlog.
- [Restoring the catalog](restoring-the-catalog.md). A restore replaces the new cluster's catalog.
- [What a restore keeps](what-a-restore-keeps.md). Deadlines and idempotency keys survive it.
- [Erasing a key](erasure.md). Delete, write a base of every partition, and remove the older files.
- [Erasures that wait, and the smaller faults of the ports](erasures-that-wait.md). An erasure waits for whatever still holds the key.
- [What an erasure did to others, and what it missed](erasure-bystanders.md). It no longer harms other rows' retries.
- [Formats that can grow](formats.md). A message has a format number, and each new component names its format.
- [Freezing a format](golden-formats.md). A test holds each released format's shapes and bytes.
- [Upgrades without a stop](rolling-upgrades.md). The control log holds the active format.
- [A restart that copies nothing](planned-restarts.md). A declared restart swaps with standbys, and copies nothing.
- [Certificates and secrets that change while nodes run](renewing-secrets.md). Certificates and secrets change while nodes run.
- [Clients from before 0.8.0 are refused](old-clients-are-refused.md). Clients from before 0.8.0 are told to upgrade.
- [The Helm chart](helm-chart.md). What the chart does about failure domains and scaling in.
- [One flag for all fixes that change what a fold writes](revised-rules.md). Finalizing the upgrade starts a job version with the revised rules.

## Earlier figures

- [How a benchmark run is checked](checking-a-benchmark.md). How every answer of a run is checked.
- [The baseline](baseline.md). The first whole version.
- [The peer: Flink and Valkey](peer.md). Flink with Valkey, as we tuned them.
- [Earlier benchmarks](earlier-benchmarks.md). The main job on earlier builds.
- [Earlier runs of the main job](earlier-runs-of-the-main-job.md). Its runs from 0.7.0 on.
- [Failure scenarios on earlier builds](earlier-failure-runs.md). The failure scenarios on earlier builds.
- [What the fixes since the fifth release cost](last-round-costs.md). What the fixes after 0.5.0 cost.
- [What the fixes and the move cost](cost-of-0.7.md). What the fixes of 0.7.0 cost.
- [The final figures of 0.7.0](final-figures-0.7.md). The details of its figures.
- [Figures from before 0.9.0](figures-before-0.9.md). What the manual said of speed until that release.
- [Measuring 0.9.0](measuring-0.9.md). Every run of the release, and why the rehearsal and the early fence stay.
- [Eight cores in 0.10.0](eight-cores-in-0.10.md). Every run against 0.9.0. Reads are fresh at 2x on the standard load, but no load counts as held.
- [What the fixes of 0.8.0 cost](cost-of-0.8.md). What the fixes of 0.8.0 cost.
- [An hour's soak](soak.md). An hour's run, whose last eight minutes missed the service levels.

## Checks and reviews

- [The first checks of 0.10.0](first-checks-of-0.10.md). What testing found in 0.9.0 and in the fixes, and which tests changed.
- [The second checks of 0.10.0](second-checks-of-0.10.md). The speed work under faults, and the fixes beside it.
- [What the fixes of 0.10.0 cost](cost-of-0.10.md). The main job at 1x, in turn with 0.9.0.
- [Open leads](open-leads.md). Suspicions that no test has confirmed.
- [Cases that no program can tell](cases-that-no-program-can-tell.md). Known wrong answers that became definitions, with their proofs.
- [What the simulator found](simulator-findings.md). What the simulator found, and how long that took.
- [Scripts that failed on other seeds](scripts-on-other-seeds.md). Scripted tests that passed by luck.
- [Leads of the engine and the simulator that needed no new fix](leads-of-the-engine.md). Leads that needed no new fix.
- [What the code assumes of its libraries](library-assumptions.md). What the code assumes of its libraries.
- [Tests side by side](tests-side-by-side.md). How the tests came to run in parallel.
- [The timetables on one machine](timetables-on-one-machine.md). The fault timetables in namespaces, and their runs.
- [The last timetables on separate machines](timetables-on-separate-machines.md). Their last runs on seven machines.
- [A new user's trial](new-user-trial.md). A model tried an early build from the manual alone.
- [A trial of the manual of 0.9.0](manual-trial-of-0.9.md). A model wrote and ran a job from the manual alone, which misled it only about backups of named jobs.
- [Review of the design](design-review.md). A review of the design after the first release.
- [Review of what no reviewer had read](review-before-release.md). A review of what no reviewer had read.
- [The independent check](independent-check.md). The outside checker, and its first 577 faults.
- [Causes and fixes of the outside check's findings](independent-check-fixes.md). The causes of what it found.
- [Wrong answers of the first full release, and their tests](wrong-answers.md). The 28 faults of the first full release.
- [What became of the admitted bugs, the leads and the eased tests](admitted-bugs-and-leads.md). What became of the admissions of 0.5.0.
- [Review of tests that were changed after they failed](review-of-changed-tests.md). Whether tests that were changed after a failure still ask as much.
- [An independent check of the fixes in 0.7.0](independent-check-0.7.md). The fixes of 0.7.0.
- [Independent check of 0.7: backups, cold rows and spilled epochs](independent-check-0.7-disk.md). Its backups and cold rows.
- [An independent check of 0.7's features](independent-check-0.7-features.md). Its new features beside old ones.
- [An independent check of 0.7.0: Kafka, files, deploys, event time and formats](independent-check-0.7-inputs.md). Its Kafka, files and event time.
- [An independent check of the quicker paths and failovers](independent-check-0.7-speed.md). Its quicker paths and failovers.
- [An independent check of revealed epochs, whole epochs and cold rows](independent-check-0.7-whole-epochs.md). Its revealed and whole epochs.
- [The final check of the promises of 0.7.0](final-check-of-promises.md). Its promises under faults.
- [The final check of the upgrade, the old bugs, and new features beside old ones](final-check-of-meetings.md). Its upgrade and old bugs.
- [The fault tests and the promises of 0.7.0, against 0.6.0](final-review.md). Its fault tests, against those of 0.6.0.
- [The final seeds, mutants and full runs of 0.7.0](final-seeds-and-runs.md). Its 50,000 seeds and mutants.
- [What became of the caveats and leads of 0.7.0](outcomes-of-admitted-bugs.md). What became of its caveats.
- [Caveats about files, backups and upgrades](promises-about-files-and-backups.md). Caveats, against the promises that a reader might expect.
- [Review of the tests that changed for 0.8.0](review-of-changed-tests-0.8.md). The tests that changed for 0.8.0.
- [The first checks of 0.9.0](first-checks-of-0.9.md). The fixes of known losses.
- [The second checks of 0.9.0](second-checks-of-0.9.md). The beat, witnesses, windows and watches.
- [The third checks of 0.9.0](third-checks-of-0.9.md). Deputies, the early fence and restarts, under faults.
- [Four tests that had been eased since 0.8.0](eased-tests-of-0.9.md). What each demands now, and why.
- [The third checks of 0.9.0: joins, histories, indexes and derived tables](third-checks-of-0.9-features.md). Joins, histories, indexes and derived tables.
- [The release checks of 0.9.0](release-checks-of-0.9.md). Timetables, seeds, mutants and old bugs' scripts. New seeds found four bugs that CI's had missed.
- [The final check of 0.9.0](final-check-of-0.9.md). Upgrades, pauses, rehearsals and the new features, against a model.
