package io.tidetable.wire;

import io.tidetable.wire.backup.BackupPlace;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.batch.BatchOptions;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Codecs;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import java.util.List;

/**
 * What a client sends to a node. A connection starts with the four bytes of {@link #MAGIC}. Then each message, either
 * way, is a four-byte length and its {@link Codec} form, the first being {@link Hello}. Replies come in any order, and
 * repeat the request's id.
 */
public sealed interface Request {
    int MAGIC = 0x54544331;

    /**
     * A connection to a named job starts with these four bytes and the job's number in eight. The node hands the socket to that
     * job's process, which sends one byte. The connection then starts over as any other does.
     */
    int JOB_MAGIC = 0x54544a31;

    Codecs<Request> CODECS = Codecs.exact(Request.class);
    Codec<Request> CODEC = CODECS.in(Format.CURRENT);

    long id();

    /** Answered by {@link Reply.Clock}. The account is empty on a cluster that needs no credentials. */
    @Tag(0x28b2)
    record Hello(long id, int wireVersion, String account, String secret) implements Request {}

    /** The connection's later requests are meant for this cluster, so any other refuses them. Answered by {@link Reply.Done}. */
    @Tag(0xdd1a)
    record MeantFor(long id, long cluster) implements Request {}

    /** Answered by {@link Reply.ClusterMap}. */
    @Tag(0x4246)
    record GetMap(long id) implements Request {}

    /**
     * Answered by {@link Reply.ClusterMap} once the map has a later routing version and other nodes than the client's, or else by
     * {@link Reply.Done} after that wait.
     */
    @Tag(0x7c43)
    @Since(Format.V8)
    record AwaitMembers(long id, long routingVersion, int digest, int waitMillis) implements Request {
        /** @param addresses those of a map's nodes, in its order */
        public static int digest(List<String> addresses) {
            return addresses.hashCode();
        }
    }

    /** Answered by {@link Reply.Standbys}. */
    @Tag(0x08bc)
    record GetStandbys(long id) implements Request {}

    /**
     * Answered by {@link Reply.Row}. The node waits up to {@code waitMillis} to reach {@code epoch}, and then reads its
     * newest epoch, or just that one if {@code exact}. A cluster id of another cluster is refused.
     */
    @Tag(0xcdb6)
    record Read(
            long id,
            long cluster,
            int table,
            byte[] key,
            long epoch,
            boolean exact,
            int waitMillis,
            @Since(Format.V6) ReadOptions options,
            @Since(Format.V6) Projection fields)
            implements Request {
        public Read(long id, long cluster, int table, byte[] key, long epoch, boolean exact, int waitMillis) {
            this(id, cluster, table, key, epoch, exact, waitMillis, ReadOptions.PLAIN, Projection.ALL);
        }

        public Read of(Projection chosen) {
            return new Read(id, cluster, table, key, epoch, exact, waitMillis, options, chosen);
        }

        public Read from(ReadOptions.Copy copy) {
            return with(options.from(copy));
        }

        public Read showing(ReadOptions.Updates updates, String account) {
            return with(options.showing(updates, account));
        }

        public Read with(ReadOptions other) {
            return new Read(id, cluster, table, key, epoch, exact, waitMillis, other, fields);
        }
    }

    /**
     * Many reads, each as a {@link Read}. Answered at once by {@link Reply.Rows}, which declines each read that would have to
     * wait or be refused. The client sends such a read again on its own.
     *
     * @param reads as {@code ReadList} draws them
     */
    @Tag(0xcdb7)
    record ReadRows(long id, long cluster, ReadOptions options, List<ReadTarget> targets, byte[] reads)
            implements Request {}

    record ReadTarget(int table, Projection fields) {}

