package io.tidetable.core.spi.engine;

import io.tidetable.wire.RowUpdateReader;
import java.util.AbstractList;
import java.util.List;

/** A list of encoded updates that can be read where they lie, without an array for each. */
public abstract class EncodedUpdates extends AbstractList<byte[]> {
    /** The list itself, or else a view of it. */
    public static EncodedUpdates of(List<byte[]> updates) {
        if (updates instanceof EncodedUpdates encoded) return encoded;
        return new EncodedUpdates() {
            @Override
            public RowUpdateReader open(int index, RowUpdateReader reader) {
                return reader.open(updates.get(index));
            }

            @Override
            public int size() {
                return updates.size();
            }
        };
    }

    /** Moves the reader to one of the updates. */
    public abstract RowUpdateReader open(int index, RowUpdateReader reader);

    /** The account that the node found to have sent one of the updates, or "" if that is not known. */
    public String account(int index) {
        return "";
    }

    /** Whether one of the updates is an erasure's delete. */
    public boolean erases(int index) {
        return false;
    }

    /** May bring some updates into the cache, with their misses overlapped. The caller must make some use of the result. */
    public int load(int first, int count) {
        return 0;
    }

    @Override
    public final byte[] get(int index) {
        return open(index, new RowUpdateReader()).copy();
    }
}
