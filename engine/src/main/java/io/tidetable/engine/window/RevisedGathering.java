package io.tidetable.engine.window;

import io.tidetable.api.Context;
import io.tidetable.api.Row;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.wire.codec.MalformedException;
import java.time.Instant;

/**
 * Each cell counts in a figure, or its record becomes a dead letter. The first stage does not know the watermark, so it takes only the
 * cells that the key's row proves not to be late. The others go on to the stage in which records wait, and that stage judges them.
 */
final class RevisedGathering extends Gathering {
    /** A record with no more cells than this cannot crowd a row. */
    private static final int SMALL_BYTES = 32 * Cells.BYTES;

    private final boolean showsEachStep;
    private final boolean rowsExpire;
    private final long latenessMillis;

    RevisedGathering(Parts parts, boolean showsEachStep, boolean rowsExpire, long latenessMillis) {
        super(parts);
        this.showsEachStep = showsEachStep;
        this.rowsExpire = rowsExpire;
        this.latenessMillis = latenessMillis;
    }

    /** If the window is behind, making room must not drop a step that has yet to be shown. */
    @Override
    void inBatchTime(Tuple partial, Row row, long now) {
        long due = row.timer(next);
        long latest = showsEachStep && due != 0 ? steps.leaves(steps.last(due)) - 1 : now;
        addAll(read(partial, steps.of(now)), row, Math.max(panes.clock(row), Math.min(now, latest)));
        // The row's deadline is put off now, even if the window will cover the step only once it is complete.
        if (rowsExpire) fireBy(row, now);
    }

    /**
     * Cells wait until just before their step starts, so that they go before the firing for that time. A small record goes earlier by
     * the lateness, which in a live job is at once.
     */
    @Override
    void inEventTime(Tuple partial, Row row, Context context) {
        long timely = panes.firstTimelyStep(row, row.timer(next));
        Scratch scratch = read(partial, 0);
        boolean doubtsSome = scratch.cells.oldestStep() < timely;
        boolean fitted =
                add(columns.merge(scratch, timely, Cells.LAST_STEP).bytes, row, panes.clock(row), CROWDED_BYTES);
        if (fitted && !doubtsSome) return;
        long early = 1 + (fitted && partials.used(partial) <= SMALL_BYTES ? latenessMillis : 0);
        emitByStep(
                partial,
                context,
                fitted ? timely - 1 : Cells.LAST_STEP,
                step -> Math.max(0, step * steps.millis() - early));
    }

    @Override
    void refuseIfLate(Tuple partial, long clockMillis) {
        if (clockMillis > 0) refuseIfLate(read(partial, 0).cells, clockMillis);
    }

    private void refuseIfLate(Cells cells, long clockMillis) {
        long oldest = cells.oldestStep();
        if (oldest < steps.first(clockMillis))
            throw new MalformedException(
                    "the record is late: it has a key's events of the step from %s, which window '%s' no longer covered, since its time had reached %s"
                            .formatted(
                                    Instant.ofEpochMilli(oldest * steps.millis()),
                                    window,
                                    Instant.ofEpochMilli(clockMillis)));
    }

    @Override
    void afterWaiting(Tuple partial, Row row) {
        addAll(read(partial, 0), row, panes.clock(row));
    }

    /** The key's own time is ahead of the clock after an import of panes, or if the watermark has been set back. */
    private void addAll(Scratch scratch, Row row, long packAtMillis) {
        refuseIfLate(scratch.cells, panes.clock(row));
        if (!add(columns.merge(scratch, 0, Cells.LAST_STEP).bytes, row, packAtMillis, PaneRow.MAX_PANE_BYTES))
            throw full();
    }

    /** Returns false, having written nothing, if the panes would pass the limit even when they are packed. */
    private boolean add(Buffer cells, Row row, long packAtMillis, int limit) {
        if (cells.size() == 0) return true;
        long had = row.timer(next);
        long due = Math.max(panes.clock(row), steps.enters(oldestStep(cells)));
        if (panes.hasRoom(row, cells.size(), limit)) panes.add(row, cells);
        else if (!panes.packIn(row, cells, packAtMillis, limit)) return false;
        fireBy(row, had == 0 ? due : Math.min(had, due));
        return true;
    }
}
