package io.tidetable.core.wal.format;

import io.tidetable.core.message.FlatEntries;
import io.tidetable.core.message.Tail;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.BigEndian;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.codec.Varint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes and reads a {@link JournalRecord.Segments}, and leaves its entries encoded. A failover waits while
 * an epoch's worth of them passes from the followers to the new owners and on to the new replica sets.
 *
 * <pre>
 * format and tag | count | tails
 * tail: partition:4 | term:8 | end:8 | count | entries
 * </pre>
 */
public final class EncodedTails {
    /** The record's format and tag, and a count of zero in one byte. */
    private static final byte[] EMPTY =
            JournalRecord.CODEC.encode(Format.FIRST_ROLLING, new JournalRecord.Segments(List.of()));

    private static final int HEAD_BYTES = EMPTY.length - 1;
    private static final int TERM = Integer.BYTES;
    private static final int END = TERM + Long.BYTES;
    private static final int COUNT = END + Long.BYTES;

    private EncodedTails() {}

    public static byte[] write(Format active, List<Tail> tails) {
        int size = HEAD_BYTES + Varint.varintSize(tails.size());
        for (Tail tail : tails)
            size += COUNT
                    + Varint.varintSize(tail.entries().size())
                    + FlatEntries.of(tail.entries()).bytes();
        byte[] record = Arrays.copyOf(EMPTY, size);
        int at = Packed.putVarint(record, HEAD_BYTES, tails.size());
        for (Tail tail : tails) {
            BigEndian.INTS.set(record, at, tail.partition());
            BigEndian.LONGS.set(record, at + TERM, tail.term());
            BigEndian.LONGS.set(record, at + END, tail.end());
            at = FlatEntries.of(tail.entries())
                    .copyTo(
                            record,
                            Packed.putVarint(record, at + COUNT, tail.entries().size()));
        }
        return StoredCodec.headed(active, record);
    }

    public static List<Tail> read(byte[] record) {
        var in = new PackedReader(record, HEAD_BYTES, record.length);
        List<Tail> tails = new ArrayList<>();
        for (int left = in.length(); left > 0; left--) {
            int at = in.skip(COUNT);
            int count = in.length();
            FlatEntries entries = FlatEntries.in(record, in.position(), count);
            var _ = in.skip(entries.bytes());
            tails.add(new Tail(
                    (int) BigEndian.INTS.get(record, at),
                    (long) BigEndian.LONGS.get(record, at + TERM),
                    (long) BigEndian.LONGS.get(record, at + END),
                    entries));
        }
        return tails;
    }
}
