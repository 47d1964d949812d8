package io.tidetable.engine.window;

import io.tidetable.wire.Packed;

/** Reads what a {@link PaneWriter} has packed, cell by cell. */
final class PaneReader {
    static final long END = -1;

    private final byte[] bytes;
    private int at;
    private long pane = PaneWriter.TOP;
    /** Where the pane's cells start, and where the last pane's did and ended. */
    private int start, lastStart, lastEnd;

    private int slot;
    private long value;

    PaneReader(byte[] bytes) {
        this.bytes = bytes;
        startPane();
    }

    /** The pane whose cells come next, or {@link #END}. */
    long pane() {
        return pane;
    }

    /** Moves to the pane's next cell. If it has no more, moves to the next pane and returns false. */
    boolean next() {
        int gap = (int) varint();
        if (gap == 0) {
            startPane();
            return false;
        }
        slot += gap - 1;
        value = Packed.unzigzag(varint());
        return true;
    }

    int slot() {
        return slot;
    }

    long value() {
        return value;
    }

    /** Passes on the pane's cells, and moves to the next pane. */
    void feed(CellSink sink) {
        while (next()) sink.add(slot, value);
    }

    void skip() {
        while (varint() != 0) varint();
        startPane();
    }

    /** Writes the cells of the pane that has just been passed, as they are. */
    void copyLast(PaneWriter out) {
        out.addPacked(bytes, lastStart, lastEnd - lastStart);
    }

    private void startPane() {
        lastStart = start;
        lastEnd = at - 1;
        slot = 0;
        pane = at < bytes.length ? pane - varint() : END;
        start = at;
    }

    /** Most of the time that a full window takes is spent here, and most of its numbers are of one byte. */
    private long varint() {
        long number = bytes[at++];
        if (number >= 0) return number;
        number &= 0x7f;
        for (int shift = 7; ; shift += 7) {
            byte next = bytes[at++];
            number |= (next & 0x7fL) << shift;
            if (next >= 0) return number;
        }
    }
}
