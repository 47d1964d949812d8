package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.store.row.Changes;
import io.tidetable.engine.store.row.RowLayout;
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
 *
 * what the kind CHANGED has in place of the packed fields, from format 2 on:
 *   whether it expires: varint, and if so the deadline: 8 bytes
 *   the sizes of the fixed part and of the tail: varints
 *   for each changed run of those two: its distance from the run before, and its bytes behind their length
 * </pre>
 */
final class CheckpointCursor implements Rows.Cursor {
    static final int BASE_FORMAT = 1;
    static final int DELTA_FORMAT = 2;
    static final int KINDS = 4;
    static final int LASTING = 0;
    static final int EXPIRING = 1;
    static final int DELETED = 2;
    static final int CHANGED = 3;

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
        this.rules = partition.sweeps.rules.asOf(epoch);
        for (int number = 0; number < partition.tableCount(); number++) {
            VersionedTable rows = partition.existing(number);
            if (rows != null) rows.checkpointEpoch = epoch;
        }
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
        if (out.size() == 0) out.addVarint(since == 0 ? BASE_FORMAT : DELTA_FORMAT);
        RowLayout layout = partition.store.layout(table);
        Buffer fields = layout.pack(row, scratch.packed);
        int kind = deleted ? DELETED : (form & Version.MARKED) != 0 ? EXPIRING : LASTING;
        // A vector of zeros packs to less than its changes.
        if (mayLeaveOutUnchanged(row, form)
                && changes(row, form, layout, scratch.changes).size() < fields.size()) {
            kind = CHANGED;
            fields = scratch.changes;
        }
        out.addVarint((long) table * KINDS + kind);
        if (kind == EXPIRING) out.addLong(Version.mark(row, form));
        out.addSized(row + Version.HEADER_BYTES, Version.keyLength(form));
        out.addSized(fields.start(), fields.size());
    }

    /** The earlier checkpoints may lack a row whose deadline has passed. */
    private boolean mayLeaveOutUnchanged(long row, int form) {
        return since != 0
                && Changes.reachBackTo(row, since)
                && ((form & Version.MARKED) == 0
                        || (table < rules.size()
                                && Version.mark(row, form) > rules.get(table).timeMillis()));
    }

    private static Buffer changes(long row, int form, RowLayout layout, Buffer out) {
        long fields = row + Version.fieldsOffset(form);
        int fixedBytes = layout.offset(Version.fieldCount(form));
        int tailBytes = layout.tailBytesBefore(fields, fixedBytes);
        boolean expires = (form & Version.MARKED) != 0;
        out.truncate(0);
        out.addVarint(expires ? 1 : 0);
        if (expires) out.addLong(Version.mark(row, form));
        out.addVarint(fixedBytes);
        out.addVarint(tailBytes);
        Changes.addRuns(fields, fixedBytes + tailBytes, out);
        return out;
    }
}
