# Wrong answers of the first full release, and their tests

A list of 28 faults was drawn up against `403aa4e`. Most of the new tests use types that it lacks, so a model that wrote none of the fixes
checked each row there: by the test itself (**test**), or by the row's own steps against real nodes of both versions (**steps**).
**Authors** means that the fix's authors ran the test there, and that model only read it.

| # | fault | test | how | on `403aa4e` | now |
| --- | --- | --- | --- | --- | --- |
| 1 | a second `ingest` with other options | `IngestCommandTest.aSecondRunThatSkipsOtherLinesIsRefused` | steps | `ann` missing, `bob` twice | refused, `bob` once |
| 2 | another event at a taken offset, after a restart | `StreamsTest.theLatestEventsAndBatches…`, `whatCannotBeCompared…`, `aRestoredStream…` | steps | 200 | 409 |
| 3 | Kafka loses its tail | `KafkaSourceTest.recordsThatTakeTheOffsetsOfLostOnes…` | authors | fails | passes |
| 4 | a deploy without parameters | `KafkaSourceTest.aDeployWithoutParameters…` | authors | fails | passes |
| 5 | a mirror | `KafkaSourceTest.aMirrorWaitsForAStart…` | authors | fails | passes |
| 6 | a Redis pool | `GatewayOnClusterTest.aPoolWithConnectionsToEveryNode…`, `OwnReadsTest` | steps | 0 of 10 reads saw their update | 10 of 10 |
| 7 | overwritten files, then two nodes lost | `DamagedDisksTest.aRunningNodesOverwrittenFiles…` | steps | no problem named; then 3 of 16 partitions gone | named and counted; then all rows export |
| 8 | seeds on empty folders | `RegroupTest.seedsThatRestartOnEmptyFolders…` | steps | a new, healthy, empty cluster | not serving, and says why |
| 9 | `store/cluster` moved away | `MarkTest.aDamagedMarkOpensAsEmpty…`, `DamagedDisksTest.theLastCopiesOutlive…` | steps | files gone, nothing logged | set aside and logged |
| 10 | clocks two days ahead | `ClocksTest` | test, less its `accept-clock` | the row expires, and batch time jumps | passes |
| 11 | a made-up key, 2,200 epochs later | `RequestIdsTest.aMadeUpKeyIsRecognised…` | steps, with 25 ms epochs | applied twice | `key_expired` |
| 12 | two accounts, one key | `GatewayOnClusterTest.twoAccountsMayUseOneKey` | steps | the sum is 1 | 2 |
| 13 | `If-Match` | `DemandsTest` | steps | 200 | 400 |
| 14 | a cut gzip member | `EventFileTest.aGzipFileThatIsCut…` | steps | exit 0 | refused |
| 15 | a half-written line | `IngestCommandTest.aFileThatGrowsKeepsItsSkips…` | steps | committed | held back |
| 16 | stray quotes | `EventFileTest.strayQuotes…` | steps | one event | names line 2 |
| 17 | a sum past 64 bits | `OverflowTest` | steps | wraps and saturates, no dead letter | two dead letters |
| 18 | a misnamed Kafka field | `KafkaSourceTest.aMisnamedField…` | authors | fails | passes |
| 19 | a field named twice; a row of totals | `JsonTest`, `EventFileTest.aRowOfTotalsGetsARemark` | steps | taken; no remark | refused; a remark |
| 20 | a data folder on tmpfs | `DataFolderTest.aFolderInMemoryIsRefused…`, `LocalClusterTest.aStartInMemorySaysSo` | steps | the node runs | refused |
| 21 | events that wait at a producer | `HeldUpProducerTest` | test, unchanged | both cases read unmarked | passes |
| 22 | the ingest right lifts a ban | `GatewayOnClusterTest.builtInSourcesAndStreams…` | steps | 200 for `import:` and `kafka:` | 403 |
| 23 | a data folder that exists | `DataFolderTest.dataInAnOpenFolder…` | steps | modes 755 and 644 | 700 and 600 |
| 24 | a secret without TLS | `SecretInClearTest` | test, unchanged | connects, and is not refused | passes |
| 25 | a dead letter without a source | `RowCommandsTest.lettersThatNoSourceTakes…` | steps, with an imported letter | exit 1, `unknown source ''` | sends the rest, and names it |
| 26 | a ban at the memory limit | `LimitsOfThePromisesTest.atTheMemoryLimit…`, `MemoryAccountTest`, `deploy/alerts.test.yml` | steps | 503 at the full node, no metric | 200, pressure 1.05 |
| 27 | a mistyped topic | `KafkaSourceTest.aDeployIsRefused…` | authors | fails | passes |
| 28 | a backup with an earlier job's tables | `BackupCommandTest.aRestoreGivesTheTablesAndFields…` | steps | refused | restored whole |

