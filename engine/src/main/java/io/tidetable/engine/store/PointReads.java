package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.spill.Stub;
import io.tidetable.engine.store.row.Chains;
import io.tidetable.engine.store.row.FixedFields;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Version;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Projection;
import org.jspecify.annotations.Nullable;

/** Finds one row of a partition as of an epoch, and packs it. Any thread. */
final class PointReads {
    private PointReads() {}

    /** @param fetches whether a cold row is read from the spill file */
    static byte @Nullable [] read(
            Partition partition, int table, byte[] key, long epoch, long timeMillis, boolean fetches) {
        int hash = (int) Partitioning.hash(key, 0, key.length);
        Scratch scratch = Scratch.emptied();
        scratch.out.fill(key, 0, key.length);
        return partition.readAt(epoch, () -> {
            long version = version(partition, table, hash, scratch, epoch);
            VersionedTable rows = fetches ? partition.existing(table) : null;
            if (rows != null) version = rows.stubs.whole(version, epoch, scratch.row);
            Buffer row = pack(partition.store, table, version, Projection.ALL, scratch, timeMillis);
            return row == null ? null : row.toArray();
        });
    }

    /**
     * The packed row of the key in {@code scratch.out}, or null. For a reader inside the gate.
     *
     * @throws Rows.ColdException if the row is in the spill file
     */
    static @Nullable Buffer find(
            Partition partition, int table, int hash, Projection fields, Scratch scratch, long epoch, long timeMillis) {
        KeyIndex index = partition.index(table);
        int head = index == null ? 0 : index.find(hash, scratch.out.start(), scratch.out.size());
        if (index == null || head == 0) return null;
        if (!fields.isAll()
                && FixedFields.pack(
                        partition.store.layout(table),
                        index.heap.address(head),
                        fields,
                        epoch,
                        timeMillis,
                        scratch.packed)) return scratch.packed;
        return pack(
                partition.store,
                table,
                Chains.steadyAsOf(index.heap, head, epoch, scratch.row),
                fields,
                scratch,
                timeMillis);
    }

    private static long version(Partition partition, int table, int hash, Scratch scratch, long epoch) {
        KeyIndex index = partition.index(table);
        if (index == null) return 0;
        int head = index.find(hash, scratch.out.start(), scratch.out.size());
        return Chains.steadyAsOf(index.heap, head, epoch, scratch.row);
    }

    private static @Nullable Buffer pack(
            Store store, int table, long row, Projection fields, Scratch scratch, long timeMillis) {
        if (row == 0) return null;
        if (Version.isStub(Version.form(row))) throw new Rows.ColdException(Stub.length(row));
        if (!store.isLive(table, row, timeMillis)) return null;
        return store.layout(table).pack(row, fields, scratch.packed);
    }
}
