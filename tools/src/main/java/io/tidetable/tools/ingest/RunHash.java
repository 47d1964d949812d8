package io.tidetable.tools.ingest;

/** The Rabin-Karp hash of a run of records, modulo 2^61 - 1. That of no records is 0. Streams remember it, so it never changes. */
final class RunHash {
    private static final long PRIME = (1L << 61) - 1;
    private static final long BASE = 0x0B504F333F9DE649L;

    private RunHash() {}

    static long next(long run, long record) {
        return (times(run, BASE) + (record >>> 3)) % PRIME;
    }

    /** The hash of a run's last {@code count} records, from that of the whole run and that of the records before them. */
    static long ofEnd(long whole, long start, long count) {
        long shifted = start;
        for (long power = BASE, bits = count; bits > 0; bits >>= 1, power = times(power, power))
            if ((bits & 1) != 0) shifted = times(shifted, power);
        return Math.floorMod(whole - shifted, PRIME);
    }

    private static long times(long a, long b) {
        long low = a * b;
        return ((low & PRIME) + ((low >>> 61) | (Math.multiplyHigh(a, b) << 3))) % PRIME;
    }
}
