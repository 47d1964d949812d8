package io.tidetable.engine.window;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;

/** Reads what a {@link PaneWriter} has packed. */
final class PaneReader {
    static final long END = -1;

    private final PackedReader in;
    private long pane = PaneWriter.TOP;

    PaneReader(byte[] bytes) {
        in = new PackedReader(bytes, 0, bytes.length);
        advance();
    }

    /** The pane whose cells come next, or {@link #END}. */
    long pane() {
        return pane;
    }

    /** Passes on the pane's cells, and moves to the next pane. */
    void feed(CellSink sink) {
        int slot = 0;
        for (long gap; (gap = in.varint()) != 0; ) {
            slot += (int) gap - 1;
            sink.add(slot, Packed.unzigzag(in.varint()));
        }
        advance();
    }

    void skip() {
        while (in.varint() != 0) in.varint();
        advance();
    }

    private void advance() {
        pane = in.hasMore() ? pane - in.varint() : END;
    }
}
