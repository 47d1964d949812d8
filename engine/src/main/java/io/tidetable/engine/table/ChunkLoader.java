package io.tidetable.engine.table;

import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.tuple.Records;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Limits;
import io.tidetable.wire.MalformedException;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;

/** Applies a chunk that a {@link CheckpointCursor} made. */
final class ChunkLoader {
    private final Partition partition;
    private final long epoch;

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
        while (in.hasMore()) in = loadTable(chunk, in.position());
    }

    /** Loads rows for as long as they are of one table, and returns a reader at the rest. */
    private PackedReader loadTable(byte[] chunk, int from) {
        int table = (int) (new PackedReader(chunk, from, chunk.length).varint() / CheckpointCursor.KINDS);
        Shape shape = partition.store.layout(table).shape;
        Slots fields = new Slots(shape);
        RowDraft row = new RowDraft();
        row.bind(partition, table, epoch, Long.MIN_VALUE, true);
        PackedReader in = new PackedReader(chunk, from, chunk.length);
        for (; in.hasMore(); from = in.position()) {
            long head = in.varint();
            if (head / CheckpointCursor.KINDS != table) break;
            int kind = (int) (head % CheckpointCursor.KINDS);
            row.expireAt(
                    kind == CheckpointCursor.EXPIRING ? Bytes.getLong(chunk, in.skip(Long.BYTES)) : Long.MAX_VALUE);
            int keyLength = in.length();
            if (keyLength > Limits.KEY_BYTES) throw new MalformedException("a checkpoint holds an oversized key");
            int keyAt = in.skip(keyLength);
            int length = in.length();
            int end = fields.decode(chunk, in.skip(length), in.position());
            if (end >= 0 && end < in.position())
                throw new MalformedException(
                        "a checkpoint has fields of '" + shape.name() + "' that the catalog lacks");
            Records.check(fields);
            row.open((int) Partitioning.hash(chunk, keyAt, keyLength), chunk, keyAt, keyLength, 0);
            if (kind == CheckpointCursor.DELETED) row.delete();
            else row.replace(fields, 0);
            row.commit();
        }
        return new PackedReader(chunk, from, chunk.length);
    }
}
