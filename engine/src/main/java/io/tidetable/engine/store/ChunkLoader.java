package io.tidetable.engine.store;

import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.Changes;
import io.tidetable.engine.store.row.RowFilling;
import io.tidetable.engine.store.row.RowHeap;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.MalformedException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies a chunk that a {@link CheckpointCursor} made. A checkpoint has each key once, so several threads may load its
 * chunks at a time. They take turns only to allocate a batch's slots and to enter them in the index. Decoding, faulting in
 * fresh pages and copying, which are most of the work, run side by side.
 */
final class ChunkLoader {

    /** With fewer, threads that load narrow rows spend longer on taking turns than they save. */
    private static final int BATCH_ROWS = 2048;

    /** A row may unpack to thousands of times its size, as a vector of zeros does. */
    private static final int BATCH_BYTES = 1 << 20;

    private final Partition partition;
    private final long epoch;
    private final Scratch scratch = Scratch.emptied();
    private final WriterSpill spill;
    private long copy;
    private @Nullable ChangeLoader changes;

    // The batch, which is of one table. A deleted row has a size of 0.
    private final long[] keys = new long[BATCH_ROWS];
    private final int[] hashes = new int[BATCH_ROWS];
    private final int[] forms = new int[BATCH_ROWS];
    private final long[] deadlines = new long[BATCH_ROWS];
    private final int[] sizes = new int[BATCH_ROWS];
    private final int[] versions = new int[BATCH_ROWS];
    private int count;
    private long batchBytes;

    ChunkLoader(Partition partition, long epoch) {
        this.partition = partition;
        this.epoch = epoch;
        spill = new WriterSpill(partition.store);
    }

    /**
     * Returns where it has stopped.
     *
     * @throws MalformedException if it is of another format, or does not fit the catalog
     */
    int load(byte[] chunk, int start, BooleanSupplier hasRoom) {
        if (chunk.length == 0) return 0;
        PackedReader in = new PackedReader(chunk, 0, chunk.length);
        long format = in.varint();
        if (format != CheckpointCursor.BASE_FORMAT && format != CheckpointCursor.DELTA_FORMAT)
            throw new MalformedException("a checkpoint has format " + format + ", but this version reads up to "
                    + CheckpointCursor.DELTA_FORMAT);
        copy = scratch.out.fill(chunk, 0, chunk.length);
        int from = Math.max(start, in.position());
        while (from < chunk.length && hasRoom.getAsBoolean()) from = loadTable(chunk, from, hasRoom);
        return from;
    }

    /** Loads rows for as long as they are of one table and there is room, and returns where the rest begins. */
    private int loadTable(byte[] chunk, int from, BooleanSupplier hasRoom) {
        int table = (int) (new PackedReader(chunk, from, chunk.length).varint() / CheckpointCursor.KINDS);
        RowLayout layout = partition.store.layout(table);
        var filling = new RowFilling(layout, layout.shape, 0);
        var fields = new Slots(layout.shape);
        long slots = scratch.packed.reserve(BATCH_ROWS * layout.shape.slotBytes());
        PackedReader in = new PackedReader(chunk, from, chunk.length);
        for (; in.hasMore(); from = in.position()) {
            long head = in.varint();
            if (head / CheckpointCursor.KINDS != table) break;
            int kind = (int) (head % CheckpointCursor.KINDS);
            if (kind == CheckpointCursor.CHANGED) {
                if (changes == null) changes = new ChangeLoader(partition, epoch, chunk, copy);
                if (!changes.add(table, in)) continue;
            } else {
                decode(in, kind, at(fields, slots, count, filling), filling);
                batchBytes += sizes[count];
                if (++count < BATCH_ROWS && batchBytes < BATCH_BYTES) continue;
            }
            store(table, fields, slots, filling);
            if (!hasRoom.getAsBoolean()) return in.position();
        }
        store(table, fields, slots, filling);
        return from;
    }

    private static Slots at(Slots fields, long slots, int index, RowFilling filling) {
        return fields.point(slots + (long) index * filling.layout.shape.slotBytes());
    }

    private void decode(PackedReader in, int kind, Slots fields, RowFilling filling) {
        RowLayout layout = filling.layout;
        long deadline = kind == CheckpointCursor.EXPIRING ? Memory.getLong(copy + in.skip(Long.BYTES)) : Long.MAX_VALUE;
        int keyLength = in.length();
        if (keyLength > Limits.KEY_BYTES) throw new MalformedException("a checkpoint holds an oversized key");
        keys[count] = copy + in.skip(keyLength);
        int length = in.length();
        if (fields.decodeChecked(copy + in.skip(length), copy + in.position()) < copy + in.position())
            throw new MalformedException(
                    "a checkpoint has fields of '" + layout.shape.name() + "' that the catalog lacks");
        hashes[count] = (int) KeyHash.of(keys[count], keyLength);
        deadlines[count] = deadline;
        int tailBytes = filling.tailBytes(fields);
        forms[count] = layout.form(deadline, tailBytes) | keyLength;
        sizes[count] = kind == CheckpointCursor.DELETED ? 0 : layout.slotBytes(forms[count], tailBytes);
    }

    private void store(int number, Slots fields, long slots, RowFilling filling) {
        partition.overwriteInTurn(epoch, () -> {
            RowHeap heap = partition.table(number).heap;
            for (int i = 0; i < count; i++) versions[i] = sizes[i] == 0 ? 0 : heap.allocateUntouched(sizes[i]);
        });
        VersionedTable table = partition.table(number);
        for (int i = 0; i < count; i++) {
            if (versions[i] != 0) write(i, number, table.heap, at(fields, slots, i, filling), filling);
        }
        partition.overwriteInTurn(epoch, () -> publish(number, table));
        count = 0;
        batchBytes = 0;
        if (changes != null) changes.store(number);
    }

    private void write(int index, int table, RowHeap heap, Slots fields, RowFilling filling) {
        heap.touch(versions[index]);
        long row = heap.address(versions[index]);
        int form = forms[index];
        Version.setForm(row, form);
        Memory.copy(keys[index], row + Version.HEADER_BYTES, Version.keyLength(form));
        if (deadlines[index] != Long.MAX_VALUE) Memory.putLong(row + Version.markOffset(form), deadlines[index]);
        if (Version.hasChanges(form))
            Changes.start(
                    row + Version.fieldsOffset(form),
                    heap.capacity(versions[index]) - Version.fieldsOffset(form),
                    epoch);
        filling.fill(fields, row + Version.fieldsOffset(form));
        partition.store.largeIntegers.markRow(table, filling.layout, row + Version.fieldsOffset(form));
    }

    private void publish(int number, VersionedTable table) {
        for (int i = 0; i < count; i++) {
            int head = table.index.find(hashes[i], keys[i], Version.keyLength(forms[i]));
            if (versions[i] != 0) {
                table.publish(hashes[i], head, versions[i], epoch, true);
                table.sweeper.noteDeadline(deadlines[i]);
                if (partition.store.maySpill(number)) spill.note(number, hashes[i], sizes[i], true);
            } else if (head != 0 && !Version.isTombstone(Version.form(table.heap.address(head)))) {
                table.publishTombstone(hashes[i], head, epoch, epoch, true);
            }
        }
        spill.leave(partition, true);
    }
}