    /**
     * Answered by {@link Reply.Saved}, or by {@link Reply.Judged} if it has conditions or a sum did not fit.
     *
     * @param born the cluster's epoch when this request id was first sent, or {@link #CALLER_KEY}, or {@link #datedKey}
     * @param body an encoded {@link RowUpdate}
     * @param timed whether the node logs it only before {@code beforeNanos} of its own clock. So a try that its sender has given
     *     up cannot turn up later, and overwrite the sender's next update. One that comes too late is answered by {@link Reply.Clock}.
     * @param keyMillis when the caller's key was made, if the key says so; else 0
     * @param erases whether it is an erasure's delete, which also drops the fingerprints of the row's idempotency keys
     */
    @Tag(0x24e9)
    record Update(
            long id,
            long cluster,
            long requestHigh,
            long requestLow,
            long born,
            byte[] body,
            @Since(Format.V6) boolean timed,
            @Since(Format.V6) long beforeNanos,
            @Since(Format.V6) long keyMillis,
            @Since(Format.V6) boolean erases,
            @Since(Format.V6) Turn turn)
            implements Request {
        /** The request id is a hash of the table, the row's key and a key that the caller chose. */
        public static final long CALLER_KEY = -1;

        /** The year 2100. A key with a later date only looks like a ULID, as a long order number may, and counts as one without a time. */
        public static final long LATEST_KEY_MILLIS = 4_102_444_800_000L;

        public Update(long id, long cluster, long requestHigh, long requestLow, long born, byte[] body) {
            this(id, cluster, requestHigh, requestLow, born, body, false, 0, 0, false, Turn.NONE);
        }

        public Update before(long nanos) {
            return new Update(id, cluster, requestHigh, requestLow, born, body, true, nanos, keyMillis, erases, turn);
        }

        public Update withKeyMadeAt(long millis) {
            return new Update(
                    id, cluster, requestHigh, requestLow, born, body, timed, beforeNanos, millis, erases, turn);
        }

        public Update erasing() {
            return new Update(
                    id, cluster, requestHigh, requestLow, born, body, timed, beforeNanos, keyMillis, true, turn);
        }

        public Update in(Turn place) {
            return new Update(
                    id, cluster, requestHigh, requestLow, born, body, timed, beforeNanos, keyMillis, erases, place);
        }

        /** The {@code born} of a request id that stands for a key which was made up in that epoch, and names it. */
        public static long datedKey(long epoch) {
            return CALLER_KEY - 1 - epoch;
        }

        /** The epoch in which the request id was made, unless it is a caller's key. */
        public long birth() {
            return birth(born);
        }

        public static long birth(long born) {
            return born < CALLER_KEY ? CALLER_KEY - 1 - born : born;
        }
    }

    /**
     * A {@link Packed} batch of {@code count} events that covers offsets {@code from} up to {@code to} of a stream. Any
     * node takes it. Answered by {@link Reply.Committed}, {@link Reply.Uncompared} or {@link Reply.Conflict}.
     * Batches may be pipelined to one node.
     * A batch that covers no offsets asks for the stream's position. One that covers more offsets than it has events
     * cannot be trimmed, so an overlap is a conflict.
     *
     * @param queuedMillis for how long its producer has had the batch, which makes reads stale as a backlog does; or {@link #BULK}
     * @param state becomes the stream's state if this batch is the one that takes the stream to offset {@code to}
     */
    @Tag(0x64c0)
    record Produce(
            long id,
            long cluster,
            int source,
            String stream,
            long from,
            long to,
            int count,
            byte[] events,
            int queuedMillis,
            @Since(Format.V6) StreamState state,
            @Since(Format.V6) BatchOptions options)
            implements Request {
        /**
         * The offset of a stream that takes no more batches. An empty batch up to it needs the admin right. If its
         * stream's name ends in {@link #ANY_ENDING}, it closes all streams that start so, and the cluster forgets them.
         */
        public static final long CLOSED = Long.MAX_VALUE;

        public static final String ANY_ENDING = "*";

        /** The batch takes only what live input leaves of an epoch, and its wait makes no read stale. */
        public static final int BULK = -1;

        public Produce(long id, long cluster, int source, String stream, long from, long to, int count, byte[] events) {
            this(id, cluster, source, stream, from, to, count, events, 0);
        }

        public Produce(
                long id,
                long cluster,
                int source,
                String stream,
                long from,
                long to,
                int count,
                byte[] events,
                int queuedMillis) {
            this(id, cluster, source, stream, from, to, count, events, queuedMillis, StreamState.NONE);
        }

        public Produce(
                long id,
                long cluster,
                int source,
                String stream,
                long from,
                long to,
                int count,
                byte[] events,
                int queuedMillis,
                StreamState state) {
            this(id, cluster, source, stream, from, to, count, events, queuedMillis, state, BatchOptions.PLAIN);
        }

        public Produce with(BatchOptions other) {
            return new Produce(id, cluster, source, stream, from, to, count, events, queuedMillis, state, other);
        }

        public Produce asStandalone() {
            return with(options.withStandalone(true));
        }

        public boolean standalone() {
            return options.standalone();
        }

        /** Whether its source has gained a field since it was packed, and its sender wants to pack it again then. */
        public boolean isOutdatedBy(Catalog catalog) {
            return options.sourceWidth() > 0
                    && options.sourceWidth()
                            < catalog.sources().get(source).fields().size();
        }

        public boolean bulk() {
            return queuedMillis == BULK;
        }

        public boolean closes() {
            return to == CLOSED;
        }
    }

