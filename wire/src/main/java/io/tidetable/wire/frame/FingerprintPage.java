package io.tidetable.wire.frame;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * Fingerprints of some of the idempotency keys that a partition has seen, as checkpoints and backups store them. Dates are in seconds
 * of batch time.
 *
 * <pre>
 * the date up to which keys may have been forgotten, or 0: long
 * for each key: its fingerprint: long | its date: unsigned int | the tag of its row: long
 * </pre>
 *
 * @param next the position at which the following page starts, or {@link #END}
 */
public record FingerprintPage(byte[] bytes, long next) {
    /** A position is the first 32 bits of a fingerprint. */
    public static final long END = 1L << Integer.SIZE;

    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES + Long.BYTES;

    /** Gets one key. */
    public interface Visitor {
        void visit(long fingerprint, long seconds, long tag);
    }

    /** Picks keys. */
    public interface Selector {
        boolean selects(long fingerprint, long tag);
    }

    /** A time as a date, which is rounded up and never 0. */
    public static long seconds(long timeMillis) {
        return Math.min(Math.max(1, (timeMillis + 999) / 1000), 0xffff_ffffL);
    }

    /** The bytes of a page, with room for so many keys behind {@link #keysOf}. */
    public static byte[] blank(long forgottenSeconds, int keys) {
        byte[] page = new byte[Long.BYTES + keys * ENTRY_BYTES];
        ByteBuffer.wrap(page).putLong(forgottenSeconds);
        return page;
    }

    public static ByteBuffer keysOf(byte[] page) {
        return ByteBuffer.wrap(page).position(Long.BYTES);
    }

    public static void put(ByteBuffer page, long fingerprint, long seconds, long tag) {
        page.putLong(fingerprint).putInt((int) seconds).putLong(tag);
    }

    public static boolean isWellFormed(byte[] page) {
        return page.length >= Long.BYTES
                && (page.length - Long.BYTES) % ENTRY_BYTES == 0
                && forgottenSeconds(page) >>> Integer.SIZE == 0;
    }

    public static long forgottenSeconds(byte[] page) {
        return ByteBuffer.wrap(page).getLong();
    }

    public static void forEach(byte[] page, Visitor visitor) {
        for (ByteBuffer in = keysOf(page); in.hasRemaining(); )
            visitor.visit(in.getLong(), Integer.toUnsignedLong(in.getInt()), in.getLong());
    }

    /** A page without keys, which says that those up to that time are not known. */
    public static byte[] forgottenUpTo(long timeMillis) {
        return blank(seconds(timeMillis), 0);
    }

    /** Whether restoring the page would change nothing. */
    public static boolean isBlank(byte[] page) {
        return page.length == Long.BYTES && forgottenSeconds(page) == 0;
    }

    public static byte[] without(byte[] page, Selector unwanted) {
        byte[] kept = new byte[page.length];
        ByteBuffer out = ByteBuffer.wrap(kept).putLong(forgottenSeconds(page));
        forEach(page, (fingerprint, seconds, tag) -> {
            if (!unwanted.selects(fingerprint, tag)) put(out, fingerprint, seconds, tag);
        });
        return Arrays.copyOf(kept, out.position());
    }

    /** A copy of the page in which each key has the tag that the function makes of its old one. */
    public static byte[] retagged(byte[] page, LongUnaryOperator retag) {
        byte[] copy = page.clone();
        ByteBuffer out = keysOf(copy);
        forEach(page, (fingerprint, seconds, tag) -> put(out, fingerprint, seconds, retag.applyAsLong(tag)));
        return copy;
    }
}
