package io.tidetable.bench.load;

/** Random bits as a pure function of their coordinates, so that any item can be made again without its predecessors. */
public final class Dice {
    private Dice() {}

    /** The value at {@code index} in the sequence named by {@code seed}: the SplitMix64 generator, with random access. */
    public static long roll(long seed, long index) {
        long bits = seed + (index + 1) * 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }

    /** A number from 0 up to {@code bound}. */
    static int below(long seed, long index, int bound) {
        return (int) (((roll(seed, index) >>> 32) * bound) >>> 32);
    }
}
