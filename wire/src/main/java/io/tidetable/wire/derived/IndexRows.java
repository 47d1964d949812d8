package io.tidetable.wire.derived;

import io.tidetable.wire.Limits;
import io.tidetable.wire.PackedReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An index has a row for each value but the field's default. The row counts the table's rows with that value, and has their keys,
 * each behind its length. A value is <em>crowded</em> from when it has had too many rows until it has none, and then has no keys.
 */
public final class IndexRows {
    public static final String COUNT = "rows", KEYS = "keys";
    public static final int MOST_KEYS = Limits.PAGE_ROWS;
    public static final int MOST_KEY_BYTES = 256 << 10;

    private IndexRows() {}

    /** Whether the index has a row for a string or bytes of that length. */
    public static boolean covers(int valueBytes) {
        return valueBytes > 0 && valueBytes <= Limits.KEY_BYTES;
    }

    /** The key of an integer's row. */
    public static byte[] keyOf(long value) {
        return value == 0 ? new byte[0] : Long.toString(value).getBytes(StandardCharsets.US_ASCII);
    }

    public static List<byte[]> keysIn(byte[] keys) {
        List<byte[]> all = new ArrayList<>();
        for (var in = new PackedReader(keys, 0, keys.length); in.hasMore(); )
            all.add(Arrays.copyOfRange(keys, in.skip(in.length()), in.position()));
        return all;
    }
}
