package io.tidetable.bench.load;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Draws ranks with probability proportional to {@code 1 / (rank + 1)^exponent}. Ranks are grouped into bands of nearly
 * equal weight per rank (within 0.4%, and exact for the first 512), so that the table fits the processor's cache.
 */
final class Zipf {
    private static final int GUIDE_BITS = 14;
    private static final double UNIT = 0x1p-53;

    private final int[] bandStart;
    private final double[] shareBelow;
    private final int[] guide = new int[1 << GUIDE_BITS];

    Zipf(int ranks, double exponent) {
        bandStart = IntStream.concat(
                        IntStream.iterate(0, rank -> rank < ranks, rank -> rank + Math.max(1, rank / 256)),
                        IntStream.of(ranks))
                .toArray();
        shareBelow = new double[bandStart.length];
        for (int band = 1; band < bandStart.length; band++) {
            int width = bandStart[band] - bandStart[band - 1];
            double middle = bandStart[band - 1] + (width + 1) / 2.0;
            // StrictMath, because every machine must make the same events.
            shareBelow[band] = shareBelow[band - 1] + width * StrictMath.pow(middle, -exponent);
        }
        double total = shareBelow[shareBelow.length - 1];
        Arrays.setAll(shareBelow, band -> shareBelow[band] / total);
        for (int slot = 1; slot < guide.length; slot++)
            guide[slot] = bandAt((double) slot / guide.length, guide[slot - 1]);
    }

    int rank(long bits) {
        double share = (double) (bits >>> 11) * UNIT;
        int band = bandAt(share, guide[(int) (bits >>> (Long.SIZE - GUIDE_BITS))]);
        double within = (share - shareBelow[band]) / (shareBelow[band + 1] - shareBelow[band]);
        int width = bandStart[band + 1] - bandStart[band];
        return bandStart[band] + Math.min(width - 1, (int) (within * width));
    }

    private int bandAt(double share, int band) {
        while (shareBelow[band + 1] <= share) band++;
        return band;
    }
}
