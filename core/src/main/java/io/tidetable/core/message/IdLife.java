package io.tidetable.core.message;

/**
 * R7: the word in which logs and checkpoints say how long a request id lives. It is the epoch in which the id's answer expires,
 * unless the id stands for an <em>early key</em>: a key that was used long before the time that it carries. Such a word also has the
 * key's date, which the fingerprint must outlast. Formats before 7 have no such words.
 *
 * <pre>
 * 1 | the key's date in seconds: 32 bits | the epochs from the id's stamp to its answer's expiry: 31 bits
 * </pre>
 */
public final class IdLife {
    private static final int EPOCH_BITS = 31;

    private IdLife() {}

    public static long ofEarlyKey(long epochs, long dateSeconds) {
        return Long.MIN_VALUE | (dateSeconds << EPOCH_BITS) | Math.min(epochs, Integer.MAX_VALUE);
    }

    /** The epoch in which the answer of an id with that stamp expires. */
    public static long expires(long word, long stamp) {
        return word >= 0 ? word : stamp + (word & Integer.MAX_VALUE);
    }

    /** The date of an early key, or else 0. */
    public static long earlySeconds(long word) {
        return word >= 0 ? 0 : (word & Long.MAX_VALUE) >>> EPOCH_BITS;
    }
}
