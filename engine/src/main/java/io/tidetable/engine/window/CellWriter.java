package io.tidetable.engine.window;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;

/** Writes cells in the form that {@link Cells} reads. */
final class CellWriter implements CellSink {
    final Buffer bytes = new Buffer();
    private long pane;

    CellWriter clear() {
        bytes.truncate(0);
        return this;
    }

    /** The next cells are of that pane. */
    CellWriter in(long next) {
        pane = next;
        return this;
    }

    @Override
    public void add(int slot, long value) {
        long at = bytes.reserve(Cells.BYTES);
        Memory.putLong(at, pane << Cells.SLOT_BITS | slot);
        Memory.putLong(at + Long.BYTES, value);
        bytes.endAt(at + Cells.BYTES);
    }
}
