# What became of the caveats and leads of 0.7.0

A model collected every caveat, unexplained failure and untried lead from the manual and the journal of 0.7.0. This page gives each one's outcome.
"Open" means that the README's known issues have it, with its test. "Lead" means that it is among the [open leads](open-leads.md). "Limit" means that the manual states it as the design, and that it has neither a row nor an expected failure. "Read" means that nothing was run.

## Admitted bugs

| | item | outcome | evidence |
| --- | --- | --- | --- |
| A1 | `ingest` applies a part or a join twice | Fixed for joins and large parts. Small parts are open. | [appended files](bugs/files-appended-file-applied-twice.md), [parts](bugs/files-part-of-file-applied-twice.md) |
| A2 | A late retry is applied again | Fixed for keys from fast clocks. Keys without a time are open, since memory is bounded. | `KeysFromFastClocksTest`, `LateRetriesTest` |
| A3 | A rollback drops writers | Fixed. | [page](bugs/jobs-rollback-drops-writers.md) |
| A4 | A backup reuses a damaged file | Fixed. | `BackupSeriesTest` |
| A5 | Timers and updates see a partly loaded copy | Fixed. Dead letters after a deploy over a hanging job are open. | `FeedGateTest` |
| A6 | A wrong date makes others late | Fixed for single wrong dates. A stream that stays wrong is open, and so is a Kafka partition that falls silent after a wrong date, or goes on with mostly wrong ones. | `WrongZoneTest`, `PartitionJumpsTest` |
| A7 | A Kafka source skips records unseen | Fixed. Brokers before 3.1 are a lead. | `TopicWatchTest`, `KafkaSourceTest` |
| A8 | An erasure lets another table's retry apply twice | Fixed. Keys of 0.7.0 are open, since they name no table. | [page](bugs/operator-erase-doubles-other-tables-retry.md) |
| A9 | A sink loses or repeats records | Fixed for dropped sinks, refused records and second restores. A restored sink's refused records and resent letters are partly open. Two restores that start together are a lead, and a lost cursor is a limit. | `SinkPumpTest`, `RestoredSinkTest` |
| A10 | A delete without a key is applied again | Open. A retry has the same bytes as a second delete, and demanding a key would stop programs that follow the manual. | `HttpCallsTest` |
| A11 | A misnamed Kafka field is 0 while healthy | `status` is now unhealthy. The default is still applied, which is open. | `FieldWatchTest` |
| A12 | A backfill hides lag | Fixed. | `fresh books` held in timetables A and C |
| A13 | Input that the stale mark leaves out | Open. | [where the events waited](bugs/reads-lack-events-that-no-node-knows.md) |
| A14 | Memory stays full with no rows | Fixed. | [page](bugs/engine-aborted-epoch-leaves-memory-full.md) |
| A15 | Code of `main` ends nodes | Fixed for the heap and for exits. Native crashes are open. | `GreedyJobTest`, [page](bugs/jobs-main-crash-ends-nodes.md) |
| A16 | A version that no longer loads blocks recovery | Fixed: a mended jar replays its work. | [page](bugs/engine-lineage-needs-unloadable-version.md) |
| A17 | Saved updates or timers that do not fit | Fixed, in the simulator. Letters that do not fit are a lead. | [page](bugs/engine-saved-updates-stop-commits.md) |
| A18 | Stops until an operator acts | Fixed for founding, for a node that lacks a jar, and for `erase`. These are limits (read): a drain needs every job, a restart of all needs every machine, and a looping fold of `main` keeps its thread until a restart. | `DeathAtFoundingTest`, `UnloadableJobTest`, `ClientsAcrossJobsTest` |
| A19 | Nodes fail faster than recovery | Open. An epoch needs every partition. | `RepeatedFaultsTest` |
| A20 | A large batch holds up other input | Open. Epochs do not overlap. | `LimitsOfLargeWorkTest` |
| A21 | Gaps in rights | Fixed for streams and capped lists. `erase` says what it has not searched. That jobs share one user, and that nothing is encrypted, are limits. What an overflow tells an account is open. | `StreamOwnersTest`, `FieldChecksTest`, `BlindUpdatesTest` |
| A22 | A third loss can be silent | Open, and beyond the promise. | `JournalTest` |
| A23 | Timers are late after a reboot of all | Open. Late is the safe side. | `BatchClockTest` |
| A24 | A setting halves keys' lifetime | Fixed, also for a raised `key-lifetime`. | `KeysAcrossSettingsTest` |
| A25 | Leftovers of 0.5.0 and 0.6.0 | Event timers are fixed. The two of 0.5.0 are open. | [page](bugs/operator-upgrade-loses-event-timers.md) |
| A26 | Planned work makes reads stale | That work now yields while epochs are late. It stays open, since its script has not run since. So do steady load, cold nodes, overload and pipelined posts. The other missed targets are in [Performance](../docs/performance.md). | `WorkBesideLateEpochsTest` |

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
| B8 | Cold nodes never caught up | Open, as a matter of speed. It shares the row and the script of stalled updates, and no test shows it by itself. | [page](bugs/updates-stall-while-a-node-compiles.md) |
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
| C4 | An epoch fetches too many cold rows | Fixed. That outputs, letters and waiting records never go to disk is a limit. | `ColdWorkTest` |
| C5 | A backup marks live rows as expired | Fixed. | `DeployDuringBackupTest` |
| C6 | A new `isolation.level` stops a topic | Did not happen with three real brokers, in either direction. If the last record read was an aborted one, `status` notes that nothing proves the log to be the same. A change during an open transaction was not tried. | |
| C7 | A frozen broker stalls readers | Lead, as a delay. In one run with three brokers, of which the named one was frozen, Kafka had new leaders within 16 s. The reader caught up after 31 s, and the sink after 59 s. The counts of records were right. | |
| C8 | `resend` holds all letters in memory | Real, and fixed but for a sink's letters. Backups still fail openly after five lost snapshots (read). | |
| C9 | Repeated deploys fill the heap | Real for thread locals, and fixed. Threads are a lead. | `StaticFieldsTest` |
| C10 | Unchecked loads | No read out of bounds found (read). Events, imports, updates and conditions are held to their declarations first, and keys and rows have size limits. Whole-word accesses pass a value's end by at most 64 bytes, and each allocation has a tail of 512 or more. Not audited: spilling, the shuffle's sorts, `KeyIndex`, `TimeHeap`, and races with freed memory. `Columns` trusts the lineage that it reads. | `Decoding`, `FieldChecks`, `Memory` |
| C11 | One expiry makes too much | Does not happen. On five nodes, two such expiries became dead letters, and 3,000 others were reported. | `ShuffleBudgetTest` |
| C12 | A timer starves other due work | Does not happen. On five nodes, other timers fired beside 400,000 that set themselves again, also when they overflowed a round. | |
| C13 | Over 30,000 streams hold the watermark | A delay that the manual states (read). | |
| C14 | `restore` calls kept rows expired | Fixed. The moving partition was not tried. | `RestoredLifetimesTest` |
| C15 | Assumptions about Ratis | All but one have a test. | [Control log](../docs/contributing/control-log.md) |

