package io.tidetable.wire;

import io.tidetable.wire.backup.TaskState;
import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Codecs;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.Tag;
import io.tidetable.wire.erasure.ErasureState;
import io.tidetable.wire.erasure.KeyField;
import io.tidetable.wire.erasure.KeyHolder;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobNames;
import io.tidetable.wire.jobs.JointErasure;
import java.util.List;

/** What a node answers. Any request may get {@link Refused}, and any write {@link Unknown}. */
public sealed interface Reply {
    Codecs<Reply> CODECS = Codecs.lossy(Reply.class);
    Codec<Reply> CODEC = CODECS.in(Format.CURRENT);

    long id();

    @Tag(0x97a2)
    record Done(long id) implements Reply {}

    /** Comes before the answer to the hello of a newer client. From then on, both use the format of that number. It never grows. */
    @Tag(0x5e01)
    @Since(Format.V8)
    record OlderNode(long id, int format) implements Reply {}

    /** The node's monotonic clock. It welcomes a client, or says that an update came too late and was not logged. */
    @Tag(0xebee)
    record Clock(long id, long nanos) implements Reply {}

    /** This try of an update was not looked at, because the owner has not logged the {@link Turn} before it. */
    @Tag(0x7e2d)
    record OutOfTurn(long id) implements Reply {}

    /** Sent unasked, with id 0: whether the node is short of processor time, and wants this connection's requests to share packets. */
    @Tag(0x6a71)
    record Gather(long id, boolean wanted) implements Reply {}

    /**
     * @param catalogVersion that of the job which ran the epoch, or of a later one
     * @param unfinishedTables the numbers of the tables that are not whole at the epoch
     */
    @Tag(0x6a9e)
    @Since(Format.V8)
    record EpochTime(
            long id,
            long timeMillis,
            int catalogVersion,
            @Since(Format.V9) List<Integer> unfinishedTables) implements Reply {}

    /** @param revealedInNanos for a {@link Request.AwaitEpoch}: for how much longer some node may give pooled reads the epoch before */
    @Tag(0x1ff6)
    record AtEpoch(long id, long epoch, @Since(Format.V6) long revealedInNanos) implements Reply {
        public AtEpoch(long id, long epoch) {
            this(id, epoch, 0);
        }
    }

    /**
     * @param owners for each partition an index into {@code nodes}, or -1 while it has no owner
     * @param cutOff whether the node is cut off. The cluster may then have gone on to other owners, epochs and schemas.
     * @param jobs the named jobs, if this is the map of the job main
     * @param withheld the catalog gives no fields for these, since the asker has no right on them
     */
    @Tag(0xfd22)
    record ClusterMap(
            long id,
            long cluster,
            long generation,
            long epoch,
            int intervalMillis,
            List<Endpoint> nodes,
            List<Integer> owners,
            Catalog catalog,
            @Since(Format.V6) boolean cutOff,
            @Since(Format.V6) JobDirectory jobs,
            @Since(Format.V6) Withheld withheld)
            implements Reply {
        public ClusterMap withholding(Catalog shown, Withheld names) {
            return new ClusterMap(
                    id, cluster, generation, epoch, intervalMillis, nodes, owners, shown, cutOff, jobs, names);
        }

        public ClusterMap(
                long id,
                long cluster,
                long routingVersion,
                long epoch,
                int intervalMillis,
                List<Endpoint> nodes,
                List<Integer> owners,
                Catalog catalog) {
            this(
                    id,
                    cluster,
                    routingVersion,
                    epoch,
                    intervalMillis,
                    nodes,
                    owners,
                    catalog,
                    false,
                    JobDirectory.EMPTY,
                    Withheld.NOTHING);
        }
    }

    record Withheld(List<String> tables, List<String> sources) {
        public static final Withheld NOTHING = new Withheld(List.of(), List.of());
    }

    record Endpoint(String node, String address) {}

    /** @param standbys for each partition an index into {@code addresses}, or -1; empty if the cluster keeps none */
    @Tag(0x8786)
    record Standbys(long id, long routingVersion, List<String> addresses, List<Integer> standbys) implements Reply {}

    /** @param row the {@link Packed} fields, if {@code found} */
    @Tag(0x41ba)
    record Row(long id, long epoch, boolean stale, int catalogVersion, boolean found, byte[] row) implements Reply {}

    /** @param rows as {@code RowList} describes them */
    @Tag(0x41bb)
    record Rows(long id, long epoch, boolean stale, int catalogVersion, int answered, byte[] rows) implements Reply {}

