package io.tidetable.engine.window;

import io.tidetable.engine.memory.Buffer;

/** A minimum or a maximum, in one cell. */
final class Extreme implements Aggregate {
    private final boolean largest;
    private boolean any;
    private long best;

    Extreme(boolean largest) {
        this.largest = largest;
    }

    @Override
    public void clear() {
        any = false;
        best = 0;
    }

    @Override
    public void add(int slot, long value) {
        merge(value);
    }

    @Override
    public void absorb(PaneReader in, PaneWriter out) {
        while (in.next()) if (merge(in.value())) out.add(in.slot(), in.value());
    }

    /** Returns whether the cell matters. */
    private boolean merge(long value) {
        if (any && !beats(value, best)) return false;
        any = true;
        best = value;
        return true;
    }

    @Override
    public void drain(CellSink sink) {
        if (any) sink.add(0, best);
    }

    @Override
    public void summarize(Buffer out) {
        if (any) out.addLong(best);
    }

    @Override
    public boolean update(Summary summary, int slot, long value) {
        if (summary.size() == 0) return false;
        if (beats(value, summary.getLong(0))) summary.putLong(0, value);
        return true;
    }

    @Override
    public long result(Summary summary, double share) {
        return summary.size() == 0 ? 0 : summary.getLong(0);
    }

    private boolean beats(long value, long other) {
        return largest ? value > other : value < other;
    }
}
