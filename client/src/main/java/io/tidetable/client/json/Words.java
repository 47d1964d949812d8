package io.tidetable.client.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Looks at eight bytes of text at a time. A word has its first byte lowest. A loop over single bytes mispredicts at each token's end. */
final class Words {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private Words() {}

    /** Bytes past the array's end read as zero. */
    static long at(byte[] text, int from) {
        if (text.length - from >= Long.BYTES) return (long) LONGS.get(text, from);
        int last = text.length - Long.BYTES;
        if (last >= 0 && from < text.length) return (long) LONGS.get(text, last) >>> (Byte.SIZE * (from - last));
        long word = 0;
        for (int at = text.length - 1; at >= from; at--) word = (word << Byte.SIZE) | (text[at] & 0xff);
        return word;
    }

    /** The first eight bytes of that range, filled up with zeros. */
    static long head(byte[] text, int from, int to) {
        long word = at(text, from);
        return to - from >= Long.BYTES ? word : word & ~(-1L << (Byte.SIZE * (to - from)));
    }

    /** How many of the first bytes are ASCII, and are neither a control character, a quote nor a backslash. */
    static int leadingPlain(long word) {
        // A subtraction sets the high bit of a byte that was lower. Its borrow spoils only later bytes.
        long special = word | (word - ' ' * ONES) | ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES);
        return Long.numberOfTrailingZeros(special & HIGH_BITS) >>> 3;
    }

    static int leadingDigits(long word) {
        long other = word | (word - '0' * ONES) | (word + (0x7f - '9') * ONES);
        return Long.numberOfTrailingZeros(other & HIGH_BITS) >>> 3;
    }

    /** The number that the first one to eight bytes spell. Neighbouring digits are joined, then pairs, and then fours. */
    static long decimal(long word, int digits) {
        long ones = (word << (Byte.SIZE * (Long.BYTES - digits))) & (0x0f * ONES);
        long pairs = (ones * 10 + (ones >>> 8)) & 0x00ff00ff00ff00ffL;
        long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
        return (fours * 10_000 + (fours >>> 32)) & 0xffffffffL;
    }
}
