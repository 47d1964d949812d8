package io.tidetable.wire;

import com.dynatrace.hash4j.hashing.ByteAccess;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.stream.IntStream;

/** Which partition holds a key. Part of the stored format. */
public final class Partitioning {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private Partitioning() {}

    public static long hash(byte[] bytes, int from, int length) {
        return HASHER.hashBytesToLong(bytes, from, length);
    }

    /** The same, for bytes that are not in an array. */
    public static <T> long hash(T bytes, long from, int length, ByteAccess<T> access) {
        return HASHER.hashBytesToLong(bytes, from, length, access);
    }

    /** Uses the hash's high 32 bits, which leaves the low ones to the table's index. */
    public static int ofHash(long hash, int partitions) {
        return (int) (((hash >>> 32) * partitions) >>> 32);
    }

    /** The partitions, of {@code now}, that share hashes with that one of {@code before}. */
    public static int[] overlapping(int partition, int before, int now) {
        return IntStream.range(
                        (int) ((long) partition * now / before), (int) (((partition + 1L) * now + before - 1) / before))
                .toArray();
    }

    public static int of(int table, byte[] key, int partitions) {
        return table == 0 ? ofDeadLetter(key, partitions) : ofHash(hash(key, 0, key.length), partitions);
    }

    /** A dead letter stays in the partition that made it, which its key names. */
    private static int ofDeadLetter(byte[] key, int partitions) {
        int partition = 0;
        for (int i = 0; i < key.length && key[i] >= '0' && key[i] <= '9'; i++)
            partition = (partition * 10 + key[i] - '0') % partitions;
        return partition;
    }

    /** A scan goes through a partition in the order of this number, which has 32 bits. */
    public static long rank(byte[] key) {
        return Integer.toUnsignedLong((int) hash(key, 0, key.length));
    }
}
