package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.Engine;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.RowLayout;
import java.util.Arrays;

/**
 * The fields that have held a {@linkplain Engine#isLarge large} integer in any row on this node. An update that adds a small
 * amount to any other field cannot overflow, so its owner need not read the row.
 *
 * <p>Whatever writes an integer into a row must report it here. A mark is never taken back. Any thread.
 */
public final class LargeIntegers {
    /** By table, as {@link Engine#largeIntegerFields} gives them. */
    private volatile long[] fields = {};

    public long fieldsOf(int table) {
        long[] known = fields;
        return table < known.length ? known[table] : 0;
    }

    /** Marks the large integers of a row that has just been filled. */
    void markRow(int table, RowLayout layout, long rowFields) {
        for (int offset : layout.integerOffsets())
            if (Engine.isLarge(Memory.getLong(rowFields + offset))) mark(table, layout.positionAt(offset));
    }

    void mark(int table, int position) {
        if ((fieldsOf(table) & 1L << position) != 0) return;
        synchronized (this) {
            long[] marked = Arrays.copyOf(fields, Math.max(fields.length, table + 1));
            marked[table] |= 1L << position;
            fields = marked;
        }
    }
}
