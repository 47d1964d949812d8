package io.tidetable.core.message;

import io.tidetable.core.spi.engine.EncodedUpdates;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.codec.Codec;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** Log entries that stay encoded where they are, in a node's log or in lineage. It never changes, so any thread may read it. */
public final class FlatEntries extends AbstractList<LogEntry> implements RandomAccess {
    private static final Codec<LogEntry> CODEC = Codec.of(LogEntry.class);
    private static final int LINE_BYTES = 64;

    private final byte[][] blocks;
    private final long[] locations;
    private final int from;
    private final int size;

    /** @param locations of which this list has a range; see {@link #location} */
    public FlatEntries(byte[][] blocks, long[] locations, int from, int to) {
        this.blocks = blocks;
        this.locations = locations;
        this.from = from;
        size = to - from;
    }

    /** Encodes the entries, unless they are flat already. */
    public static FlatEntries of(List<LogEntry> entries) {
        if (entries instanceof FlatEntries flat) return flat;
        byte[][] blocks = new byte[entries.size()][];
        long[] locations = new long[blocks.length];
        for (int i = 0; i < blocks.length; i++) {
            blocks[i] = CODEC.encode(entries.get(i));
            locations[i] = location(i, 0);
        }
        return new FlatEntries(blocks, locations, 0, blocks.length);
    }

    /** So many entries that follow one another from that offset on. */
    public static FlatEntries in(byte[] bytes, int offset, int count) {
        long[] locations = new long[count];
        var entry = new FlatEntry();
        for (int i = 0, at = offset; i < count; i++, at = entry.open(bytes, at).end()) locations[i] = location(0, at);
        return new FlatEntries(new byte[][] {bytes}, locations, 0, count);
    }

    /** Where an entry starts: | block: 32 | offset: 32 |. */
    public static long location(int block, int offset) {
        return (long) block << Integer.SIZE | offset;
    }

    public static int block(long location) {
        return (int) (location >>> Integer.SIZE);
    }

    public static int offset(long location) {
        return (int) location;
    }

    /** Moves the reader to one of the entries. */
    public FlatEntry open(int index, FlatEntry reader) {
        long location = locations[from + Objects.checkIndex(index, size)];
        return reader.open(blocks[block(location)], offset(location));
    }

    private int load(int first, int count) {
        int sum = 0;
        for (int i = from + first; i < from + first + count; i++) {
            byte[] block = blocks[block(locations[i])];
            sum += block[offset(locations[i])] + block[Math.min(offset(locations[i]) + LINE_BYTES, block.length - 1)];
        }
        return sum;
    }

    /** The size of all the entries, encoded. */
    public int bytes() {
        var entry = new FlatEntry();
        int bytes = 0;
        for (int i = 0; i < size; i++) bytes += open(i, entry).length();
        return bytes;
    }

    /** Returns the offset after the last entry. */
    public int copyTo(byte[] target, int offset) {
        var entry = new FlatEntry();
        int at = offset;
        for (int i = 0; i < size; i++) at = open(i, entry).copyTo(target, at);
        return at;
    }

    /** A view of the encoded updates. */
    public List<byte[]> bodies() {
        return new EncodedUpdates() {
            @Override
            public RowUpdateReader open(int index, RowUpdateReader reader) {
                return FlatEntries.this.open(index, new FlatEntry()).body(reader);
            }

            @Override
            public String account(int index) {
                return FlatEntries.this.open(index, new FlatEntry()).account();
            }

            @Override
            public boolean erases(int index) {
                return FlatEntries.this.open(index, new FlatEntry()).idKind() == LogEntry.IdKind.ERASURE;
            }

            @Override
            public int load(int first, int count) {
                return FlatEntries.this.load(first, count);
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    @Override
    public LogEntry get(int index) {
        return open(index, new FlatEntry()).decode();
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public FlatEntries subList(int first, int end) {
        Objects.checkFromToIndex(first, end, size);
        return new FlatEntries(blocks, locations, from + first, from + end);
    }
}
