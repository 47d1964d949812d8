package io.tidetable.engine.tuple;

import io.tidetable.api.IntegerField;
import org.jspecify.annotations.Nullable;

/**
 * R5: one thread's integer additions. A sum past 64 bits fails its record.
 *
 * <p>Lineage holds a failed record's dead letter in its place. So a sum that overflows in a replay comes from a release
 * that let it wrap, and must wrap again to give the same digest.
 */
public final class Sums {
    private boolean replaying;
    private @Nullable ArithmeticException overflow;

    public void replaying(boolean replaying) {
        this.replaying = replaying;
    }

    /** Call when {@link Math#addExact} has thrown. Returns the sum that a replay goes on with. */
    public long overflowed(IntegerField field, long value, long amount) {
        if (replaying) return value + amount;
        overflow = overflow(field.name(), value, amount);
        throw overflow;
    }

    /** What {@link #overflowed} has thrown since the last call. A fold that caught it must fail too, since its replay would not throw. */
    public @Nullable ArithmeticException takeOverflow() {
        ArithmeticException thrown = overflow;
        if (thrown != null) overflow = null;
        return thrown;
    }

    public static boolean overflows(long value, long amount) {
        long sum = value + amount;
        return ((value ^ sum) & (amount ^ sum)) < 0;
    }

    public static long saturated(long value, long amount) {
        return !overflows(value, amount) ? value + amount : value < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    public static ArithmeticException overflow(String field, long value, long amount) {
        return new ArithmeticException(
                "adding " + amount + " to " + value + " in field '" + field + "' does not fit in 64 bits");
    }
}
