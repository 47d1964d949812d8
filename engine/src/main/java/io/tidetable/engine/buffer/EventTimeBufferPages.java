package io.tidetable.engine.buffer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the rows that take a key's waiting records once its own row is full. Part of the stored format.
 *
 * <pre>page:HASH:CHECK:NUMBER</pre>
 *
 * A page lies in its key's partition, and not where its own name would put it. So the name has that key's hash, by which
 * a restore finds the partition among any number of them. The check, a second hash, tells apart keys that share the first.
 */
public final class EventTimeBufferPages {
    private static final Pattern NAME = Pattern.compile("page:([0-9a-f]{16}):[0-9a-f]{16}:[0-9]+");
    private static final HexFormat HEX = HexFormat.of();

    private EventTimeBufferPages() {}

    static byte[] name(byte[] key, int number) {
        String hash = HEX.toHexDigits(Partitioning.hash(key, 0, key.length));
        String check = HEX.toHexDigits(Hashing.komihash5_0(1).hashBytesToLong(key));
        return ("page:" + hash + ":" + check + ":" + number).getBytes(StandardCharsets.US_ASCII);
    }

    /** The partition of a row in a table of waiting records, be it a key's own or a page. */
    public static int partitionOf(byte[] row, int partitions) {
        Matcher page = NAME.matcher(new String(row, StandardCharsets.ISO_8859_1));
        long hash =
                page.matches() ? HexFormat.fromHexDigitsToLong(page.group(1)) : Partitioning.hash(row, 0, row.length);
        return Partitioning.ofHash(hash, partitions);
    }
}
