package io.tidetable.engine.memory;

import com.dynatrace.hash4j.hashing.ByteAccess;
import io.tidetable.wire.Partitioning;

/**
 * The hash of {@link Partitioning}, for bytes off the heap. The library branches on the length of a short key, which the
 * processor mispredicts, so that case of komihash 5.0 is spelt out: the key and a byte of 1, padded to two words.
 */
public final class KeyHash {
    private static final long PI_LOW = 0x243f6a8885a308d3L;
    private static final long PI_HIGH = 0x452821e638d01377L;
    private static final long HIGH_SEED = PI_HIGH + Math.unsignedMultiplyHigh(PI_LOW, PI_HIGH);

    @SuppressWarnings("ConstantOverflow") // The low half of the product.
    private static final long LOW_SEED = HIGH_SEED ^ (PI_LOW * PI_HIGH);

    private static final Access ACCESS = new Access();

    private KeyHash() {}

    public static long of(long at, int length) {
        if (length == 0 || length >= Memory.TWO_WORDS) return Partitioning.hash(ACCESS, at, length, ACCESS);
        long low = LOW_SEED ^ Memory.padded(at, length, 0);
        long high = HIGH_SEED ^ Memory.padded(at, length, Long.BYTES);
        long sum = HIGH_SEED + Math.unsignedMultiplyHigh(low, high);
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
