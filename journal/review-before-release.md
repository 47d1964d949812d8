# Review of what no reviewer had read

A model that wrote none of the code read the changes since `403aa4e` that the [earlier reviews](design-review.md) had left out.
It ran unit tests, the simulator's scripts and one upgrade on real processes. Its own fixes have had no second reader.

## Faults found

| fault | fix | test |
| --- | --- | --- |
| With `commits-per-interval = 2`, a restored idempotency key was forgotten after half its time, so a later retry would apply again. Backup and restore took an epoch for an interval. A backup of such a cluster gave twice the time, which hid the fault between two clusters of that kind. | Both use the time between epochs. | Two in `CommittingTwiceTest`, which failed before. |
| A follower remembered a leader's death by its seat, until its own turn to stand. A node whose incarnation ends keeps its seat. If it led again, the followers that had not had their turn stood against it at once, with no trial vote. That costs an election, and no data. | A death speaks of one term. The timing is now in `Turns`, which reads no clock. | `TurnsTest`. The fault was found by reading, and was never shown on the old class, which had a real clock. |

## Found sound, by reading

| change | why it holds |
| --- | --- |
| Updates logged behind a term that is not active | Such an update starts one copy short, and only its own term's activation makes that up. Under a later term of the same owner it is part of the tail. Under another owner it is answered *unknown*. The tail and the appends share one lane, and no epoch commits before every term is active. |
| Elections | Only the moment of standing is ours. A refused trial vote grants nothing, so Raft's rules of safety are untouched. |
| The purge | The idle journal file goes only while the other is synced, also just after an opening. A file of pieces goes only when no live piece is in it, and the folder is synced before the report. |
| The stale mark on the server | A member that has not reported, or whose ranges were left out, does not move the mark. A lease's times count only once the member has its epoch. No epoch is skipped as idle while a log lacks its tail. |
| A full node's moves | They are ordinary planned moves, to heirs that are whole. |
| Filing request ids late | Every look-up, checkpoint and fold goes through `Replica.ledger()`, which files first. |
| Links | Bytes are numbered across connections, and a batch is kept until all of it is acknowledged. `flush` only does early what a queued task would do. |

## Tests that their authors had changed

| change | verdict | what followed |
| --- | --- | --- |
| `ReleasedDataTest` dropped `expires_ms` | The test was wrong, since an export shows no deadlines. But it then checked none. A restore does keep them. | It backs the restored cluster up, and compares every deadline. |
| `PassingOverTest` looked only at the partitions that the node had held | Looser. | In all other partitions, only the returning node may lack history. |
| `CommittingTwiceTest` went from one pause of 550 ms to ten of 450 | The first case was lost for no reason: it still passes. | It has both. |
| `StoredFormatTest` sorts its events | As strict. The sort is stable and the checksums are unchanged, so it replays the very bytes that the first release wrote for the unsorted events. | |
| `WorkerPoolTest` checks the order on one thread | Right. A pool at low priority has a second thread, so it promises no order of results. | One of its tests still sleeps for seven seconds. |
| The margin for slow syncs went from 3 to 8 | A change of the product, made to pass a test that was not eased. Its price: beside disks that take 50 ms, one may take 400 before it is passed over. | `SlowSyncsTest` holds both sides of the limit. |

`OverdueCheckpointTest` is new, and fails without `280a3ebe`. `TcpLinksTest` now covers `flush`.

## The upgrade

Five nodes of `403aa4e` ran that release's Tidewater jar, under its `bench` at 20,000 events, 2,000 reads and 500 updates a second. After 21 measured seconds all five got SIGKILL, just after
an update with a key had been acknowledged. `dcaa47b9` then started on their folders, and the old `bench` went on with the Java clients that it had.

Epochs stopped for 15 s. No read or update failed, and 120,295 reads and all 110,000 rows matched the model. The old and the new tool both got the first answer for the key, and the row had the update once.
The old tool's `status`, `job deploy` of the old jar, `backup`, `export`, `import` and `drain` worked too. This was one run.

`ReleasedDataTest` covers old data and old jars. Its archive for that release is of `44fe15a`, after which no stored format changed. Nothing covered old clients, so
`ReleasedMessagesTest` now holds the bytes of each of that release's messages, and `ClientPortTest` checks that such a client gets no newer reply.

## The design

| was | now |
| --- | --- |
| `ClusterState` applied decisions, wrote snapshots and answered questions, in 443 lines. | `Transitions` and `StateImage` do the first two. The price is that its fields are open to its package. |
| `Barrier` also gathered reports and counted totals. | `Reports` and `Tally` do. |
| `ChangeFeed` also made the records that remove expired rows. | `Expiries` does. |
| The client's `Pipeline` also kept the queues. | `PendingBatches` does. |
| *Share* named a message's part, a worker's output and a node's part of the places. | `TaskParcel`, `LaneOutput` and *quota*. Kafka's `Share`, the flag `bench --share` and the plain word for a fraction stay. |
| The ledger counted its bytes on every add, and nothing read the count. | It is gone. |

