package io.tidetable.core.wal;

import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.FlatEntry;
import java.util.Arrays;

/** Encoded log entries in blocks that only grow at their end, so another thread may read the entries that it has been told of. */
final class EntryBlocks {
    private static final int FIRST_BLOCK_BYTES = 1024;
    private static final int BLOCK_BYTES = 64 << 10;

    private byte[][] blocks = new byte[4][];
    private int blockCount;
    private byte[] open = {};
    private int used;

    /** Makes room for an entry, and returns its {@link FlatEntries#location}. */
    long reserve(int bytes) {
        if (bytes > open.length - used) {
            if (blockCount == blocks.length) blocks = Arrays.copyOf(blocks, 2 * blockCount);
            open = new byte[Math.max(bytes, Math.clamp(2L * open.length, FIRST_BLOCK_BYTES, BLOCK_BYTES))];
            blocks[blockCount++] = open;
            used = 0;
        }
        used += bytes;
        return FlatEntries.location(blockCount - 1, used - bytes);
    }

    byte[] blockAt(long location) {
        return blocks[FlatEntries.block(location)];
    }

    FlatEntry open(long location, FlatEntry entry) {
        return entry.open(blockAt(location), FlatEntries.offset(location));
    }

    /** The blocks so far, by number. */
    byte[][] all() {
        return Arrays.copyOf(blocks, blockCount);
    }
}
