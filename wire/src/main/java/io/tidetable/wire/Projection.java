package io.tidetable.wire;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A choice of a table's fields. A projected row is the {@link Packed} form of the chosen fields, in the table's order.
 *
 * @param mask a bit for each field by its number, the lowest bit first; no bytes at all for every field
 */
@SuppressWarnings("ArrayRecordComponent")
public record Projection(byte[] mask) {
    public static final Projection ALL = new Projection(new byte[0]);

    /** Chooses the fields of these numbers, which may be none. */
    public static Projection of(BitSet numbers) {
        return new Projection(numbers.isEmpty() ? new byte[1] : numbers.toByteArray());
    }

    public boolean isAll() {
        return mask.length == 0;
    }

    /** The first chosen field from that number on, or {@link Integer#MAX_VALUE} if there is none. */
    public int next(int field) {
        if (isAll()) return field;
        for (int at = field; at >>> 3 < mask.length; at = (at | 7) + 1) {
            int bits = (mask[at >>> 3] & 0xff) >>> (at & 7);
            if (bits != 0) return at + Integer.numberOfTrailingZeros(bits);
        }
        return Integer.MAX_VALUE;
    }

    /** Projects a whole packed row of a table with these fields. */
    public byte[] apply(List<Catalog.Field> fields, byte[] row) {
        if (isAll()) return row;
        var chosen = new ByteArrayOutputStream();
        var in = new PackedReader(row, 0, row.length);
        for (int field = 0; in.hasMore() && next(field) < fields.size(); field++) {
            int start = in.position();
            int size = in.skipValue(fields.get(field).type());
            if (next(field) == field) chosen.write(row, start, size);
        }
        return chosen.toByteArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Projection that && Arrays.equals(mask, that.mask);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(mask);
    }

    @Override
    public String toString() {
        return isAll() ? "all" : BitSet.valueOf(mask).toString();
    }
}
