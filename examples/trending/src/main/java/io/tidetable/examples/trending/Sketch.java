package io.tidetable.examples.trending;

import io.tidetable.api.BytesField;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Tuple;

/** A HyperLogLog in a bytes field, one register a byte. Its estimates are typically 6.5% off. */
final class Sketch {
    private static final int BITS = 8;
    private static final int REGISTERS = 1 << BITS;
    private static final double BIAS = 0.7213 / (1 + 1.079 / REGISTERS);

    private static final int FRACTION_BITS = 52;
    private static final long ONE = 1L << FRACTION_BITS;

    private final BytesField registers;

    Sketch(Schema schema, String name) {
        registers = schema.bytes(name, REGISTERS);
    }

    /** Returns whether the sketch changed, which it seldom does once it has seen many values. */
    boolean add(MutableTuple row, long hash) {
        int register = (int) (hash >>> (Long.SIZE - BITS));
        byte rank = (byte) (Long.numberOfLeadingZeros(hash << BITS | REGISTERS / 2) + 1);
        if (rank <= row.byteAt(registers, register)) return false;
        row.setByte(registers, register, rank);
        return true;
    }

    long estimate(Tuple row) {
        // The sum of 2^-rank, in fixed point: this runs for most plays of a new video, and dividing is slow.
        byte[] ranks = row.get(registers);
        long empty = REGISTERS - ranks.length;
        long sum = empty * ONE;
        for (byte rank : ranks) {
            long term = ONE >> rank;
            sum += term;
            empty += term >> FRACTION_BITS;
        }
        double raw = BIAS * REGISTERS * REGISTERS * ONE / (double) sum;
        boolean few = raw <= 2.5 * REGISTERS && empty > 0;
        return Math.round(few ? REGISTERS * StrictMath.log(REGISTERS / (double) empty) : raw);
    }
}