    /**
     * A producer's word on how far it has sent. The node holds the request, and its reply is the next question, a
     * {@link Reply.WantProgressReport}. Reads are stale while an answer is overdue.
     *
     * @param producer a random number, new for each node that the producer turns to
     * @param bulk whether it sends bulk input. Its answers then do not count, and it only learns how much to send.
     * @param nanos all events that it was given before this moment, by the node's clock, lie below the offset that it was
     *     last asked about. In the first request it means nothing.
     */
    @Tag(0x8844)
    record ProgressReport(long id, long cluster, long producer, int source, String stream, boolean bulk, long nanos)
            implements Request {}

    /** The producer sends this node no more progress reports, and no other node speaks for its events below that offset. Answered by {@link Reply.Done}. */
    @Tag(0x5e97)
    record Leave(long id, long producer, long offset) implements Request {}

    /** Answered by {@link Reply.AtEpoch} with an epoch that holds everything acknowledged before this request was sent. */
    @Tag(0x8ebb)
    record Sync(long id, int waitMillis) implements Request {}

    /**
     * Answered at once by {@link Reply.AtEpoch} with the newest epoch that this node knows of. It is refused unless the node
     * has that routing version and that many members, as the asker's map does.
     *
     * @param settledTables it is also refused if the node may have acknowledged an update of one of these that the epoch lacks
     */
    @Tag(0xe6f3)
    record GetEpoch(
            long id,
            long routingVersion,
            int members,
            @Since(Format.V6) List<Integer> settledTables) implements Request {
        public GetEpoch(long id, long routingVersion, int members) {
            this(id, routingVersion, members, List.of());
        }
    }

    /**
     * Answered by {@link Reply.AtEpoch} with the newest epoch that has spread, once that is at least the given one. From the
     * moment that the answer names, no node can give an earlier epoch as current.
     *
     * @param pooled whether that need hold only for pooled reads. One silent node then does not hold up the answer.
     */
    @Tag(0xb4f3)
    record AwaitEpoch(
            long id,
            long epoch,
            int waitMillis,
            @Since(Format.V8) boolean pooled) implements Request {
        public AwaitEpoch(long id, long epoch, int waitMillis) {
            this(id, epoch, waitMillis, false);
        }
    }

    /**
     * Keeps a recent committed epoch readable on this node for a scan, or renews that lease, which each page does too.
     * A lease of 0 ends it. Answered by {@link Reply.Done}.
     */
    @Tag(0x3975)
    record Pin(long id, long scan, long epoch, int leaseMillis) implements Request {
        /** The scan that all listings at that epoch share. Nobody ends it, so a node drops it when it needs the room. */
        public static long ofListings(long epoch) {
            return ~epoch;
        }
    }

    /**
     * Ends a {@link Pin} in some partitions, which spares their writers the work and the memory of keeping its epoch. It needs the admin
     * right. Answered by {@link Reply.Done}.
     */
    @Tag(0x7b12)
    record Unpin(long id, long scan, List<Integer> partitions) implements Request {}

