package io.tidetable.core.wal.format;

import io.tidetable.core.message.FlatEntry;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.codec.Varint;
import java.util.Arrays;
import java.util.List;

/** A {@link JournalRecord.Entries} in the making, as bytes, so that an entry can join several for the price of a copy. */
public final class EncodedEntries {
    /** The record's format and tag, and a count of zero in one byte. */
    private static final byte[] EMPTY =
            JournalRecord.CODEC.encode(Format.FIRST_ROLLING, new JournalRecord.Entries(List.of()));

    /** A buffer that large updates have grown beyond this is not kept. */
    private static final int KEPT_BYTES = 256 << 10;

    public interface Visitor {
        void take(long term, FlatEntry entry);
    }

    private byte[] bytes = {};
    private int used;
    private int count;

    /** Reads a record in place. */
    public static void forEach(byte[] record, Visitor visitor) {
        var in = new PackedReader(record, EMPTY.length - 1, record.length);
        var entry = new FlatEntry();
        for (int left = in.length(), at = in.position(); left > 0; left--, at = entry.end())
            visitor.take((long) BigEndian.LONGS.get(record, at), entry.open(record, at + Long.BYTES));
    }

    public void clear() {
        if (bytes.length > KEPT_BYTES) bytes = new byte[0];
        used = 0;
        count = 0;
    }

    public void add(long term, FlatEntry entry) {
        int end = used + Long.BYTES + entry.length();
        if (end > bytes.length) bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        BigEndian.LONGS.set(bytes, used, term);
        used = entry.copyTo(bytes, used + Long.BYTES);
        count++;
    }

    public byte[] toRecord(Format active) {
        int headBytes = EMPTY.length - 1;
        byte[] record = Arrays.copyOf(EMPTY, headBytes + Varint.varintSize(count) + used);
        System.arraycopy(bytes, 0, record, Packed.putVarint(record, headBytes, count), used);
        return StoredCodec.headed(active, record);
    }
}
