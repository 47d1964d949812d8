package io.tidetable.engine.window;

import io.tidetable.engine.memory.Buffer;
import java.math.BigInteger;

/** A sum or a count. A value's two halves are added up apart, so no partial sum overflows, whatever the order. */
final class Sum implements Aggregate {
    private static final int LOW = 0, HIGH = 1;

    private long low;
    private long high;

    static void cellsOf(long value, CellSink sink) {
        int lower = (int) value;
        sink.add(LOW, lower);
        if (value != lower) sink.add(HIGH, (value >> Integer.SIZE) + (lower < 0 ? 1 : 0));
    }

    @Override
    public void clear() {
        low = high = 0;
    }

    @Override
    public void absorb(PaneReader in, PaneWriter out) {
        while (in.next()) add(in.slot(), in.value());
        in.copyLast(out);
    }

    @Override
    public void add(int slot, long value) {
        if (slot == LOW) low += value;
        else high += value;
    }

    @Override
    public void drain(CellSink sink) {
        sink.add(LOW, low);
        if (high != 0) sink.add(HIGH, high);
    }

    @Override
    public void summarize(Buffer out) {
        out.addLong(low);
        out.addLong(high);
    }

    @Override
    public boolean update(Summary summary, int slot, long value) {
        summary.putLong(slot * Long.BYTES, summary.getLong(slot * Long.BYTES) + value);
        return true;
    }

    @Override
    public long result(Summary summary, double share) {
        long lower = summary.getLong(LOW * Long.BYTES);
        long upper = summary.getLong(HIGH * Long.BYTES);
        if (upper == 0) return lower;
        BigInteger sum = BigInteger.valueOf(upper).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lower));
        if (sum.bitLength() < Long.SIZE) return sum.longValue();
        return sum.signum() > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
}
