package io.tidetable.core.idempotency;

import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;

/**
 * Sixteen bits of the hash of a row's key. An id that stands for a caller's key is a hash of the row's key too, so an erasure must
 * find it again. The tag finds it, and is too short to confirm a guess of the row's key.
 */
public final class RowTag {
    /** The id stands for no key of a caller. */
    public static final int NONE = 0;

    /** The id comes from a backup or from a checkpoint of 0.6.0, and may be any row's. */
    public static final int UNKNOWN = 0xffff;

    /** The id's row has been erased, so it gets no fingerprint, and the erasure waits for it to expire. */
    public static final int ERASED = 0xfffe;

    private RowTag() {}

    /** None of the constants. */
    public static int of(byte[] rowKey) {
        return ofHash(Partitioning.hash(rowKey, 0, rowKey.length));
    }

    /** Of the row that an encoded {@link RowUpdate} names. */
    public static int ofUpdate(byte[] body) {
        return ofHash(RowUpdate.keyHash(body));
    }

    /** The hash's high bits choose the partition, so they are nearly the same for all its rows. */
    private static int ofHash(long keyHash) {
        return 1 + Integer.remainderUnsigned((int) keyHash, ERASED - 1);
    }
}
