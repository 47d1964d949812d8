package io.tidetable.core.metadata.decision;

import io.tidetable.wire.Reply;

/** Offsets of a stream, with the CRC32C of their packed events. If offsets were skipped, the checksum is negative, and no part of the span can be compared. */
public record Span(long from, long to, long checksum) {
    public static final long UNCHECKED = -1;

    /** CRC32C's polynomial. Here, as in the checksums, the highest bit is the coefficient of x^0. */
    private static final int POLYNOMIAL = 0x82f63b78;

    private static final int X_TO_THE_EIGHTH = 1 << (31 - Byte.SIZE);

    public static Span of(Reply.Checksum checksum) {
        return new Span(checksum.from(), checksum.to(), checksum.crc32c());
    }

    /** The checksum of a range that skips offsets. */
    public static long uncheckedWith(long crc32c) {
        return Reply.Checksum.ofSkipping(crc32c);
    }

    public Reply.Checksum toWire() {
        return new Reply.Checksum(from, to, checksum);
    }

    public boolean checked() {
        return checksum >= 0;
    }

    /** This span and the next, whose events take that many bytes, as one. Each further byte multiplies a CRC by x^8. */
    public Span followedBy(Span next, long bytes) {
        if (!checked() || !next.checked()) return new Span(from, next.to, UNCHECKED);
        int shifted = (int) checksum;
        int power = X_TO_THE_EIGHTH;
        for (long rest = bytes; rest != 0; rest >>>= 1) {
            if ((rest & 1) != 0) shifted = multiply(shifted, power);
            power = multiply(power, power);
        }
        return new Span(from, next.to, Integer.toUnsignedLong(shifted) ^ next.checksum);
    }

    private static int multiply(int left, int right) {
        int product = 0;
        int term = right;
        for (int bits = left; bits != 0; bits <<= 1) {
            if (bits < 0) product ^= term;
            term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
        }
        return product;
    }
}