| left | why |
| --- | --- |
| *Watermark* | It has one meaning in the product: all that came before this time has been sent. The clock of events is always called event time. |
| `RowEditor`, `Partition` and `RowDraft` are over 300 lines, and `SeatKeeper` has 370. | The first three are on the measured path. |
| Reflection into Ratis, in three calls, and into Kafka, in two fields | [Neither has a public way](library-assumptions.md). `Elections` added one of the calls, and `ElectionsTest` fails if a later Ratis moves it. |
| 274 pairs of places have the same shape over six lines, and none is the same to the letter. | The largest 30 are lists of options, fields and accessors. The rest were not looked at. |

## The second review

Another model, which wrote none of the code, read `0849acf9..e5363c0b`, with the first review's own fixes. It ran no cluster and no simulator, so all but the first two rows were found by reading alone.
Its own fixes have had no second reader.

| fault | state | shown by |
| --- | --- | --- |
| The Java client rationed a retry by the node of its last try. If an owner had refused one call, and over a second later lost its partitions while other calls waited there, those stayed under a ration that no answer would end. They left up to a second apart, and the rest ran out of time beside a healthy new owner. | Mended: a retry uses the ration of the node that it will go to. | In `UpdateTest`, 100 updates had not ended after 20 s. |
| With `SoftMaxHeapSize=2g` among its options, a node with a smaller `-Xmx` does not start. The last release did. [The same fault](independent-check.md#findings) had been met before. | The node now sets that aim itself, unless an option gives one. The fault ends when the option leaves `bin/node.options`. | `java @bin/node.options -Xmx1g -version`. Without the option, the aim was 2 GiB under heaps of 3 and 8 GiB, and 1 GiB under one of 1 GiB. No test holds this. |
| Nothing slowed a stream that ran ahead in event time. Memory was bounded, and no record was dropped in silence. But a busy key's records past 990,000 bytes became dead letters, so its row depended on the streams' speeds. And a full node stopped the slow stream too, so the clock never freed the memory. Since a backlog holds the clock, a broker's outage or a bulk producer that was left open got there under live load. | Mended: [streams that are ahead are refused](streams-that-run-ahead.md) once waiting records run short of room. A key can still pass its limit with the few epochs under way, and a node that fills all the same still stops all input. The manual has both. [The third review](#the-third-review) read the mend. | `StreamAheadTest`: three of its four cases fail without the mend. |
| The rest between two standbys is three times the last load's whole time, with no limit. A load that waited a minute for a piece leaves the node's other partitions without standbys for three more. | Open. It costs a slower failover, and no data. | |
| Workers keep their normal priority until reads have first been fresh. A node that starts beside a long backlog, or while Kafka is down, has slower reads for that long. | Open, and in the manual. | |

| found sound | why it holds |
| --- | --- |
| Freeing departed rows on a worker | The gate frees once, on whichever thread leaves last, and closing it twice does nothing. |
| Replacing an oversize journal snapshot | It is considered once a commit, so an outage does not write it again and again. |
| Moves and drains just after a commit | A tick that needs no epoch counts as an end too, and a drain goes ahead once epochs have stalled for an interval. |
| Holding event time | The holds are records in lineage, so a replay needs no report. A watermark's source is checked before it can be looked up. |
| A sink's start | The cursor is committed before the start is used up, and both before any record. A writer that dies in between is followed by one that does the rest. |
| Workers' spares in every tier | Waiting work calls the spares of all tiers, so no permit is left with threads that hang. |

No assertion was dropped without one as strict. These tests changed:

| test | verdict |
| --- | --- |
| `EpochSizerTest`, `RetryRationTest` and `StarvationTest` | Their numbers follow intended changes of the product, and each gained a case for the other side. |
| `StaleReadsTest` undoes its drain before it sends | Needed, since a drained node takes no input. The assertions are the same. |
| `RequestLedgerTest` counts entries in place of bytes | As strict about expiry. The bytes are no longer counted. |
| `TimersOnClusterTest` is in two parts, and it and `BackupCommandTest` start nodes without the optimising compiler | Each part has the 180 s that both had. That limit guards against a hang, and checks no promise. |
| The timetables' nodes now start after `bin/cache-classes` | That step is optional, so a pass says nothing of an install without it. |

## The third review

A reader who wrote none of it read `9a052f4a`, which [pushes back on streams that run ahead](streams-that-run-ahead.md). It ran `StreamAheadTest`, `SpoolTest` and `IngestCommandTest`, and no broker and no seeds.
It found no way to lose or double an event, no unmarked old read and no lasting deadlock. Its own fixes have had no second reader.

| fault | state | shown by |
| --- | --- | --- |
| A node kept each refused batch on its heap for the half interval until the refusal, and counted it against no limit. So all that the streams ahead could send in that time piled up, on a node that was short of memory. | Mended: only the refusal waits. | `StreamAheadTest`: the events were not freed. |
| After its producer's timeout, `ingest` could read the whole rest of its file into the failed producer, because it looked for the failure before the network thread had reported it. Nothing holds event time for the stream meanwhile. After three seconds the clock forgets it, so it can be passed, or gets in again for some epochs. | Mended: it looks at the batch before. | `SpoolTest`, with a scripted producer: 20 batches of 20 were sent. It also holds the new start, and the end on a dead cluster. |
| While the clock waits for streams to start, every stream is ahead of it. So a single stream with a crowded key is refused for up to ten seconds, and with a `waitForStreams` of over two minutes a Java producer can time out. | Open, and now in the manual. | |
| `ingest` starts again only if the last trouble before its timeout was this refusal. A failover at just that moment ends it, with the advice to run it again. | Open, and now in the manual. | |
| A Kafka partition in event time is paused after any two intervals without a commit, and a reader that gives up waiting fetches its records again. Under overload that may slow a replay. | Open, and not timed. | |
| A reader that must stop a partition or skip expired offsets still blocks on that partition's producer. If it is pushed back on, the thread's other partitions wait for the producer's timeout. | Open. It is rare, and ends after two minutes. | |

| found sound, by reading | why it holds |
| --- | --- |
| Once | A refusal comes before the batch touches the stream. The Kafka reader drops the batch that it gave up on, and seeks to its producer's next offset. `ingest` goes on from its last commit. |
| A dead cluster | Each new producer starts with no trouble on record, so `ingest` fails after two timeouts at most. |
| Failover, deploy and paused timers | Each tick replaces a node's whole set, and each commit keeps only streams that are still ahead. |
| A partition that changes nodes | Its new reader starts as behind, and a question for a position is never refused. |
| A job without event time | It pays a test for an empty set for each batch, and a few empty lists for each epoch. Its Kafka reader blocks as before. |

## The fourth review

A reader who wrote none of it read `22d2047c`, `a5d871ad` and `235a124b`: lineage that waits to be copied, and a snapshot behind a backlog. It built and ran nothing of the product, so **all of this is by reading.**
It found no way for a snapshot to miss an acknowledged update or event.

| fault | fix | state |
| --- | --- | --- |
| Opening indexes dropped pieces again, those in spares too, and `tidy` runs before they are dropped. So "the most that has been live" starts at about the size of all the files. The limit is then some six times the true peak or more, and each restart can raise it. | Count only files written since opening, and take the sealed live bytes if they are more. | Mended otherwise: the peak is taken only when a file is sealed. No test. |
| `storage.md` still allows three times the *live* bytes for lineage. `deploying.md` allows 2.5 times three `lineage-size`, which was too little for three times already. The peak includes any time when checkpoints fell behind. | Say "the most that has been live", and size lineage at three times. | Mended. |
| A listing's later pages use `catchUpAsync`. With over 16 nodes, or one that takes 250 ms, that is a sync, which still fails behind a backlog. | Fall back to the patient poll. | Mended. |
| If the sync times out and the cluster then falls idle, two more epochs never come. A stale map fails the poll too. `withSnapshot` tries again, but `snapshot()` and a listing do not. | End with another sync. | Mended. |
| A backup's keys and pages are background work, which yields to all input. One that waits out the timeout starts the backup again, as does an epoch that takes that long. | Time a backup behind a real backlog. The new test has scripted nodes. | Not measured. |
| No test has a large store with small lineage files. | Add one. | Open. |

| found sound | why it holds |
| --- | --- |
| No owner is two epochs ahead | `Runner` cuts only its own state's `nextEpoch`, so a stamp is at most one above that. The first commit after the owner's is at least `nextEpoch`, and the second at least the stamp. Aborts only raise both. |
| Failovers | Owners change only with the generation, and all who answer confirm it. So either the owner that acknowledged answers, or all have applied the later record that replaced it. |
| Nodes that are not polled | They own nothing, so they stamp nothing. One may acknowledge events of a commit that no polled node knows yet, but every owner knew its parent, so it is the first of the two. |
| Unacknowledged input | No document promises it. An erasure, and a restore that replaces the job, sync by themselves first, and so still fail behind a backlog. |
| `lineageThatEmptiesTooSlowlyIsCopiedAtThreeTimes` | As strict for the new rule: the same window, around about 3.1 by arithmetic, and 3.8 if nothing were copied. The old rule would give about 2.9 and may pass it too. The new test of a late cycle tells them apart. |
