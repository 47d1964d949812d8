package io.tidetable.engine.tuple;

import io.tidetable.engine.memory.Memory;

/**
 * Bytes without the bits in which they all agree. Digits then take four bits each, small letters five, and any ASCII text seven at most.
 *
 * <pre>
 * the bits that vary: byte | the value of the other bits: byte | for each eight bytes, their varying bits
 * </pre>
 *
 * Both directions may spoil the {@link Memory#SLACK} after what they write.
 */
final class VaryingBits {
    static final int HEADER_BYTES = 2;

    /** The most by which the packed form is longer than its bytes. */
    static final int MAX_EXCESS_BYTES = HEADER_BYTES + Long.BYTES;

    private static final long EVERY_BYTE = 0x0101010101010101L;

    private VaryingBits() {}

    /** Packs the bytes that lie {@link #HEADER_BYTES} after that address, in place. Returns the address after the packed form. */
    static long pack(long header, int length) {
        long first = header + HEADER_BYTES;
        long end = first + inWholeWords(length);
        long model = length == 0 ? 0 : repeated(first);
        Memory.putLong(first + length, model);
        long varying = 0;
        for (long at = first; at != end; at += Long.BYTES) varying |= Memory.getLong(at) ^ model;
        varying |= varying >>> Integer.SIZE;
        varying |= varying >>> Short.SIZE;
        varying |= varying >>> Byte.SIZE;
        Memory.putByte(header, (byte) varying);
        Memory.putByte(header + 1, (byte) (model & ~varying));

        long mask = repeated(header);
        long step = Long.bitCount(mask) / Byte.SIZE;
        long to = first;
        for (long at = first; at != end; at += Long.BYTES, to += step)
            Memory.putLong(to, Long.compress(Memory.getLong(at), mask));
        return to;
    }

    /** Returns the address after the packed form. */
    static long unpack(long header, long bytes, int length) {
        long mask = repeated(header);
        long fixed = repeated(header + 1);
        long step = Long.bitCount(mask) / Byte.SIZE;
        long from = header + HEADER_BYTES;
        for (long to = bytes, end = bytes + inWholeWords(length); to != end; to += Long.BYTES, from += step)
            Memory.putLong(to, Long.expand(Memory.getLong(from), mask) | fixed);
        return from;
    }

    private static long inWholeWords(int length) {
        return (length + Long.BYTES - 1L) & -Long.BYTES;
    }

    static long repeated(long address) {
        return Byte.toUnsignedLong(Memory.getByte(address)) * EVERY_BYTE;
    }
}