    /**
     * Some rows of those partitions, from their owner. Exports, listings and ordered queries all use it.
     *
     * @param limit how many rows are wanted: 1 to {@link Limits#PAGE_ROWS}, or without an order {@link #UNLIMITED}
     * @param needsLease whether a node without a read lease refuses a {@link Recent} epoch, since others may have shown later ones
     */
    @Tag(0x71e4)
    record Query(
            long id,
            At at,
            Selection rows,
            List<Integer> partitions,
            Order order,
            int limit,
            @Since(Format.V7) boolean needsLease)
            implements Request {
        /** As many rows as a reply holds. All of such a query's work waits for the time between epochs. */
        public static final int UNLIMITED = Integer.MAX_VALUE;

        public Query(long id, At at, Selection rows, List<Integer> partitions, Order order, int limit) {
            this(id, at, rows, partitions, order, limit, false);
        }

        public Query needingLease(boolean needed) {
            return new Query(id, at, rows, partitions, order, limit, needed);
        }

        /** Which epoch is read. */
        public sealed interface At {}

        /** That of a {@link Pin}. */
        @Tag(0x71e5)
        public record Pinned(long scan) implements At {}

        /** The node waits to reach that epoch, and then reads its newest, or just that one if {@code exact}. An older exact epoch needs the {@link Pin#ofListings pin of listings}. */
        @Tag(0x71e6)
        public record Recent(long epoch, boolean exact) implements At {}

        /** Which rows come first. */
        public sealed interface Order {}

        /**
         * Partition by partition, from that {@link Partitioning#rank} of the first on. Answered by {@link Reply.Parts}, which may have
         * more rows than the limit, or fewer.
         */
        @Tag(0x71e7)
        public record FromRank(long rank) implements Order {}

        /** Answered by {@link Reply.Top}. */
        @Tag(0x71e8)
        public record ByField(TopRows.Order order) implements Order {}
    }

    /**
     * Some records of one shard of an output, from its owner. Answered by {@link Reply.OutputSlice}.
     *
     * @param fromEpoch records of earlier epochs are left out
     * @param offset the number of the first record that is wanted, or {@link #OLDEST}
     * @param records about how many are wanted
     * @param epoch the node waits up to {@code waitMillis} to reach this one
     */
    @Tag(0x3257)
    record ReadOutput(
            long id,
            long cluster,
            int table,
            int shard,
            long fromEpoch,
            long offset,
            int records,
            long epoch,
            int waitMillis)
            implements Request {
        public static final long OLDEST = -1;
    }

    /**
     * Asks a partition's owner for keys that were used after one epoch and up to another, and for a page of the fingerprints of all
     * keys up to that epoch. It needs the admin right. Answered by {@link Reply.Keys}.
     *
     * @param position where that page starts: 0, or the last reply's {@code next}
     */
    @Tag(0x4631)
    record ScanKeys(
            long id,
            int partition,
            long after,
            long epoch,
            @Since(Format.V6) long position) implements Request {
        public ScanKeys(long id, int partition, long after, long epoch) {
            this(id, partition, after, epoch, 0);
        }
    }

    /** Has a partition's owner remember a backup's keys. It needs the admin right. Answered by {@link Reply.Judged}, whose verdict means nothing. */
    @Tag(0x2582)
    record RestoreKeys(long id, UsedKeys used) implements Request {}

    /** Answered by {@link Reply.Streams} with some streams' positions at the scan's epoch, or with none after the last. */
    @Tag(0x4396)
    record ScanStreams(long id, long scan, int first) implements Request {}

    /** As {@link ScanStreams}, but answered by {@link Reply.Checksums}. */
    @Tag(0xb273)
    record ScanChecksums(long id, long scan, int first) implements Request {}

    /** Starts a stream where a backup has it. It needs the admin right, and is answered as an empty {@link Produce} is. */
    @Tag(0x9b8e)
    record RestoreStream(long id, long cluster, Reply.StreamChecksums stream) implements Request {}

    /** Answered by {@link Reply.UsageReport}, for the node that is asked. */
    @Tag(0x880b)
    record GetUsage(long id) implements ForProcess {}

