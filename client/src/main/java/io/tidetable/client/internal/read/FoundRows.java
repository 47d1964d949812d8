package io.tidetable.client.internal.read;

import io.tidetable.client.RefusedException;
import io.tidetable.client.RowSet;
import io.tidetable.client.Schema;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The answers that a {@link MultiRead} has so far. A row that is read again replaces the earlier one. */
final class FoundRows implements RowSet {
    static final long NO_EPOCH = -1;

    private static final int MISSING = -1;
    private static final int MAX_GUESSED_BYTES = 256 << 10;

    private final long[] epochs;
    private final boolean[] stale;
    private final Schema[] schemas;
    private final int[] starts;
    private final int[] lengths;
    private @Nullable RefusedException @Nullable [] failures;
    private byte[] bytes = {};
    private int end;
    private int liveBytes;
    private long sizeBytes;
    private long highestEpoch;

    FoundRows(int size) {
        epochs = new long[size];
        stale = new boolean[size];
        schemas = new Schema[size];
        starts = new int[size];
        lengths = new int[size];
        Arrays.fill(epochs, NO_EPOCH);
        Arrays.fill(lengths, MISSING);
    }

    /** Takes an answer, which says that there is no such row unless {@link #fill} follows. */
    void answer(int place, long epoch, boolean isStale, Schema schema) {
        if (found(place)) {
            liveBytes -= lengths[place];
            sizeBytes -= sizeBytes(place);
            lengths[place] = MISSING;
        }
        epochs[place] = epoch;
        stale[place] = isStale;
        schemas[place] = schema;
        highestEpoch = Math.max(highestEpoch, epoch);
    }

    void fill(int place, byte[] row, int from, int length) {
        if (length > bytes.length - end) makeRoom(length);
        System.arraycopy(row, from, bytes, end, length);
        starts[place] = end;
        lengths[place] = length;
        end += length;
        liveBytes += length;
        sizeBytes += sizeBytes(place);
    }

    private long sizeBytes(int place) {
        Schema schema = schemas[place];
        return Math.max(
                schema.shownBytes(lengths[place]),
                (long) Long.BYTES * schema.fields().size());
    }

    void fail(int place, RefusedException failure) {
        if (failures == null) failures = new RefusedException[size()];
        failures[place] = failure;
    }

    /** Whether the read has neither failed nor been answered at the highest epoch. */
    boolean isBehind(int place) {
        return epochs[place] < highestEpoch && failure(place) == null;
    }

    /** The first row suggests how large the others are. Rows that were replaced are left behind. */
    private void makeRoom(int length) {
        long needed = (long) liveBytes + length;
        long guessed = size() == 1 ? 0 : Math.min((length + length / 2 + 4L) * size(), MAX_GUESSED_BYTES);
        if (needed > Integer.MAX_VALUE / 2)
            throw RefusedException.invalid("these rows are over 1 GiB together: ask for fewer at a time");
        byte[] old = bytes;
        bytes = new byte[(int) Math.max(needed + liveBytes, guessed)];
        end = 0;
        for (int place = 0; old.length > 0 && place < size(); place++) {
            if (!found(place)) continue;
            System.arraycopy(old, starts[place], bytes, end, lengths[place]);
            starts[place] = end;
            end += lengths[place];
        }
    }

    @Override
    public int size() {
        return epochs.length;
    }

    @Override
    public long epoch() {
        return highestEpoch;
    }

    @Override
    public boolean stale(int place) {
        return stale[place];
    }

    @Override
    public @Nullable RefusedException failure(int place) {
        return failures == null ? null : failures[place];
    }

    @Override
    public boolean found(int place) {
        return lengths[place] != MISSING;
    }

    @Override
    public Schema schema(int place) {
        return schemas[place];
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int start(int place) {
        return starts[place];
    }

    @Override
    public int end(int place) {
        return starts[place] + lengths[place];
    }

    @Override
    public long sizeBytes() {
        return sizeBytes;
    }
}