Row 21 was not run again on a fleet. Row 26 was run with a limit on rows, so the limit on the process rests on its unit test and its authors' trial.

## Gaps that the authors named

| gap | verdict | test |
| --- | --- | --- |
| Released clients get success for an overlap that cannot be compared; a difference is found only after later events are applied | [Nodes now compare consecutive batches together](uncompared-overlaps.md), and turn back the batch behind a difference. What covers no checksum is still a success for those clients. | `StreamsTest.consecutiveBatches…` |
| `ingest` of a file that has grown applies its earlier lines again | Fixed, as below. | `IngestCommandTest.aFileThatHasGrown…` |
| Closing a client drops what its producers hold | It now closes them, so it waits and throws. `abort()` does as before. | `ProducerTest.closingAClient…` |
| After a planned move, the former owner misses a pool's update | Real. The new owner now takes no update until the former has heard of the move, is passed over, or a lease has gone by. That was not enough: a node is passed over after 700 ms, and its reads stay fresh for up to 975. So an owner that the controller has not heard for `suspect-after` marks such reads stale. | `FormerOwnerTest` |
| A row written during `restore` is hidden | `restore` looks again once the tables are replaced. Worse, any client that had connected earlier could go on saving rows under a replaced table's number. That is refused, and the client fetches the new tables. | `BackupCommandTest.aRestoreHidesNoRow…` |
| Kafka is restored to older leader epochs | No fault could be shown. A running source whose broker is restored waits for a start, and so does one that starts from a later epoch than the broker has. A check of the epoch in the probe of each partition's end was written, changed neither result, and was taken out. | `KafkaSourceTest.aBrokerThatIsRestored…` |
| The alert rules had never been evaluated | `promtool` now evaluates all of them. That found one fault: damage found at a restart was missed if the count equalled the one before. | `deploy/alerts.test.yml` |

## Recognising a file that has grown

| option | verdict |
| --- | --- |
| Name the stream by the path | Another day's file under the same name would be refused, and a renamed one applied twice. |
| Name it by the first lines | Files that share a header and a row would be taken for one, and streams of the first release would not be found. |
| List all `file-` streams, and hash at each line's end | Up to a million names for each run. |
| Leave the file's length under the hash of a standard start (chosen) | One more stream for each file. A later run asks for four starts in each doubling of its length, all at once, and reads the file again only if one is known. Nothing is taken for growth unless the SHA-256 of a whole earlier file matches. |

Of two files that share their longest standard start, which is four fifths of each or more, only the longer one's growth is recognised.

## Still so, and in the manual

- After a restore, callers' idempotency keys are forgotten, and rows get a new lifetime.
- A Kafka log that is restored, and passes both the old leader epoch and the old offset while no node looks, is taken for the old one.
- A silent broker takes up to 750 ms to make reads stale.
- A cluster on loopback without TLS is open to every local user.

## The first release against this one

- Five nodes of `403aa4e` took 200,000 events and 300 updates, and were killed with 171 of those uncommitted. The new nodes opened every row and sum, and gave a retried key its first answer.
- Its commands `ingest`, `get`, `status` and `job deploy`, and a job jar built against it, worked on them.
- Its `bench`, with its Tidewater jar deployed on new nodes, checked 25,047 reads and 22,000 rows with no wrong answer.
- After a restart of the new nodes, its `ingest` succeeded in sending 300,000 events again, and was refused when the middle one differed.
