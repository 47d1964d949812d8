package io.tidetable.core.idempotency;

import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;

/**
 * The hash of a row's key, by which an erasure finds the row's request ids and fingerprints, and no other row's. A tag would confirm
 * a guess of the key, so the erasure leaves only the tag's {@link #blurred} form.
 */
public final class RowTag {
    /** The id stands for no key of a caller. */
    public static final long NONE = 0;

    /** The id comes from a backup or from a checkpoint of 0.6.0, and may be any row's. */
    public static final long UNKNOWN = 1;

    /** The id's row has been erased, so it gets no fingerprint, and the erasure waits for it to expire. */
    public static final long ERASED = 2;

    private RowTag() {}

    /** None of the constants. */
    public static long of(byte[] rowKey) {
        return ofHash(Partitioning.hash(rowKey, 0, rowKey.length));
    }

    /** Of the row that an encoded {@link RowUpdate} names. */
    public static long ofUpdate(byte[] body) {
        return ofHash(RowUpdate.keyHash(body));
    }

    /** Whether the tag is a key's hash that lies in another partition. */
    public static boolean liesOutside(long tag, int partition, int partitions) {
        return !isConstant(tag) && Partitioning.ofHash(tag, partitions) != partition;
    }

    /** Sixteen bits, which are too few to confirm a guess. They are the low ones, since the high ones choose the partition. */
    static int blurred(long tag) {
        return (char) tag;
    }

    private static boolean isConstant(long tag) {
        return tag >= NONE && tag <= ERASED;
    }

    private static long ofHash(long keyHash) {
        return isConstant(keyHash) ? ERASED + 1 : keyHash;
    }
}
