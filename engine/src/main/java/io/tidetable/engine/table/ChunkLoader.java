package io.tidetable.engine.table;

import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.MalformedException;
import io.tidetable.wire.PackedReader;

/** Applies a chunk that a {@link CheckpointCursor} made. */
final class ChunkLoader {
    private final Partition partition;
    private final long epoch;
    private final Scratch scratch = Scratch.emptied();
    private long copy;

    ChunkLoader(Partition partition, long epoch) {
        this.partition = partition;
        this.epoch = epoch;
    }

    /** @throws MalformedException if it is of another format, or does not fit the catalog */
    void load(byte[] chunk) {
        if (chunk.length == 0) return;
        PackedReader in = new PackedReader(chunk, 0, chunk.length);
        long format = in.varint();
        if (format != CheckpointCursor.FORMAT)
            throw new MalformedException(
                    "a checkpoint has format " + format + ", but this version reads " + CheckpointCursor.FORMAT);
        copy = scratch.out.fill(chunk, 0, chunk.length);
        while (in.hasMore()) in = loadTable(chunk, in.position());
    }

    /** Loads rows for as long as they are of one table, and returns a reader at the rest. */
    private PackedReader loadTable(byte[] chunk, int from) {
        int table = (int) (new PackedReader(chunk, from, chunk.length).varint() / CheckpointCursor.KINDS);
        Shape shape = partition.store.layout(table).shape;
        Slots fields = new Slots(shape).point(scratch.packed.reserve(shape.slotBytes()));
        RowDraft row = scratch.draft;
        row.bind(partition, table, epoch, Long.MIN_VALUE, true);
        RowFilling filling = new RowFilling(row.layout, shape, 0);
        PackedReader in = new PackedReader(chunk, from, chunk.length);
        for (; in.hasMore(); from = in.position()) {
            long head = in.varint();
            if (head / CheckpointCursor.KINDS != table) break;
            int kind = (int) (head % CheckpointCursor.KINDS);
            row.expireAt(
                    kind == CheckpointCursor.EXPIRING ? Memory.getLong(copy + in.skip(Long.BYTES)) : Long.MAX_VALUE);
            int keyLength = in.length();
            if (keyLength > Limits.KEY_BYTES) throw new MalformedException("a checkpoint holds an oversized key");
            long key = copy + in.skip(keyLength);
            int length = in.length();
            if (fields.decodeChecked(copy + in.skip(length), copy + in.position()) < copy + in.position())
                throw new MalformedException(
                        "a checkpoint has fields of '" + shape.name() + "' that the catalog lacks");
            row.open(scratch.probes.set(0, table, KeyHash.of(key, keyLength)), key, keyLength);
            if (kind == CheckpointCursor.DELETED) row.drop();
            else row.fill(fields, filling);
            row.commit();
        }
        return new PackedReader(chunk, from, chunk.length);
    }
}
