# What the code assumes of its libraries

## The problem

The simulator runs our protocol over models of Raft, sockets and disks. It cannot show that a library behaves like its model.
So each assumption was read against the library's own source or document. A mismatch counts as a bug.

Sources are the source jars of Ratis 3.2.2 and 3.3.0, kafka-clients 4.4.0, Netty 4.2.21 and JDK 25, unless a row says otherwise.

## Ratis

| assumption | read in | verdict |
| --- | --- | --- |
| A change of seats needs both majorities until it commits. | `LeaderStateImpl.StartupLogEntry`, both versions | **False.** A new leader opens its term with the new side alone. `OpeningEntry` mends it; `NewLeaderTest`. |
| A follower that lags is caught up, by entries or a snapshot. | `LogAppender.shouldInstallSnapshot`, `LogAppenderBase.assertProtos` | **False in 3.2.2**, if its log ends exactly where the purged part ends. We took 3.3.0; `NewLeaderTest`. |
| A vote takes account of an append under way. | `RaftServerImpl.appendEntriesAsync`, `requestVote` | **False.** The lock is let go before the append. One request at a time; `FollowerTest`. |
| An entry that could not be written is never acknowledged. | `SegmentedRaftLogWorker.run`, `SegmentedRaftLog.appendEntryImpl` | **False.** It stays in the cache. The seat falls silent; `FollowerTest`. |
| A snapshot brings its own seats, and only if it is installed. | `SnapshotInstallationHandler`, `LeaderProtoUtils` | **False** twice: they are the sender's newest, and are always taken. `SnapshotSeats`; `FollowerTest`. |
| A heartbeat's reply counts only what was checked. | `LogAppenderDefault.handleReply` | False in 3.2.2, and guarded before. True in 3.3.0; the guard stays. |
| An append is acknowledged after `fdatasync`. | `SegmentedRaftLogWorker.flushIfNecessary`, `BufferedWriteChannel.flush` | True with the default flush settings. |
| A leader commits only what it has synced itself, and only by an entry of its own term. | `RaftLogBase.updateCommitIndex` | True. |
| A leader is ready once it has applied its opening entry. | `LeaderStateImpl.isReady` | True. |
| A new seat is added only after it has caught up. | `LeaderStateImpl.checkProgress` | True, to within 8 entries. |
| `notifyTermIndexUpdated` is for committed entries only; `notifyConfigurationChanged` is not. | `RaftServerImpl.applyLogToStateMachine`, `SnapshotInstallationHandler` | True. |
| A sender gives up on an `InterruptedIOException`, which a socket's timeout is. | `LogAppenderDefault` | True, and guarded. |
| Neither an installed snapshot nor a new segment's name is synced. | `SnapshotManager`, `SegmentedRaftLogWorker` | True. We sync both. |

### The change of seats

Say that F replaces E in A to E. A appends the joint entry, loses its term and wins the next, and then commits with A, B and F.
C, D and E never saw the entry, are a majority of the old seats, and can commit something else. It takes an election within a
change, and then a partition. The test's real server committed with just those three.

| option | why not |
| --- | --- |
| A newer Ratis | 3.3.0 has the same lines. |
| Add or remove one seat at a time, so that majorities always meet | Rosters of four or six, and two seats on one node. The regroup and its simulation assume five. |
| Count a vote only from a seat that holds the joint entry | With three alive there may be no leader at all. |
| Give up the seat on winning such an election | Each holder of the entry would go in turn. |
| Patch Ratis's class as it loads | Exact, but harder to read than one entry written again. |

Writing the entry again costs one more sync, in that election only, and two reflective calls. The first entry is on disk for a
moment. A power cut just then leaves a log that names only the new side, which [`StoredLog` makes up for](bugs/control-opening-entry-power-cut.md).

The reflection stays. In 3.3.0 the only public call that changes seats is `setConfiguration`, which starts a new change on a leader that is ready, and
that is after the opening entry has been sent. `ServerState` and `ConfigurationManager.addConfiguration` are package-private. `NewLeaderTest` fails if a later Ratis moves them.

## Kafka