    /** Requests that any node passes on to the controller. */
    sealed interface ForController extends Request
            permits AdminRequest, GetStatus, GetPurge, GetErasures, GetTicket, Ticketed, GetJointErasure {}

    /** Answered by {@link Reply.StatusReport}: the node's own view if it reaches no controller. */
    @Tag(0x12c8)
    record GetStatus(long id) implements ForController {}

    /**
     * Answered by {@link Reply.PurgeProgress}, for the {@link AdminRequest.Purge} of that epoch. It needs the admin right.
     *
     * @param onlyHere whether the caller knows that the erasure of that number may have gone on into other jobs
     */
    @Tag(0x3b15)
    record GetPurge(long id, long epoch, @Since(Format.V8) boolean onlyHere) implements ForController {
        public GetPurge(long id, long epoch) {
            this(id, epoch, true);
        }
    }

    /** Asks a partition's owner, who answers with {@link Reply.ErasedIds} once it knows that epoch. It needs the admin right. */
    @Tag(0x3b17)
    record GetErasedIds(long id, int partition, long epoch) implements Request {}

    /** Answered by {@link Reply.Erasures}. It needs the admin right. */
    @Tag(0x3b16)
    record GetErasures(long id) implements ForController {}

    /** Answered by {@link Reply.Ticket}. It needs the admin right. */
    @Tag(0xade2)
    record GetTicket(long id) implements ForController {}

    /**
     * An admin request that takes effect at most once, and not after one on the same subject with a later ticket. A ticket of an
     * earlier controller is refused with {@link Refusal#EPOCH_GONE}.
     */
    @Tag(0x48cb)
    record Ticketed(AdminRequest request, long takeover, long number) implements ForController {
        @Override
        public long id() {
            return request.id();
        }
    }

    /**
     * An update for another node to pass on, since its sender cannot reach the owner of that partition. It is answered as the owner
     * answers. Its time limit is on the clock of the node that is asked.
     */
    @Tag(0x6a22)
    @Since(Format.V8)
    record Detour(int partition, Update update) implements Request {
        @Override
        public long id() {
            return update.id();
        }
    }

    /**
     * A delete whose sender knows that its table has been dropped or replaced. Such a table takes no other write, because any other
     * sender means the table that has the name now.
     */
    @Tag(0x71ea)
    record DeleteDropped(Update update) implements Request {
        @Override
        public long id() {
            return update.id();
        }
    }

    /**
     * Answered by {@link Reply.ErasureParts}. It needs the admin right.
     *
     * @param readsKept whether the caller can read the tables that the erasure has found since it began
     */
    @Tag(0x6a15)
    record GetJointErasure(
            long id, long number, @Since(Format.V8) boolean readsKept) implements ForController {}

    /** Requests that the process which is asked answers by itself, without the protocol. */
    sealed interface ForProcess extends Request {}

    /** Loads a new job in a process of its own with that memory. It needs the admin right. Answered by {@link Reply.CheckedJob}. */
    @Tag(0x6a16)
    record CheckJob(long id, JobSpec job, long memoryBytes) implements ForProcess {}

    /** It needs the admin right. Answered by {@link Reply.Room}. */
    @Tag(0x6a17)
    record GetRoom(long id) implements ForProcess {}

    /** Answered by {@link Reply.Metrics}. */
    @Tag(0x6a18)
    record GetMetrics(long id) implements ForProcess {}

    /**
     * Starts a task unless it has been started, and waits a moment for its end. The process gives up a task that nobody asks about
     * any more. It needs the admin right. Answered by {@link Reply.BackupTaskState}.
     *
     * @param number a random one, which is the same in all requests about the task
     */
    @Tag(0x7b10)
    record RunBackupTask(long id, long number, BackupPlace place, BackupTask task) implements Request {}

    /** Asks for the batch time of a recent committed epoch. The answer is a {@link Reply.EpochTime}. */
    @Tag(0x6a9d)
    @Since(Format.V8)
    record GetEpochTime(long id, long epoch) implements Request {}
}
