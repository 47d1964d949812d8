package io.tidetable.core.idempotency;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What an erasure leaves among the {@link Fingerprints}, under the tag {@link RowTag#NONE}. A mark has only the {@linkplain RowTag#blurred
 * blurred} form of its row's tag, so rows share it, and it says too little to confirm a guess. Marks are part of the stored format.
 */
final class ErasureMarks {
    /** All that {@link #ofRow} can give, in order. */
    private static final long[] OF_ROWS = LongStream.rangeClosed(0, Character.MAX_VALUE)
            .map(ErasureMarks::ofRow)
            .sorted()
            .toArray();

    private ErasureMarks() {}

    /** Says that the row was erased. It has the date of the row's newest key, and stays for good. A partition has 65,536 at most. */
    static long ofRow(long tag) {
        return Fingerprints.of(-1, -RowTag.blurred(tag));
    }

    static boolean isOfRow(long mark) {
        return Arrays.binarySearch(OF_ROWS, mark) >= 0;
    }

    /** It adds sixteen bits of the fingerprint to the row's mark. Whoever tries many keys finds a match for any row with that mark. */
    static long ofKey(long fingerprint, long tag) {
        return Fingerprints.of(-3, (long) RowTag.blurred(tag) << Character.SIZE | (char) fingerprint);
    }

    /** Says that the row has lost a key of 0.7.0, which stored an early key like any other. */
    static long ofUndatedKeys(long tag) {
        return Fingerprints.of(-2, -RowTag.blurred(tag));
    }
}
