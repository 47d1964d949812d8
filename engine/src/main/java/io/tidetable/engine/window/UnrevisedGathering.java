package io.tidetable.engine.window;

import io.tidetable.api.Context;
import io.tidetable.api.Row;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Buffer;

/**
 * For a job version without the {@link io.tidetable.wire.upgrade.RevisedRules}, whose lineage replays only if each write is the same.
 * It leaves late cells out, and judges a record's room by its unpacked cells.
 */
final class UnrevisedGathering extends Gathering {
    UnrevisedGathering(Parts parts) {
        super(parts);
    }

    @Override
    void inBatchTime(Tuple partial, Row row, long now) {
        if (!add(partial, row, now, steps.of(now), PaneRow.MAX_PANE_BYTES)) throw full();
    }

    @Override
    void inEventTime(Tuple partial, Row row, Context context) {
        if (!add(partial, row, 0, 0, CROWDED_BYTES)) emitByStep(partial, context, Cells.LAST_STEP, steps::enters);
    }

    @Override
    void refuseIfLate(Tuple partial, long clockMillis) {}

    @Override
    void afterWaiting(Tuple partial, Row row) {
        if (!add(partial, row, partial.get(partials.time), 0, PaneRow.MAX_PANE_BYTES)) throw full();
    }

    /**
     * Returns false if the row's panes would pass the limit.
     *
     * @param reachedMillis a time that the clock is known to have reached
     */
    private boolean add(Tuple partial, Row row, long reachedMillis, long laterSteps, int limit) {
        long clock = Math.max(reachedMillis, panes.clock(row));
        Buffer cells = columns.merge(read(partial, laterSteps), steps.first(clock), Cells.LAST_STEP).bytes;
        if (cells.size() == 0) return true;
        if (!panes.hasRoom(row, cells.size(), limit) && (!panes.isPacked(row) || clock > panes.clock(row)))
            packEarly(row, clock);
        if (!panes.hasRoom(row, cells.size(), limit)) return false;
        panes.add(row, cells);
        fireBy(row, Math.max(clock, steps.enters(oldestStep(cells))));
        return true;
    }

    /** The timer stays, since the table has yet to be told of whatever that changes. */
    private void packEarly(Row row, long clock) {
        long due = row.timer(next);
        panes.pack(row, clock);
        if (due != 0 && row.timer(next) == 0) row.setTimer(next, due);
    }
}
