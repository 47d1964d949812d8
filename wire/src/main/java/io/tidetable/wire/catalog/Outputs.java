package io.tidetable.wire.catalog;

import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.codec.Varint;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.kind.TableKind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How an output is stored. The catalog has a source of its prefixed name, which takes no events and only holds the records'
 * fields, and a table of that name, its log. Records are spread by key over shards, and numbered from 0 in each.
 * All rows of a shard lie in the partition of its name:
 *
 * <pre>
 * key "3"      the head of shard 3, which never expires
 * key "3/17"   its chunk 17: some records of one epoch, as a {@link Packed} batch. Chunks expire in order.
 * </pre>
 *
 * After a restore, a log may also have the rows of {@code Predecessor}s, {@link #RESTORED_KEY} and {@link #GAP_KEY}.
 */
public final class Outputs {
    public static final String PREFIX = TableKind.Log.PREFIX;

    /** Part of the stored format, and of cursors. */
    public static final int SHARDS = 16;

    /**
     * A restore leaves a row with this key if a backup of 0.6.0 or before had records of the output, since followers do not get those. It is an
     * empty chunk whose epoch is that of the restore, and it expires after the output's time.
     */
    public static final String GAP_KEY = "restored";

    /** A restore gives the backup's records this epoch. The restore itself takes several epochs, so the job's own records come later. */
    public static final long RESTORED_EPOCH = 1;

    /** An empty chunk with this key says that the records of {@link #RESTORED_EPOCH} are a backup's. It expires with them. */
    public static final String RESTORED_KEY = "has-restored-records";

    /**
     * In a published table's output, the head of this shard has the last unfinished epoch as its own. Such an epoch has left expiries
     * unreported, or has loaded only part of the table, so a copy must not stop there.
     */
    public static final int MARKED_SHARD = 0;

    public static final int RECORD_BYTES = 900_000;

    private static final Pattern OWN_KEY = Pattern.compile("(\\d{1,2})(/\\d+)?");

    /**
     * A row of a log. A head is the empty chunk after the last, and its epoch is 0, but see {@link #MARKED_SHARD}.
     *
     * @param first the number of its first record
     * @param previousEpoch the epoch of the chunk before it, or 0
     */
    public record Chunk(long number, long epoch, long timeMillis, long first, long previousEpoch, byte[] records) {
        public static final Chunk EMPTY_HEAD = new Chunk(0, 0, 0, 0, 0, new byte[0]);

        /** From a packed row, which has these fields in this order, and then the deadline of the shard's last chunk. */
        public static Chunk of(byte[] row) {
            return read(new PackedReader(row, 0, row.length), row);
        }

        private static Chunk read(PackedReader in, byte[] row) {
            return new Chunk(integer(in), integer(in), integer(in), integer(in), integer(in), bytes(in, row));
        }

        /** From the packed row of a head. */
        public static long lastDeadline(byte[] row) {
            PackedReader in = new PackedReader(row, 0, row.length);
            read(in, row);
            return integer(in);
        }

        /** The reverse of {@link #of}. */
        public byte[] toRow() {
            long[] numbers = {number, epoch, timeMillis, first, previousEpoch};
            byte[] row = new byte[(numbers.length + 1) * Varint.varintSize(-1) + records.length];
            int end = 0;
            for (long each : numbers) end = Packed.putVarint(row, end, Packed.zigzag(each));
            end = Packed.putVarint(row, end, records.length);
            System.arraycopy(records, 0, row, end, records.length);
            return Arrays.copyOf(row, end + records.length);
        }

        private static long integer(PackedReader in) {
            return in.hasMore() ? Packed.unzigzag(in.varint()) : 0;
        }

        private static byte[] bytes(PackedReader in, byte[] row) {
            int from = in.skip(in.hasMore() ? in.length() : 0);
            return Arrays.copyOfRange(row, from, in.position());
        }
    }

    private Outputs() {}

    /** Whether a table or a source of that name belongs to an output. */
    public static boolean isLog(String name) {
        return TableKind.of(name) instanceof TableKind.Log;
    }

    /** Whether a table or a source of that name is an output's log, or writes to one. */
    public static boolean belongsToAnOutput(String name) {
        return isLog(name) || SourceKind.of(name).writesOutput();
    }

    /** The name of the output that has that log. */
    public static String nameOf(String log) {
        if (TableKind.of(log) instanceof TableKind.Log kind) return kind.output();
        throw new IllegalArgumentException(log + " is no output's log");
    }

    /** @param keyHash the {@link Partitioning#hash} of a record's key */
    public static int shardOf(long keyHash) {
        return Partitioning.ofHash(keyHash, SHARDS);
    }

    public static byte[] headKey(int shard) {
        return Integer.toString(shard).getBytes(StandardCharsets.US_ASCII);
    }

    public static byte[] chunkKey(int shard, long number) {
        return (shard + "/" + number).getBytes(StandardCharsets.US_ASCII);
    }

    /** The shard that the key of a head or a chunk names, or -1 for any other key of a log. */
    public static int shardNamedBy(byte[] key) {
        Matcher own = OWN_KEY.matcher(new String(key, StandardCharsets.US_ASCII));
        return own.matches() ? Integer.parseInt(own.group(1)) : -1;
    }

    public static int partitionOf(int shard, int partitions) {
        byte[] key = headKey(shard);
        return Partitioning.ofHash(Partitioning.hash(key, 0, key.length), partitions);
    }
}
