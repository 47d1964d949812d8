package io.tidetable.engine.store.row;

import io.tidetable.wire.FieldType;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.TopRows;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of one order for each value of a field. A value goes by a hash, and two with the same hash only share their bounds. One thread
 * writes it, and others may read beside that one.
 */
final class Groups {
    private static final int MOST = 256;
    private static final int SLOTS = 2 * MOST;

    /** It is never written. */
    private final ScoreBounds ofNoRows;

    private final Scores values;
    private final int keeps;
    private final long[] ids = new long[SLOTS];
    private final AtomicReferenceArray<@Nullable ScoreBounds> bounds = new AtomicReferenceArray<>(SLOTS);

    private int count;
    private volatile boolean leftSomeOut;

    Groups(RowLayout layout, int field, int keeps) {
        values = new Scores(layout, new TopRows.Order(field, true));
        this.keeps = keeps;
        ofNoRows = new ScoreBounds(keeps);
    }

    /** The id of a packed value. */
    static long idOf(FieldType type, byte[] value) {
        var in = new PackedReader(value, 0, value.length);
        if (type == FieldType.INTEGER) return Packed.unzigzag(in.varint());
        if (type != FieldType.STRING && type != FieldType.BYTES) return in.varint();
        int length = in.length();
        return length == 0 ? 0 : Partitioning.hash(value, in.position(), length);
    }

    long idOf(long row) {
        return values.identity(row);
    }

    @SuppressWarnings("ReferenceEquality")
    void note(int hash, long row, long score) {
        long id = idOf(row);
        int slot = slotOf(id);
        ScoreBounds before = bounds.get(slot);
        if (before == null && count == MOST) {
            if (!leftSomeOut) leftSomeOut = true;
        } else if (before == null) {
            count++;
            ids[slot] = id;
            bounds.set(slot, new ScoreBounds(keeps).with(hash, score));
        } else {
            ScoreBounds after = before.with(hash, score);
            if (after != before) bounds.set(slot, after);
        }
    }

    /** Null if that value may have come after there was no more room. */
    @Nullable
    ScoreBounds of(long id) {
        int slot = slotOf(id);
        ScoreBounds found = bounds.get(slot);
        // The writer may have just given a free slot to another value.
        if (found != null && ids[slot] == id) return found;
        return leftSomeOut ? null : ofNoRows;
    }

    private int slotOf(long id) {
        int slot = (int) ((id * 0x9e3779b97f4a7c15L) >>> Integer.SIZE) & (SLOTS - 1);
        while (bounds.get(slot) != null && ids[slot] != id) slot = (slot + 1) & (SLOTS - 1);
        return slot;
    }
}
