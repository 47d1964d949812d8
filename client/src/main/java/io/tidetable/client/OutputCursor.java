package io.tidetable.client;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Request;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.codec.Varint;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A reader's place in an output. It is a value: the cluster keeps nothing for a reader, and any client can go on from it.
 * To take each record exactly once, save a page's cursor together with what was done with its records.
 */
public final class OutputCursor {
    private static final int FORMAT = 1;
    private static final int OWN_NUMBERS = 5;

    /** 0 for a cursor that has not been used yet, and so fits any output. */
    private final long cluster;

    /** If it is unused: one more than the number of the job whose "now" it is, or else 0. */
    private final int table;

    private final long fromEpoch;
    private final long completeEpoch;
    private final long[] offsets;

    private OutputCursor(long cluster, int table, long fromEpoch, long completeEpoch, long[] offsets) {
        this.cluster = cluster;
        this.table = table;
        this.fromEpoch = fromEpoch;
        this.completeEpoch = completeEpoch;
        this.offsets = offsets;
    }

    /** At the oldest record that is still kept. */
    public static OutputCursor oldest() {
        return unused(0, Request.ReadOutput.OLDEST);
    }

    /** At the first record of that epoch or a later one. To go on from a snapshot, give the epoch after its own. */
    public static OutputCursor fromEpoch(long epoch) {
        if (epoch < 0) throw RefusedException.invalid("an epoch is not negative");
        return epoch <= 1 ? unused(1, 0) : unused(epoch, Request.ReadOutput.OLDEST);
    }

    /** In a restored cluster, after the backup's records and before all others. */
    public static OutputCursor afterRestored() {
        return fromEpoch(Outputs.RESTORED_EPOCH + 1);
    }

    /**
     * The place that a user names: "oldest", an epoch, or "now", which is after all that has been acknowledged so far.
     * "now" fits only the outputs of the session's own job, so take the session from {@link Tidetable#job} for a named job's.
     *
     * @throws RefusedException INVALID for any other text
     */
    public static CompletableFuture<OutputCursor> from(String place, Session session) {
        if (place.equals("now"))
            return session.syncAsync().thenApply(epoch -> fromEpoch(epoch + 1).onlyFor(session.jobId()));
        if (place.equals("oldest")) return CompletableFuture.completedFuture(oldest());
        if (!place.matches("[0-9]{1,18}")) throw RefusedException.invalid("from is oldest, now or an epoch");
        return CompletableFuture.completedFuture(fromEpoch(Long.parseLong(place)));
    }

    /** @throws RefusedException INVALID if the text is not what {@link #toString} gave */
    public static OutputCursor parse(String text) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            var in = new PackedReader(bytes, 0, bytes.length);
            long[] numbers = LongStream.range(0, OWN_NUMBERS + Outputs.SHARDS)
                    .map(i -> Packed.unzigzag(in.varint()))
                    .toArray();
            var cursor = new OutputCursor(
                    numbers[1],
                    (int) numbers[2],
                    numbers[3],
                    numbers[4],
                    Arrays.copyOfRange(numbers, OWN_NUMBERS, numbers.length));
            if (cursor.toString().equals(text)) return cursor;
        } catch (IllegalArgumentException | MalformedException e) {
            throw notOne();
        }
        throw notOne();
    }

    /** The id of the cluster whose output it has been used for, or 0 if for none yet. */
    public long cluster() {
        return cluster;
    }

    /** All records of this epoch and of earlier ones lie behind the cursor. */
    public long completeEpoch() {
        return completeEpoch;
    }

    /** Records of earlier epochs are not wanted. */
    public long fromEpoch() {
        return fromEpoch;
    }

    /** The number of the shard's next record, or {@link Request.ReadOutput#OLDEST}. */
    public long offset(int shard) {
        return offsets[shard];
    }

    /** @throws RefusedException if it has been used for any other output */
    public void requireOf(long readCluster, int readTable) {
        if (cluster != 0 && cluster != readCluster)
            throw new RefusedException(
                    Refusal.OTHER_CLUSTER,
                    "this cursor is of another cluster; after a restore, start again at the oldest record");
        if (cluster != 0 && table != readTable) throw RefusedException.invalid("this cursor is of another output");
    }

    /** @throws RefusedException if it starts at another job's "now", whose epoch means nothing in this job */
    public void requireOf(JobId job) {
        if (cluster == 0 && table != 0 && table != job.number() + 1)
            throw RefusedException.invalid(
                    "this cursor starts at another job's \"now\": make it with client.job(\"%s\").session()"
                            .formatted(job.name()));
    }

    private OutputCursor onlyFor(JobId job) {
        return new OutputCursor(0, Math.toIntExact(job.number() + 1), fromEpoch, completeEpoch, offsets);
    }

    /** An unused cursor may name an epoch that has yet to come, so only a read says how far it is complete. */
    public OutputCursor movedTo(long readCluster, int readTable, long complete, long[] nextOffsets) {
        return new OutputCursor(
                readCluster,
                readTable,
                fromEpoch,
                Math.max(cluster == 0 ? 0 : completeEpoch, complete),
                nextOffsets.clone());
    }

    /** The place before these records, which must be the last that this cursor has passed. */
    public OutputCursor before(List<OutputRecord> last) {
        if (last.isEmpty()) return this;
        long[] earlier = offsets.clone();
        for (OutputRecord record : last) earlier[record.shard()]--;
        return new OutputCursor(
                cluster, table, fromEpoch, Math.min(completeEpoch, last.get(0).epoch() - 1), earlier);
    }

    /** Safe in a URL. It ends in a checksum, since a cursor that was cut or mistyped would skip records. */
    @Override
    public String toString() {
        long[] numbers = LongStream.concat(
                        LongStream.of(FORMAT, cluster, table, fromEpoch, completeEpoch), Arrays.stream(offsets))
                .toArray();
        byte[] bytes = new byte[(numbers.length + 1) * Varint.varintSize(-1)];
        int end = 0;
        for (long number : numbers) end = Packed.putVarint(bytes, end, Packed.zigzag(number));
        end = Packed.putVarint(bytes, end, Partitioning.hash(bytes, 0, end) >>> Integer.SIZE);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Arrays.copyOf(bytes, end));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof OutputCursor && toString().equals(other.toString());
    }

    @Override
    public int hashCode() {
        return toString().hashCode();
    }

    private static OutputCursor unused(long fromEpoch, long offset) {
        long[] offsets = new long[Outputs.SHARDS];
        Arrays.fill(offsets, offset);
        return new OutputCursor(0, 0, fromEpoch, Math.max(0, fromEpoch - 1), offsets);
    }

    private static RefusedException notOne() {
        return RefusedException.invalid("that is not an output's cursor");
    }
}
