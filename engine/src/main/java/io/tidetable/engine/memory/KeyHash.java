package io.tidetable.engine.memory;

import com.dynatrace.hash4j.hashing.ByteAccess;
import io.tidetable.wire.Partitioning;

/**
 * The hash of {@link Partitioning}, for bytes off the heap. The library branches on the length of a key's end, which the
 * processor mispredicts, so komihash 5.0 is spelt out for keys of under 64 bytes: a round for each two words, the last of which are
 * what is left of the key and a byte of 1.
 */
public final class KeyHash {
    private static final long PI_LOW = 0x243f6a8885a308d3L;
    private static final long PI_HIGH = 0x452821e638d01377L;
    private static final long HIGH_SEED = PI_HIGH + Math.unsignedMultiplyHigh(PI_LOW, PI_HIGH);

    @SuppressWarnings("ConstantOverflow") // The low half of the product.
    private static final long LOW_SEED = HIGH_SEED ^ (PI_LOW * PI_HIGH);

    private static final int LONG_KEY_BYTES = 64;
    private static final Access ACCESS = new Access();

    private KeyHash() {}

    public static long of(long at, int length) {
        if (length > 0 && length < Memory.TWO_WORDS) return finish(LOW_SEED, HIGH_SEED, at, length);
        return length == 0 || length >= LONG_KEY_BYTES
                ? Partitioning.hash(ACCESS, at, length, ACCESS)
                : inRounds(at, length);
    }

    private static long inRounds(long from, int length) {
        long mixed = LOW_SEED;
        long sum = HIGH_SEED;
        long end = from + (length & -Memory.TWO_WORDS);
        for (long at = from; at != end; at += Memory.TWO_WORDS) {
            long low = mixed ^ Memory.getLong(at);
            long high = sum ^ Memory.getLong(at + Long.BYTES);
            sum += Math.unsignedMultiplyHigh(low, high);
            mixed = sum ^ (low * high);
        }
        return finish(mixed, sum, end, length & (Memory.TWO_WORDS - 1));
    }

    private static long finish(long lowSeed, long highSeed, long at, int length) {
        long low = lowSeed ^ Memory.padded(at, length, 0);
        long high = highSeed ^ Memory.padded(at, length, Long.BYTES);
        long sum = highSeed + Math.unsignedMultiplyHigh(low, high);
        long mixed = sum ^ (low * high);
        return (sum + Math.unsignedMultiplyHigh(mixed, sum)) ^ (mixed * sum);
    }

    private static final class Access implements ByteAccess<Access> {
        @Override
        public byte getByte(Access unused, long at) {
            return Memory.getByte(at);
        }

        @Override
        public int getInt(Access unused, long at) {
            return Memory.getInt(at);
        }

        @Override
        public long getLong(Access unused, long at) {
            return Memory.getLong(at);
        }
    }
}
