package io.tidetable.engine.window;

import io.tidetable.api.Context;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Row;
import io.tidetable.api.Timer;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Buffer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/** How the cells of a record of {@link Partials} get into their key's {@link PaneRow}. */
abstract class Gathering {
    record Parts(String window, Steps steps, Columns columns, Partials partials, PaneRow panes, Timer next) {}

    /** A larger row makes the cells of later steps wait outside, as they must when a replay runs hours ahead of the watermark. */
    static final int CROWDED_BYTES = PaneRow.MAX_PANE_BYTES / 2;

    final String window;
    final Steps steps;
    final Columns columns;
    final Partials partials;
    final PaneRow panes;
    final Timer next;

    Gathering(Parts parts) {
        window = parts.window;
        steps = parts.steps;
        columns = parts.columns;
        partials = parts.partials;
        panes = parts.panes;
        next = parts.next;
    }

    abstract void inBatchTime(Tuple partial, Row row, long now);

    /** Emits the cells that must wait. */
    abstract void inEventTime(Tuple partial, Row row, Context context);

    abstract void refuseIfLate(Tuple partial, long clockMillis);

    abstract void afterWaiting(Tuple partial, Row row);

    /** Returns the scratch with the record's cells, moved on by that many steps. */
    final Scratch read(Tuple partial, long laterSteps) {
        Scratch scratch = Scratch.get();
        scratch.cells.clear();
        partials.read(partial, scratch.cells, laterSteps);
        return scratch;
    }

    static long oldestStep(Buffer cells) {
        long oldest = Cells.LAST_STEP;
        for (long at = cells.start(); at < cells.end(); at += Cells.BYTES)
            oldest = Math.min(oldest, Cells.stepOf(Cells.paneAt(at)));
        return oldest;
    }

    final void fireBy(Row row, long time) {
        long due = Math.max(1, time);
        if (row.timer(next) == 0 || due < row.timer(next)) row.setTimer(next, due);
    }

    /** Emits one record for each step up to that one, which waits until the given time for its step. */
    final void emitByStep(Tuple partial, Context context, long lastStep, LongUnaryOperator waitsUntil) {
        Scratch scratch = read(partial, 0);
        long[] all = IntStream.range(0, scratch.cells.paneCount())
                .mapToLong(i -> Cells.stepOf(scratch.cells.pane(i)))
                .filter(step -> step <= lastStep)
                .distinct()
                .sorted()
                .toArray();
        for (long step : all) {
            MutableTuple waiting = context.blank();
            waiting.set(partials.key, partial, partials.key);
            waiting.set(partials.time, waitsUntil.applyAsLong(step));
            partials.put(waiting, columns.merge(scratch, step, step).bytes, 0);
            context.emit(waiting);
        }
    }

    final IllegalArgumentException full() {
        return new IllegalArgumentException(
                "window '%s' would keep over %d bytes for one key: give it a longer step, or move some of its quantiles and distinct counts to another window"
                        .formatted(window, PaneRow.MAX_PANE_BYTES));
    }
}
