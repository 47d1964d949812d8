package io.tidetable.engine.window;

import io.tidetable.wire.Packed;
import java.util.Arrays;

/**
 * Packs panes, in descending order, so that each field's newest step comes first. Rows store this form, in varints:
 *
 * <pre>
 * pane:  how far it lies below the one before, or below 2^50 | its cells | 0
 * cell:  1 + how far its slot lies above the one before, or above 0 | its value, zigzagged
 * </pre>
 */
final class PaneWriter implements CellSink {
    static final long TOP = 1L << (Cells.TAG_BITS + Cells.STEP_BITS);

    private static final int ROOM = 32;

    private byte[] bytes = new byte[256];
    private int size;
    private long written;
    private long pane;
    private boolean started;
    private int slot;

    void clear() {
        size = 0;
        written = TOP;
        started = false;
    }

    void start(long next) {
        pane = next;
        slot = 0;
    }

    @Override
    public void add(int next, long value) {
        prepare(0);
        size = Packed.putVarint(bytes, size, 1L + next - slot);
        size = Packed.putVarint(bytes, size, Packed.zigzag(value));
        slot = next;
    }

    /** Gives the pane all its cells at once. */
    void addPacked(byte[] cells, int from, int length) {
        prepare(length);
        System.arraycopy(cells, from, bytes, size, length);
        size += length;
    }

    private void prepare(int length) {
        if (size + length + ROOM > bytes.length) bytes = Arrays.copyOf(bytes, 2 * (bytes.length + length));
        if (!started) size = Packed.putVarint(bytes, size, written - pane);
        started = true;
    }

    /** Returns whether the pane has any cell. If not, it is left out. */
    boolean end() {
        if (!started) return false;
        bytes[size++] = 0;
        written = pane;
        started = false;
        return true;
    }

    int size() {
        return size;
    }

    byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }
}
