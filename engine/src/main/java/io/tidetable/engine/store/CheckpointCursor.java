package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.store.row.Version;
import java.util.List;
import java.util.Objects;

/**
 * A partition's changes between two epochs, as chunks that {@link ChunkLoader} reads. A chunk is empty, or
 *
 * <pre>
 * format: varint
 * for each row:
 *   table * 4 + kind: varint
 *   deadline: 8 bytes, if the kind is EXPIRING
 *   key and packed fields, each behind its length; no fields if the kind is DELETED
 * </pre>
 */
final class CheckpointCursor implements Rows.Cursor {
    static final int FORMAT = 1;
    static final int KINDS = 4;
    static final int LASTING = 0;
    static final int EXPIRING = 1;
    static final int DELETED = 2;

    private final Partition partition;
    private final long since;
    private final long epoch;
    private final TableWalk walk;
    private final List<SweepRules.Rule> rules;
    private int table;
    private boolean done;

    CheckpointCursor(Partition partition, long since, long epoch) {
        this.partition = partition;
        this.since = since;
        this.epoch = epoch;
        this.walk = new TableWalk(since == 0 ? -1 : since, epoch);
        this.rules = partition.sweepRules.asOf(epoch);
    }

    @Override
    public byte[] next(int bytes) {
        Scratch scratch = Scratch.emptied();
        Buffer out = scratch.out;
        return Objects.requireNonNull(partition.readAt(epoch, () -> {
            for (; table < partition.tableCount() && out.size() < Math.max(bytes, 1); table++, walk.moveTo(0)) {
                VersionedTable rows = partition.existing(table);
                walk.step(rows, scratch, bytes, row -> add(row, scratch));
                if (rows != null && since != 0 && since < rows.sweeper.forgottenThrough())
                    throw new Rows.GoneException();
                if (!walk.done()) break;
            }
            done = table >= partition.tableCount();
            return out.toArray();
        }));
    }

    @Override
    public boolean done() {
        return done;
    }

    private void add(long row, Scratch scratch) {
        Buffer out = scratch.out;
        int form = Version.form(row);
        boolean deleted = Version.isTombstone(form);
        if (since == 0 && (deleted || (table < rules.size() && rules.get(table).removes(row, form)))) return;
        if (out.size() == 0) out.addVarint(FORMAT);
        int kind = deleted ? DELETED : (form & Version.MARKED) != 0 ? EXPIRING : LASTING;
        out.addVarint((long) table * KINDS + kind);
        if (kind == EXPIRING) out.addLong(Version.mark(row, form));
        scratch.out.addSized(row + Version.HEADER_BYTES, Version.keyLength(Version.form(row)));
        Buffer packed = partition.store.layout(table).pack(row, scratch.packed);
        scratch.out.addSized(packed.start(), packed.size());
    }
}