| assumption | read in | verdict |
| --- | --- | --- |
| A consumer stays with the topic that it was given. | `Metadata.updateLatestMetadata`, `AbstractFetch.prepareFetchRequests` | **False.** It follows the name. `TopicWatch`; `TopicWatchTest`, `KafkaSourceTest`. |
| Deserializers hear of each change of metadata. | `Metadata.update`, both consumers' constructors | True for each answer from a broker. `TopicWatch` also looks before it passes records. |
| `nextOffsets` covers markers, aborted batches and compacted tails. | `FetchCollector.fetchRecords`, `CompletedFetch.nextFetchedRecord` | True. An interceptor that uses the deprecated constructor of `ConsumerRecords` loses them, and is not supported. |
| An exception from `poll` loses no records, and a `seek` drops what was fetched before it. | `FetchCollector.collectFetch` | True. |
| With no reset policy, a missing offset is an exception. | `FetchCollector.handleInitializeErrors` | True. |
| A log that Kafka has cut short is noticed. | `OffsetFetcherUtils`, `ClassicKafkaConsumer.seek` | Only if its position has a leader epoch, and `seek(partition, offset)` clears that. See [kafka-leader-epochs.md](kafka-leader-epochs.md). |
| `currentLag` does not block, and does not notice a dead broker. | `OffsetFetcher.currentLag`, `SubscriptionState.partitionLag` | True. `Progress` believes it for 750 ms. |
| Lag and end offsets stop at an open transaction. | the same, `ListOffsetsHandler`, `ConsumerConfig` | True, and in the manual. |
| A value is a heap buffer that is not reused. | `ByteBufferDeserializer`, `DefaultRecord` | True. |

The first fix asked a broker for the id after each change of metadata, and that broker could lag behind the consumer's. The second
read the consumer's own id, and `KafkaSourceTest` failed: a consumer that has lost the id fetches from the last leader by name.
With topics deleted and made again under them, 29 of 140 consumers returned the new topic's records. Now a lost id counts too, and 0 of 190 did.

That reflection stays too. In 4.4.0 neither the consumer, its records nor `ClusterResource` names a topic's id, and the public way, asking a broker, is the first fix.

## Netty

| assumption | read in | verdict |
| --- | --- | --- |
| A failed connect is reported on the channel's loop, and its channel can be closed. | `AbstractBootstrap.initAndRegister`, `AbstractChannel.eventLoop` | **False** when no socket can be made. Mended in `Link` and `Dial`; `NoSocketTest` covers `Link` only. |
| A connect does not block the loop. | `Bootstrap` | **False** for a host name. `HostNames`; `HostNamesTest`. |
| A refusal's message holds "refused". | `unix.Errors` | **False** in other locales. With epoll we match the error's number, which `TcpLinksTest` covers in English only. |
| `TCP_NODELAY` is on by default. | `DefaultSocketChannelConfig` | True for NIO. The source of epoll's classes was not at hand. |
| A listener survives a failed accept. | `ServerBootstrap` | True. It pauses for a second. |
| A request that is cut short never looks complete. | `HttpObjectDecoder.decodeLast` | True. |
| A decoder asks for more bytes even when reading is paused, and passes its rest on when removed. | `ByteToMessageDecoder`, at commit `07fab5f` of Netty's repository | True. `Intake` and `RequestDecoder` guard the first, and `Doorway` uses the second. |
| Writability and `bytesBeforeWritable` follow the water marks. | `ChannelOutboundBuffer` | True. |

`SslHandler` and the allocators were not read.

## RESP

Read in `protocol-spec.md` of the `redis/docs` repository.

| assumption | verdict |
| --- | --- |
| A command is an array of bulk strings, or inline words. | True. We refuse quotes in inline commands. |
| A simple string or error holds no CR or LF, and its first word is its kind. | True. `RespWriter` replaces control characters. |
| RESP2 writes null as `$-1` and a map as a flat array; RESP3 has `_` and `%`. | True. |
| `HELLO` answers with a map of `server`, `version` and `proto`, or `NOPROTO`, and an error changes nothing. | True. Our `proto` is the version in use, where the text says the highest. |
| `INFO` may be a bulk string in RESP3. | Redis sends a verbatim string. Only the display in `redis-cli` differs. |

## fsync

| assumption | read in | verdict |
| --- | --- | --- |
| Syncing a file syncs its name. | fsync(2), man-pages 6.03 | **False.** The store and the control log synced their folders; exports, backups and secrets did not. `Durably`. No test cuts the power there. |
| `fdatasync` covers the device's cache, and the metadata that a read needs. | the same | True. |
| On ext4, syncing a new file does make its name durable, as Ratis needs. | `fs/ext4/fsync.c`, at commit `0588000` of Linux, which is old | True there, with or without a journal. No other file system was read. |
| `FileChannel.force` repeats an interrupted call, and no other. | `FileChannelImpl` | True. The store never repeats a failed sync either. |
| Closing any channel of a file can end the process's lock on it. | `FileLock` | True, and guarded in `FileDisk`. |