    /**
     * On three disks. It takes effect in the first committed epoch at or after the stamp, in order of position.
     *
     * @param epochs for how long after the stamp a repeat of the update gets this answer again
     * @param keysKnownSinceMillis how far back the row's partition knows callers' keys, or 0 if it has forgotten none
     */
    @Tag(0xa8e2)
    record Saved(
            long id,
            long stamp,
            long position,
            long epochs,
            @Since(Format.V6) long keysKnownSinceMillis) implements Reply {
        public Saved(long id, long stamp, long position, long epochs) {
            this(id, stamp, position, epochs, 0);
        }
    }

    /**
     * The answer to a conditional update, or to one whose sum did not fit, once its epoch has committed.
     *
     * @param epoch a committed epoch, no earlier than the one that judged it
     * @param remembered for how many epochs after the stamp a repeat gets this verdict again
     */
    @Tag(0x604d)
    record Judged(
            long id,
            boolean applied,
            long epoch,
            long stamp,
            long position,
            long remembered,
            @Since(Format.V6) long keysKnownSinceMillis)
            implements Reply {}

    /**
     * The whole batch is committed.
     *
     * @param epoch a committed epoch that holds it
     * @param marks the stream's latest commits, oldest first, from which a producer learns each event's epoch
     * @param state the stream's state at {@code nextOffset}
     */
    @Tag(0x175c)
    record Committed(
            long id,
            long epoch,
            long nextOffset,
            List<Mark> marks,
            @Since(Format.V6) StreamState state) implements Reply {
        public Committed(long id, long epoch, long nextOffset, List<Mark> marks) {
            this(id, epoch, nextOffset, marks, StreamState.NONE);
        }
    }

    /**
     * The offsets {@code from} up to {@code to} were taken earlier, by events that can no longer be compared with the batch's.
     * Nothing of a standalone batch was applied now. Of a producer's batch, the events at free offsets were.
     *
     * @param whole first the checksum of all of the stream, with which a sender of all of it can compare, or of none of it if it
     *     has no such checksum. Then those of the ranges at the batch's offsets where either the range or the batch skips some.
     */
    @Tag(0xa1d8)
    record Uncompared(Committed stream, long from, long to, List<Checksum> whole) implements Reply {
        @Override
        public long id() {
            return stream.id();
        }
    }

    /** The CRC32C of a stream's packed events from one offset up to another. */
    record Checksum(long from, long to, long crc32c) {
        /** What stands for the CRC of a range that skips offsets. It still tells two ranges apart that compete for them. */
        public static long ofSkipping(long crc32c) {
            return -1 - crc32c;
        }

        public boolean skips() {
            return crc32c < 0;
        }
    }

    /** That epoch took the stream from one offset up to another. */
    record Mark(long epoch, long from, long to) {}

    /**
     * Asks when the producer was given its first event at or after that offset.
     *
     * @param clockNanos the node's monotonic clock
     * @param windowBytes the producer should send no further batch while this much is unanswered
     */
    @Tag(0x7814)
    record WantProgressReport(long id, long clockNanos, long offset, long windowBytes) implements Reply {}

    /** The batch leaves a gap or, if {@code differs}, is not what was committed there. Nothing of it was applied. */
    @Tag(0x8ff2)
    record Conflict(long id, long nextOffset, boolean differs, String message) implements Reply {}

    /**
     * Rows of one partition.
     *
     * @param rows for each row, a varint length and the key, then a varint length and the {@link Packed} fields
     * @param next the rank that the partition's following rows start from, or {@link #END}
     */
    record Part(byte[] rows, long next) {
        public static final long END = 1L << Integer.SIZE;

        public boolean isLast() {
            return next == END;
        }
    }

    /** @param parts one or more. After a partition's last part comes the first of the query's next partition. */
    @Tag(0x71ea)
    record Parts(
            long id, List<Part> parts, @Since(Format.V7) boolean stale) implements Reply {}

    /** The first rows of all the query's partitions, in its order. */
    @Tag(0x71eb)
    record Top(long id, long epoch, boolean stale, int catalogVersion, List<TopRows.Entry> rows) implements Reply {}

    /**
     * @param epoch the committed epoch at which the shard was read
     * @param complete the batches hold all wanted records that are kept, up to and including this epoch
     * @param first the number of the first record of the batches
     * @param end the number of the shard's next record
     * @param lostThrough the last epoch with a wanted record that is no longer kept, or 0
     */
    @Tag(0x54f1)
    record OutputSlice(
            long id,
            long epoch,
            boolean stale,
            int catalogVersion,
            long complete,
            long first,
            long end,
            long lostThrough,
            List<OutputBatch> batches)
            implements Reply {}

    /** @param records a {@link Packed} batch, all of that epoch */
    record OutputBatch(long epoch, long timeMillis, byte[] records) {}

    @Tag(0x38d3)
    record Streams(long id, List<StreamOffset> streams) implements Reply {}