## Tests that proved less than they seemed to

| item | outcome |
| --- | --- |
| The last fix of P4 had only pinned seeds | A script in `UpdatesAtTheLimitTest` fails with that fix undone. |
| CI left out the long tests of jobs, `faults/upgrade`, S3 and stock clients | CI runs them. |
| The mutant `replay-one-section-of-a-round` | Seed 6 catches it. |
| Scripts that fail on some other seeds | Unchanged, for [these reasons](scripts-on-other-seeds.md). |
| Milder than 0.6.0 | The elections, the timers' lower bound and the `dice` drill are strict again. The `memory` drill was [judged right](review-of-changed-tests-0.8.md). |

## What nobody had checked

| item | outcome |
| --- | --- |
| The final code, by timetables and the upgrade script | [Timetables A to D](timetables-on-one-machine.md) have passed on early versions of 0.8.0. CI runs `faults/upgrade`. |
| A node of 8 GB | [One run](figures-before-0.9.md#failures) killed a node of 9.4 GB. |
| 2 TB, 300 machines, physical machines, Kubernetes, the container image, a real S3 service or schema registry, other file systems, brokers before 3.1 | Not tried. |
| The other combinations of features and faults | No record says which of them have been tried since. |

## Where the manual promised less than the requirements

A model read these against the manual of 0.8.0, and ran nothing. An item that names an A or a B has that item's evidence.

| | item | outcome |
| --- | --- | --- |
| D1 | Retries without a time, or without a key | Open: A2, A10. |
| D2 | A producer takes events that it cannot compare for its own | Limit. |
| D3 | Damage counts as a failure until the scrub finds it | Limit. |
| D4 | `READONLY` reads have no mark | Limit, since the client asks for it. `SCAN` now [refuses a stale first page](bugs/clients-listing-never-stale.md). |
| D5 | A session ends at a feed | Limit, since two jobs share no epoch. |
| D6 | Partial answers | Fixed for copies: A5. Overlay reads, large imports and deletes are limits. |
| D7 | Stale reads without a fault | Open: A26. |
| D8 | A cut-off node takes a second to refuse | Limit. |
| D9 | One node or one piece of work stops all epochs | Fixed for work that does not fit: A17. Large batches are open: A20. A dead owner, a full node and a sink's full budget are limits. |
| D10 | No figure for a node of 8 GB | [Measured once](figures-before-0.9.md#failures). One core for a partition's replay or a hot key is a limit. |
| D11 | The full size was only calculated | Not tried. |
| D12 | Input that is applied again | Fixed for large parts of files, and open for small ones: A1. Standard input, rewinds and records that Kafka lost are limits, since they have no identity. |
| D20 | What `erase` does not reach | Limit. A [new feed](bugs/operator-new-feed-brings-erased-row-back.md) into a named table is fixed. A [new job's table](bugs/operator-new-job-keeps-erased-key.md) is open. |
| D21 | A sink without its cursor | Limit. See A9 for restores. |
| D25 | Timed keys from fast clocks | Fixed, but open for keys of 0.7.0 and ULIDs after 2100: A2. |
| D26 | An erasure drops other tables' fingerprints | Fixed, but open for keys of 0.7.0: A8. |
| D27 | An acknowledged event may be a dead letter | Limit. |
| D28 | Ordered records become late | Partly fixed, and partly open: A6. That a Kafka partition is passed after ten silent seconds is a limit. |
| D29 | A backup reuses a damaged file | Fixed: A4. That jobs are saved at different epochs is a limit. |
| D30 | Skipped lines, renamed Kafka fields, replaced logs | [Skipped lines](bugs/files-skipped-last-lines-applied-twice.md) are now reported, and partly open. See A11 and A7 for Kafka. That edits above the last event are not applied is a limit. |
| D31 | Refused records cannot be resent, and event timers are lost | Fixed: A9, A25. An output's retention is a limit. |
| D32 | Unmarked reads during a backfill | Fixed: A12. |
| D33 | Other input without a mark | Open: A13. Bulk input, gaps and open transactions are limits. |
| D34 | Secrets, names and encryption | Limit: A21. |
| D35 | Quick failures, full memory, overload | Memory is fixed: A14. The others are open: A19, A26. |
| D36 | Unexplained failures | See B2, B3, B4, B10 and B12. |
| D37 | Stops until an operator acts | See A15, A18 and A23. |
| D38 | An erasure waits, and can lose its keys | Limit, since storing the keys would defeat the erasure. |

## Where the manual contradicted itself

| | item | outcome |
| --- | --- | --- |
| D39, D42, D43, D47 | Timed keys, the life of ids, partly loaded copies, a node that lacks a jar | The product now keeps the stronger statement: A2, A24, A5, A18. |
| D13, D44 | Exceptions to the stale mark | A backfill now marks reads: A12. The rest is open: A13, A26. |
| D45 | The README denied wrong answers | It now lists them, each with a test. |
| D48, D51 | Rolling restarts, rights for feeds, how `ingest` knows a file, keys from before an upgrade | The pages now state the same rules. That a crashing job slows others, and blocks a drain, is a limit. |
| D14, D15, D16, D40, D41, D46, D49, D50 | A sentence promises more than another passage allows | Unchanged, so that no promise is weaker. The cases are below. |

| the sentence | the exception, which the manual also states |
| --- | --- |
| No other read waits than that of an updated row. | A session from a token may wait for other keys. |
| The watermark never goes back. | An operator can delete or set its row. |
| A timer fires in the first epoch that has reached it. | A burst is spread over several epochs. |
| A step of the clocks cannot hurry batch time by more than 5%. | Batch time makes small jumps by itself. |
| Every event that gets a 2xx is in the rows. | It may be a dead letter. |
| An acknowledged event of an ordered stream is never late. | Kafka's records and those of a client of 0.6.0 cannot be refused. |
| Every node recognises an unchanged resend. | An old post may get 422 `uncompared`. It is still not applied twice. |
| An erasure goes on by itself through failovers. | It may need its keys again, or a dead letter deleted. |
| A 4xx changed nothing. | An add that overflows gets 412, and leaves a dead letter. |
| `ingest` checks the whole input first. | A late batch is refused after earlier ones were applied. |
| A Redis connection stays open after an error. | It is closed past the limit on unread replies. |

## Where 0.7.0 promised less than 0.6.0

| | item | outcome |
| --- | --- | --- |
| D52 | A silent producer makes no read stale | Open: A13. |
| D53 | A new Kafka source makes no read stale | Fixed: A12. |
| D54 | Only one node compares a resend that is cut differently | Limit. |
| D55 | A Kafka outage stops events, and a refused record is given up | The record can now be resent: A9. The stop is a limit. |
| D56 | A large batch dies with its node, and one record may emit 256 MiB | Limit. |
| D57 | A copy with another first line is applied twice | Fixed for large parts, and open for small ones: A1. |
| D58, D59, D60 | Pipelined reads, `READONLY` without a quorum, old keys, earlier stages' writes, a listing that waits only for its table, the share of background work | Limits. |
| D61 | Statements that had left the manual | They are back, except that `retire` refuses a node that is up and has not been drained. |
| D62 | A rollback loses rows that timers kept | It now needs `--drop`: A3. A deploy with `--drop` that is rolled back before its first epoch was not tried again. |
