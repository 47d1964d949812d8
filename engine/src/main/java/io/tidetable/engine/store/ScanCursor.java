package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.Version;
import io.tidetable.wire.Packed;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.codec.Varint;
import java.util.Objects;

/** A table's live rows at one epoch: for each, its key and its packed fields, both behind their lengths. */
final class ScanCursor implements Rows.Cursor {
    private final Partition partition;
    private final int table;
    private final long epoch;
    private final long timeMillis;
    private final boolean deadlines;
    private final long expiredAfter;
    private final TableWalk walk;

    ScanCursor(Partition partition, int table, long epoch, long timeMillis, boolean deadlines, long expiredAfter) {
        this.expiredAfter = expiredAfter;
        this.deadlines = deadlines;
        this.partition = partition;
        this.table = table;
        this.epoch = epoch;
        this.timeMillis = timeMillis;
        this.walk = new TableWalk(-1, epoch);
    }

    /** Adds one row in the form of {@link Reply.Page}. */
    static void addRow(long row, RowLayout layout, Scratch scratch) {
        scratch.out.addSized(row + Version.HEADER_BYTES, Version.keyLength(Version.form(row)));
        Buffer packed = layout.pack(row, scratch.packed);
        scratch.out.addSized(packed.start(), packed.size());
    }

    private static void addWithDeadline(long row, RowLayout layout, Scratch scratch) {
        long mark = Version.mark(row, Version.form(row));
        long deadline = Packed.zigzag(mark == Long.MAX_VALUE ? Deadlines.NEVER : mark);
        scratch.out.addSized(row + Version.HEADER_BYTES, Version.keyLength(Version.form(row)));
        Buffer packed = layout.pack(row, scratch.packed);
        scratch.out.addVarint((long) Varint.varintSize(deadline) + packed.size());
        scratch.out.addVarint(deadline);
        scratch.out.add(packed.start(), packed.size());
    }

    @Override
    public byte[] next(int bytes) {
        Scratch scratch = Scratch.emptied();
        Buffer out = scratch.out;
        return Objects.requireNonNull(partition.readAt(epoch, () -> {
            if (!done())
                walk.step(partition.existing(table), scratch, bytes, row -> {
                    if (!partition.store.isLive(table, row, timeMillis)
                            && !Version.isUnexpired(row, Version.form(row), expiredAfter)) return;
                    if (deadlines) addWithDeadline(row, partition.store.layout(table), scratch);
                    else addRow(row, partition.store.layout(table), scratch);
                });
            return out.toArray();
        }));
    }

    @Override
    public boolean done() {
        return walk.done();
    }

    Rows.Slice slice(long rank, int bytes) {
        walk.moveTo(rank);
        return new Rows.Slice(next(bytes), walk.position());
    }
}
