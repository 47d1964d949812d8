package io.tidetable.engine.window;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.BoundedMerge;
import io.tidetable.engine.tuple.RawTuple;
import io.tidetable.wire.Limits;

/**
 * The records that take a key's {@link Cells} to its row, and their merge. A merge mostly appends to spare room in the record. When that
 * is used up, it merges the cells of each pane, so a viral key's record is no larger than its panes.
 */
final class Partials implements BoundedMerge {
    static final int MAX_BYTES = 256 << 10;

    /** So that the cells of one more event always fit, and start the merging. */
    private static final int MAX_ROOM = MAX_BYTES - Columns.MOST * Measure.MOST_CELLS * Cells.BYTES;
    /** A record whose merged cells take more is full, since it would be merged again too soon. */
    private static final int FULL_BYTES = 192 << 10;
    /** Fewer cells are not worth merging. */
    private static final int FEW_BYTES = 32 * Cells.BYTES;

    final Schema schema;
    final BytesField key;
    /** If the record waits for the clock: until when. */
    final IntegerField time;

    private final BytesField cells;
    private final IntegerField usedBytes;
    private final BooleanField full;
    private final Columns columns;

    Partials(Schema schema, Columns columns) {
        this.schema = schema;
        this.columns = columns;
        key = schema.bytes("key", Limits.KEY_BYTES);
        time = schema.integer("time");
        usedBytes = schema.integer("used_bytes");
        full = schema.bool("full");
        cells = schema.bytes("cells", MAX_BYTES);
    }

    /** Fills in the record for one of the job's. */
    void fill(MutableTuple partial, Tuple record, BinaryField recordsKey, long step) {
        CellWriter out = Scratch.get().loose.clear();
        for (Column column : columns.all)
            if (column.covers(record))
                column.measure().cellsOf(column.value().applyAsLong(record), out.in(Cells.pane(column.tag(), step)));
        partial.set(key, record, recordsKey);
        put(partial, out.bytes, out.bytes.size());
    }

    /** Gives the record those cells, and spare room behind them up to that size. */
    void put(MutableTuple partial, Buffer bytes, int room) {
        int spare = Math.max(0, room - bytes.size());
        partial.set(usedBytes, bytes.size());
        if (spare > 0) Memory.zero(bytes.reserve(spare), spare);
        ((RawTuple) partial).setBytes(cells, bytes.start(), bytes.size() + spare);
    }

    void read(Tuple partial, Cells into, long steps) {
        into.add(((RawTuple) partial).address(cells), used(partial), steps);
    }

    /** A client may send such a record as a dead letter, with any numbers. */
    int used(Tuple partial) {
        return Math.clamp(partial.get(usedBytes), 0, partial.length(cells));
    }

    @Override
    public boolean fits(Tuple into, Tuple from) {
        return !into.get(full) && used(into) + used(from) <= MAX_BYTES;
    }

    @Override
    public void merge(MutableTuple into, Tuple from) {
        int had = used(into);
        int added = used(from);
        long address = ((RawTuple) into).address(cells);
        long addedAt = ((RawTuple) from).address(cells);
        if (had + added <= into.length(cells)) {
            Memory.copy(addedAt, address + had, added);
            into.set(usedBytes, (long) had + added);
            return;
        }
        Scratch scratch = Scratch.get();
        Buffer out = scratch.loose.clear().bytes;
        if (had + added <= FEW_BYTES) {
            out.add(address, had);
            out.add(addedAt, added);
        } else {
            scratch.cells.clear();
            read(into, scratch.cells, 0);
            read(from, scratch.cells, 0);
            columns.merge(scratch, 0, Cells.LAST_STEP);
        }
        boolean isFull = out.size() > FULL_BYTES;
        into.set(full, isFull);
        put(into, out, isFull ? 0 : Math.min(MAX_ROOM, Math.max(2 * out.size(), into.length(cells))));
    }
}
