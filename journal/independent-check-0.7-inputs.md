# An independent check of 0.7.0: Kafka, files, deploys, event time and formats

A model that wrote none of these fixes made this check, in under an hour. It read the changes since 0.6.0 against the promises of the list of bugs and of the manual,
and tried its suspicions as a user, on five real processes and one real broker. It looked above all at places where two changes meet.

## What was found

| finding | how it showed | now |
| --- | --- | --- |
| The command of 0.6.0 did harm to a 0.7.0 cluster, and reported success. The manual said to upgrade it "when it suits you". | Its `ingest` applied a file again that the new one had taken. Its `dead-letters resend` made a malformed letter of each letter. Its `backup` succeeded, although that client cannot read the streams' states. | `ReleasedCommands` refuses those and `restore`. Tests: `ClientPortTest`, `faults/upgrade`. |
| `ingest --same-as` took an earlier line of the same text for the stream's last event. | Of the lines 1 2 3 4 2, the older copy 1 2 3 4 went on after line 2. Events without a time often repeat so. | A stream remembers the line above its last event too. A match whose place and line above both differ is refused. Test: `EditedFilesTest`. |
| After a restore, a deploy could drop a sink without `--drop`, although the backup's records were kept only for that sink. | The first cluster refused that deploy, and the restored one accepted it. | The sink reports that it owes a backup's records. Test: `RestoredSinkTest`. |

The old `ingest` could have been refused always. But it is safe for as long as no newer one has sent a file, so a scheduled job that nobody has upgraded goes on until then.
To know for certain whether a last line is unique, `ingest` would have to keep a hash of every line, or read the file once more. Two lines cost nothing, and fail only if a whole pair repeats.

## What held

| promise | what was tried |
| --- | --- |
| The first examples work. | The README's start, ingest, update, get and status; a file twice; export and import; backup and restore. Example jobs over the default one, with and without earlier input. |
| An output keeps each record for its sink. | A 0.6.0 cluster with a source and a sink was upgraded while the broker was down, for longer than the output's time. Then came a small budget, deploys that removed the output and changed its time, a backup and a restart of all. The topic ended with 75 of 75 records, each once. |
| At the budget events wait, and updates and deploys go on. | Posts got 503, also after the restart. |
| A restored sink repeats nothing unless it is told to. | Backups of both releases refused to start, and a new topic got just the new records. The source went on from the backup's offsets. |
| An erasure waits for a sink's records. | It did, in the first cluster and in a restored one. |
| A file is applied once. | A file of 0.6.0 grew to three million events in event time. Two runs sent it at once while a node was killed, and it was run again after a restore. Counts, order and derived totals were exact. |
| A misnamed column, a URL and a foreign ending are refused. | From a file and from standard input; `backup`, `restore` and `export`. |
| A deploy names what it drops. | Writers, timers, changes and a renamed stage with waiting records, also of a job that 0.6.0 deployed, and after a restore. |
| An import counts as changes, and a restore does not. | With and without `--no-changes`, and after all nodes were killed. |
| A late batch or a leap is refused whole. | By HTTP and `ingest`, with and without the flag, and after a restore. Posts went on while timers were paused. Late events of the 0.6.0 client made `status` unhealthy until they were sent again. |

## Left as it is

- Records that a restore has loaded for a sink do not count against its budget. They cannot grow.
- A sink may be dropped without a flag while its unwritten records are within their time. The manual says so.
- Two runs of `ingest` that send one file at once each report all its events as committed.
- The `erase` of 0.6.0's command is not refused, and may not wait for all that this release's waits for.

## Wrong guesses

- That a batch which is stored for pieces, or one behind an empty batch, escapes the check for lateness. Both carry their times.
- That a stream which a full sink pushes back on looks silent to event time. It is reported as behind.

## Not checked

These were at most read: rolling restarts of several brokers, a restored Kafka log, Kafka's rights and bad settings, records that the brokers refuse, class loaders and native libraries,
undated upgrades from 0.5.0, two clocks that feed one stage, stepped calendars, over 30,000 streams, and a batch that 0.6.0 had stored. No `ingest` was cut short in mid-file, and nothing ran under sustained load.