    record StreamOffset(
            int source,
            String stream,
            long nextOffset,
            @Since(Format.V6) StreamState state) {
        public StreamOffset(int source, String stream, long nextOffset) {
            this(source, stream, nextOffset, StreamState.NONE);
        }
    }

    @Tag(0x4c70)
    record Checksums(long id, List<StreamChecksums> streams) implements Reply {}

    /**
     * Where a stream stands, with all that resends are compared with.
     *
     * @param owner the account that owns it, or ""
     */
    record StreamChecksums(
            StreamOffset position,
            List<Checksum> checksums,
            @Since(Format.V7) String owner) {
        public StreamChecksums(StreamOffset position, List<Checksum> checksums) {
            this(position, checksums, "");
        }
    }

    /**
     * @param through the last epoch whose keys are among these
     * @param next the position of the next page of fingerprints, or {@code FingerprintPage.END}
     */
    @Tag(0xa214)
    record Keys(
            long id,
            UsedKeys used,
            long through,
            @Since(Format.V6) long next) implements Reply {}

    @Tag(0x27e6)
    record StatusReport(long id, Status status) implements Reply {}

    /**
     * A purge is over when no node is left.
     *
     * @param partitions how many have yet to write a base, before which no node can start
     * @param nodes those, up or down, that have yet to remove their older files
     * @param holders what its erasure waits for, after which there is another purge
     * @param needsKeys whether records wait, and the controller lacks the erased rows
     */
    @Tag(0xabd8)
    record PurgeProgress(
            long id,
            int partitions,
            List<String> nodes,
            @Since(Format.V6) List<KeyHolder> holders,
            @Since(Format.V6) boolean needsKeys)
            implements Reply {}

    /**
     * @param timeMillis the batch time of the newest committed epoch
     * @param purgeEpoch that of the last purge that an erasure has started, or 0
     */
    @Tag(0xabd9)
    record Erasures(
            long id,
            long timeMillis,
            List<PendingErasure> pending,
            @Since(Format.V6) long purgeEpoch,
            @Since(Format.V7) List<JointErasure.WithRows> awaiting)
            implements Reply {}

    @Tag(0x7b11)
    record BackupTaskState(long id, TaskState state) implements Reply {}

    /**
     * The request ids that a partition still holds of erased rows' updates under their callers' keys.
     *
     * @param oldestStamp the largest long if it holds none
     * @param untilMillis the batch time until which some stay at least
     * @param strayHomes the partitions of whose rows it may hold idempotency keys too, since a restore did not know those keys' rows
     */
    @Tag(0xabda)
    record ErasedIds(long id, long oldestStamp, long untilMillis, List<Integer> strayHomes) implements Reply {}

    /** @param rows none unless records wait for the watermark and the controller has them */
    record PendingErasure(ErasureState state, List<ErasureState.Row> rows) {}

    @Tag(0xa5d8)
    record KeyFields(long id, List<KeyField> fields) implements Reply {}

    /** @param takeover tells the controller that gave it out from all others */
    @Tag(0x572c)
    record Ticket(long id, long takeover, long number) implements Reply {}

    @Tag(0xea15)
    record UsageReport(long id, Usage usage) implements Reply {}

    /** @param openStarts a sentence for each Kafka topic whose first offsets have yet to commit */
    @Tag(0x23a4)
    record CurrentJob(
            long id,
            int version,
            JobSpec job,
            @Since(Format.V7) List<String> openStarts) implements Reply {}

    @Tag(0x6a20)
    record CheckedJob(long id, JobNames names) implements Reply {}

    /**
     * @param limitBytes the node's memory-limit, which covers all its jobs
     * @param spareBytes how much of that the job main can do without
     * @param jobs the numbers of the named jobs that have a process or data on the node
     */
    @Tag(0x6a21)
    record Room(long id, long limitBytes, long spareBytes, List<Long> jobs) implements Reply {}

    /** @param text one process's own meters, in Prometheus's text format */
    @Tag(0x6a22)
    record Metrics(long id, byte[] text) implements Reply {}

    @Tag(0x6a23)
    record ErasureParts(
            long id, JointErasure erasure, @Since(Format.V7) boolean needsKeys) implements Reply {}

    /** This request changed nothing, and never will. */
    @Tag(0xbab0)
    record Refused(
            long id,
            Refusal reason,
            String message,
            @Since(Format.V6) RefusalDetail detail) implements Reply {
        public Refused(long id, Refusal reason, String message) {
            this(id, reason, message, RefusalDetail.NONE);
        }
    }

    /** This write may or may not take effect. */
    @Tag(0x442a)
    record Unknown(long id, String message) implements Reply {}
}
