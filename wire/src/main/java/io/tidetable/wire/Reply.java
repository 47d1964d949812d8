package io.tidetable.wire;

import java.util.List;

/** What a node answers. Any request may get {@link Refused}, and any write {@link Unknown}. */
public sealed interface Reply {
    Codec<Reply> CODEC = Codec.of(Reply.class);

    long id();

    record Done(long id) implements Reply {}

    record AtEpoch(long id, long epoch) implements Reply {}

    /** @param owners for each partition an index into {@code nodes}, or -1 while it has no owner */
    record ClusterMap(
            long id,
            long cluster,
            long generation,
            long epoch,
            int intervalMillis,
            List<Endpoint> nodes,
            List<Integer> owners,
            Catalog catalog)
            implements Reply {}

    record Endpoint(String node, String address) {}

    /** @param row the {@link Packed} fields, if {@code found} */
    record Row(long id, long epoch, boolean stale, int catalogVersion, boolean found, byte[] row) implements Reply {}

    /** On three disks. It takes effect in the first committed epoch at or after the stamp, in order of position. */
    record Saved(long id, long stamp, long position) implements Reply {}

    /**
     * The whole batch is committed.
     *
     * @param epoch a committed epoch that holds it
     * @param marks the stream's latest commits, oldest first, from which a producer learns each event's epoch
     */
    record Committed(long id, long epoch, long nextOffset, List<Mark> marks) implements Reply {}

    /** That epoch took the stream from one offset up to another. */
    record Mark(long epoch, long from, long to) {}

    /** The batch leaves a gap or, if {@code differs}, is not what was committed there. Nothing of it was applied. */
    record Conflict(long id, long nextOffset, boolean differs, String message) implements Reply {}

    /** @param rows for each row, a varint length and the key, then a varint length and the {@link Packed} fields */
    record Page(long id, byte[] rows, boolean last) implements Reply {}

    record Streams(long id, List<StreamOffset> streams) implements Reply {}

    record StreamOffset(int source, String stream, long nextOffset) {}

    record StatusReport(long id, Status status) implements Reply {}

    record UsageReport(long id, Usage usage) implements Reply {}

    record CurrentJob(long id, int version, JobSpec job) implements Reply {}

    /** This request changed nothing, and never will. */
    record Refused(long id, Refusal reason, String message) implements Reply {}

    /** This write may or may not take effect. */
    record Unknown(long id, String message) implements Reply {}
}
