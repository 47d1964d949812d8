package io.tidetable.engine.blocks;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.api.BytesField;
import io.tidetable.api.DistinctCount;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.engine.store.RowEditor;
import java.util.HashMap;
import java.util.Map;

/**
 * A distinct count on hash4j's UltraLogLog. Each change of a register adds the inverse of its chance to the estimate. That needs only the register that a value changes, and
 * only arithmetic that gives the same bits on every machine, as a replay requires. Rows store this form:
 *
 * <pre>
 * the base-2 logarithm of the number of registers: 1 | estimate: 8 | chance that a new value changes a register: 8 | a byte for each register
 * </pre>
 */
public record DistinctSketch(IntegerField count, BytesField sketch, int registers) implements DistinctCount {
    public static final int HEADER_BYTES = 1 + 2 * Double.BYTES;
    public static final int LEAST_REGISTERS = 1 << 4;
    public static final int MOST_REGISTERS = 1 << 16;

    private static final int ESTIMATE_AT = 1;
    private static final int CHANCE_AT = ESTIMATE_AT + Double.BYTES;

    /** Part of the stored format. */
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** By their size. The library updates a register in such a sketch, so that the row's other registers need not be copied. */
    private static final ThreadLocal<Map<Integer, UltraLogLog>> SCRATCH = ThreadLocal.withInitial(HashMap::new);

    @Override
    public void add(Row row, long value) {
        boolean first = row.length(sketch) == 0;
        int bits = first ? Integer.numberOfTrailingZeros(registers) : row.byteAt(sketch, 0);
        if (bits < Integer.numberOfTrailingZeros(LEAST_REGISTERS)
                || bits > Integer.numberOfTrailingZeros(MOST_REGISTERS))
            throw new IllegalArgumentException("field '" + sketch.name() + "' holds other bytes than a sketch");
        long hash = HASHER.hashLongToLong(value);
        int register = (int) (hash >>> (Long.SIZE - bits));
        UltraLogLog scratch = SCRATCH.get().computeIfAbsent(bits, UltraLogLog::create);
        byte[] state = scratch.getState();
        byte before = row.byteAt(sketch, HEADER_BYTES + register);
        state[register] = before;
        scratch.add(hash);
        if (state[register] == before) {
            ((RowEditor) row).renew();
            return;
        }

        double chance = first ? 1 : getDouble(row, CHANCE_AT);
        double estimate = getDouble(row, ESTIMATE_AT) + 1 / chance;
        row.setByte(sketch, HEADER_BYTES + register, state[register]);
        row.setByte(sketch, 0, (byte) bits);
        state[register] = before;
        scratch.add(hash, decrement -> setDouble(row, CHANCE_AT, chance - decrement));
        setDouble(row, ESTIMATE_AT, estimate);
        row.set(count, Math.round(estimate));
    }

    private double getDouble(Row row, int at) {
        long bits = 0;
        for (int i = 0; i < Double.BYTES; i++)
            bits |= Byte.toUnsignedLong(row.byteAt(sketch, at + i)) << (Byte.SIZE * i);
        return Double.longBitsToDouble(bits);
    }

    private void setDouble(Row row, int at, double value) {
        for (int i = 0; i < Double.BYTES; i++)
            row.setByte(sketch, at + i, (byte) (Double.doubleToLongBits(value) >>> (Byte.SIZE * i)));
    }
}
