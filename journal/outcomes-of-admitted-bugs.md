# What became of the caveats and leads of 0.7.0

A model collected every caveat, unexplained failure and untried lead from the manual and the journal of 0.7.0. This page gives each one's outcome.
"Open" means that the README's known issues have it, with its test. "Lead" means that it is among the [open leads](open-leads.md). "Read" means that nothing was run.

## Admitted bugs

| | item | outcome | evidence |
| --- | --- | --- | --- |
| A1 | `ingest` applies a part or a join twice | Fixed for joins and large parts. Small parts are open. | [appended files](bugs/files-appended-file-applied-twice.md), [parts](bugs/files-part-of-file-applied-twice.md) |
| A2 | A late retry is applied again | Fixed for keys from fast clocks. Keys without a time are open, since memory is bounded. | `KeysFromFastClocksTest`, `LateRetriesTest` |
| A3 | A rollback drops writers | Fixed. | [page](bugs/jobs-rollback-drops-writers.md) |
| A4 | A backup reuses a damaged file | Fixed. | `BackupSeriesTest` |
| A5 | Timers and updates see a partly loaded copy | Fixed. | `FeedGateTest` |
| A6 | A wrong date makes others late | Fixed for single wrong dates. A stream that stays wrong is open. | `WrongZoneTest` |
| A7 | A Kafka source skips records unseen | Fixed. Brokers before 3.1 are a lead. | `TopicWatchTest`, `KafkaSourceTest` |
| A8 | An erasure lets another table's retry apply twice | Fixed. Keys of 0.7.0 are open, since they name no table. | [page](bugs/operator-erase-doubles-other-tables-retry.md) |
| A9 | A sink loses or repeats records | Fixed. Two restores that start together are a lead. | `SinkPumpTest`, `RestoredSinkTest` |
| A10 | A delete without a key is applied again | Open. A retry has the same bytes as a second delete, and demanding a key would stop programs that follow the manual. | `HttpCallsTest` |
| A11 | A misnamed Kafka field is 0 while healthy | `status` is now unhealthy. The default is still applied, which is open. | `FieldWatchTest` |
| A12 | A backfill hides lag | Fixed. | `fresh books` held in timetables A and C |
| A13 | Input that the stale mark leaves out | Open. | [where the events waited](bugs/reads-lack-events-that-no-node-knows.md) |
| A14 | Memory stays full with no rows | Fixed. | [page](bugs/engine-aborted-epoch-leaves-memory-full.md) |
| A15 | Code of `main` ends nodes | Fixed for the heap and for exits. Native crashes are open. | `GreedyJobTest` |
| A16 | A version that no longer loads blocks recovery | Fixed: a mended jar replays its work. | [page](bugs/engine-lineage-needs-unloadable-version.md) |
| A17 | Saved updates or timers that do not fit | Fixed, in the simulator. Letters that do not fit are a lead. | [page](bugs/engine-saved-updates-stop-commits.md) |
| A18 | Stops until an operator acts | Fixed for founding, for a node that lacks a jar, and for `erase`. A drain still needs every job, and a restart of all needs every machine (read). | `DeathAtFoundingTest`, `UnloadableJobTest`, `ClientsAcrossJobsTest` |
| A19 | Nodes fail faster than recovery | Open. An epoch needs every partition. | `RepeatedFaultsTest` |
| A20 | A large batch holds up other input | Open. Epochs do not overlap. | `LimitsOfLargeWorkTest` |
| A21 | Gaps in rights | Fixed for streams and capped lists. `erase` says what it has not searched. Jobs still share one user. | `StreamOwnersTest`, `FieldChecksTest` |
| A22 | A third loss can be silent | Open, and beyond the promise. | `JournalTest` |
| A23 | Timers are late after a reboot of all | Open. Late is the safe side. | `BatchClockTest` |
| A24 | A setting halves keys' lifetime | Fixed, also for a raised `key-lifetime`. | `KeysAcrossSettingsTest` |
| A25 | Leftovers of 0.5.0 and 0.6.0 | Event timers are fixed. The two of 0.5.0 are open. | [page](bugs/operator-upgrade-loses-event-timers.md) |
| A26 | Planned work makes reads stale | That work now yields while epochs are late. It stays open, since its script has not run since. | `WorkBesideLateEpochsTest` |

## Failures that nobody had explained

| | item | outcome | evidence |
| --- | --- | --- | --- |
| B1 | Seed 20448, an unmarked old read | Traced. 577bb549 had removed its cause. | a script in `LostProducersTest`, which fails with that fix undone |
| B2 | A producer had no commit for 120 s | Two causes are fixed. It is still a lead, since neither was reproduced on real nodes. | [page](bugs/clients-producer-stays-with-busy-node.md) |
| B3 | Streams lagged on a fleet | Lead (read). | |
| B4 | Epochs stalled for 8 s after a repair | Lead. Deleting 3 GB of files delayed syncs by only 12 ms. | |
| B5 | The lead wandered among fenced voters | Real, and fixed. The simulator has its harsher elections again. | [page](bugs/control-lead-wanders-among-fenced-voters.md) |
| B6 | A starved cluster did not come back | It did not happen in one run: five nodes, starved for 60 s on four cores, were healthy 3 s after the load ended. | Busy clients could [keep peers out](bugs/core-busy-clients-keep-peers-out.md), which is fixed. |
| B7 | Timetable D did not end, and grew to 50 GB | That size is within the manual's rule (calculated). A bulk load had no bound, which is fixed. | `DiskUseOfBulkInputTest` |
| B8 | Cold nodes never caught up | Open, as a matter of speed. | |
| B9 | `HGET` lacked its own update | Not seen again, and the cause is unknown. | `ReadsPropertyTest` |
| B10 | Seed 9447, a scrub that did not end | It does not happen. The scrub ended 8 s after the check had given up. | |
| B11 | Memory that crept | Not tried. | |
| B12 | Older ones | Seed 47947 was the overdue base that 280a3ebe fixed. Seed 555 is a lead. The others were not tried. | |

## Leads

| | item | outcome | evidence |
| --- | --- | --- | --- |
| C1 | A Kafka record inflates past the heap | Fixed. | `KafkaSourceTest` |
| C2 | A start during a purge saves expired rows | Real, and fixed. | `PurgeAfterDeployTest` |
| C3 | A quiet standby keeps expired rows | Real, and fixed. | `QuietStandbysTest` |
| C4 | An epoch fetches too many cold rows | Fixed. Outputs, letters and waiting records still never go to disk. | `ColdWorkTest` |
| C5 | A backup marks live rows as expired | Fixed. | `DeployDuringBackupTest` |
| C6 | A new `isolation.level` stops a topic | Did not happen with three real brokers, in either direction. If the last record read was an aborted one, `status` notes that nothing proves the log to be the same. A change during an open transaction was not tried. | |
| C7 | A frozen broker stalls readers | Open, as a delay. In one run with three brokers, of which the named one was frozen, Kafka had new leaders within 16 s. The reader caught up after 31 s, and the sink after 59 s. The counts of records were right. | |
| C8 | `resend` holds all letters in memory | Real, and fixed but for a sink's letters. Backups still fail openly after five lost snapshots (read). | |
| C9 | Repeated deploys fill the heap | Real for thread locals, and fixed. Threads are a lead. | `StaticFieldsTest` |
| C10 | Unchecked loads | No read out of bounds found (read). Events, imports, updates and conditions are held to their declarations first, and keys and rows have size limits. Whole-word accesses pass a value's end by at most 64 bytes, and each allocation has a tail of 512 or more. Not audited: spilling, the shuffle's sorts, `KeyIndex`, `TimeHeap`, and races with freed memory. `Columns` trusts the lineage that it reads. | `Decoding`, `FieldChecks`, `Memory` |
| C11 | One expiry makes too much | Does not happen. On five nodes, two such expiries became dead letters, and 3,000 others were reported. | `ShuffleBudgetTest` |
| C12 | A timer starves other due work | Does not happen. On five nodes, other timers fired beside 400,000 that set themselves again, also when they overflowed a round. | |
| C13 | Over 30,000 streams hold the watermark | A delay that the manual states (read). | |
| C14 | `restore` calls kept rows expired | Fixed. The moving partition was not tried. | `RestoredLifetimesTest` |
| C15 | Assumptions about Ratis | All but one have a test. | [Control log](../docs/control-log.md) |

## Tests that proved less than they seemed to

| item | outcome |
| --- | --- |
| The last fix of P4 had only pinned seeds | A script in `UpdatesAtTheLimitTest` fails with that fix undone. |
| CI left out the long tests of jobs, `faults/upgrade`, S3 and stock clients | CI runs them. |
| The mutant `replay-one-section-of-a-round` | Seed 6 catches it. |
| Scripts that fail on some other seeds | Unchanged, for [these reasons](scripts-on-other-seeds.md). |
| Milder than 0.6.0 | The elections, the timers' lower bound and the `dice` drill are strict again. The `memory` drill was [judged right](review-of-changed-tests-0.8.md). |

## Where the manual promised less than the brief

These were read, and not run.

- **Now kept:** timed keys from fast clocks, keys' lifetime under other settings, retries after another table's erasure, verified backups, stale marks during a backfill, whole copies for every look-up, resending a sink's refused records, and epochs while one node lacks a jar.
- **Cannot be kept:** retries without a time beyond bounded memory; a sink whose cursor is lost; records to which Kafka or standard input give no identity; a session across two jobs, which share no epoch; an erasure's keys through a change of controller, since storing them would defeat it.
- **Unchanged:** stale reads that a client asks for by name, the second that a cut-off node takes to notice, a listing that waits only for its own table, and the lack of encryption and of a sandbox for jobs.
