package io.tidetable.engine.window;

import io.tidetable.api.BinaryField;
import io.tidetable.api.Context;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.Span;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.wire.Limits;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stages of one window.
 *
 * <pre>
 * records -- combined by key --> {@link #gather} --> the key's {@link PaneRow} -- its timer --> {@link #slide} --> {@link #show} --> the job's table
 *                                  |                  ^
 *                                  +-- wait for the clock --> {@link #gatherDue}
 * </pre>
 *
 * Nothing is sorted by time, since aggregates merge in any order. Only {@link #slide} is told the clock's time, in its firing, and so lineage
 * has that time. It runs at most once in an epoch for a key, after the key's records.
 */
public final class WindowFolds {
    /** A larger row makes the cells of later steps wait outside, as they must when a replay runs hours ahead of the watermark. */
    private static final int CROWDED_BYTES = PaneRow.MAX_PANE_BYTES / 2;

    final Columns columns = new Columns();
    final Schema values;

    private final String name;
    private final Steps steps;
    private final @Nullable IntegerField eventTime;
    private final Partials partials;
    private final PaneRow panes;
    private final Timer next;
    private final BinaryField valuesKey;

    /**
     * @param eventTime the records' field that has their time, or null for batch time
     * @param next the timer of the table of panes, which is due when a key's values may have changed
     * @param partials a blank schema, as {@code values} is
     */
    public WindowFolds(
            String name,
            Span span,
            @Nullable IntegerField eventTime,
            Table panes,
            Timer next,
            Schema partials,
            Schema values) {
        this.name = name;
        this.eventTime = eventTime;
        this.next = next;
        this.values = values;
        steps = Steps.of(span);
        this.partials = new Partials(partials, columns);
        this.panes = new PaneRow(panes, columns, steps);
        valuesKey = values.bytes("key", Limits.KEY_BYTES);
    }

    /** The input of {@link #gather}. In batch time the cells are of step 0, since only that stage knows the time. */
    public KeyedFlow combined(Flow records, BinaryField key) {
        return records.filter(columns::cover)
                .map(
                        partials.schema,
                        (record, partial) -> partials.fill(
                                partial, record, key, eventTime == null ? 0 : steps.of(record.get(eventTime))))
                .keyBy(partials.key)
                .combine(partials);
    }

    public BinaryField waitingKey() {
        return partials.key;
    }

    public IntegerField waitingTime() {
        return partials.time;
    }

    /** Adds cells to their key's row. It emits those that must wait. */
    public void gather(Tuple partial, Row row, Context context) {
        if (eventTime == null) addOrFail(partial, row, context.timeMillis(), steps.of(context.timeMillis()));
        else if (!add(partial, row, 0, 0, CROWDED_BYTES)) emitByStep(partial, context);
    }

    /** Adds cells that have waited until the clock reached their step. */
    public void gatherDue(Tuple partial, Row row, Context context) {
        addOrFail(partial, row, partial.get(partials.time), 0);
    }

    private void addOrFail(Tuple partial, Row row, long reachedMillis, long laterSteps) {
        if (!add(partial, row, reachedMillis, laterSteps, PaneRow.MAX_PANE_BYTES))
            throw new IllegalArgumentException(
                    "window '%s' would keep over %d bytes for one key: give it a longer step, or move some of its quantiles and distinct counts to another window"
                            .formatted(name, PaneRow.MAX_PANE_BYTES));
    }

    /**
     * Returns false if the row's panes would pass the limit.
     *
     * @param reachedMillis a time that the clock is known to have reached
     */
    private boolean add(Tuple partial, Row row, long reachedMillis, long laterSteps, int limit) {
        long clock = Math.max(reachedMillis, panes.clock(row));
        Scratch scratch = Scratch.get();
        scratch.cells.clear();
        partials.read(partial, scratch.cells, laterSteps);
        Buffer cells = columns.merge(scratch, steps.first(clock), Cells.LAST_STEP).bytes;
        if (cells.size() == 0) return true;
        if (!panes.hasRoom(row, cells.size(), limit) && (!panes.isPacked(row) || clock > panes.clock(row)))
            packEarly(row, clock);
        if (!panes.hasRoom(row, cells.size(), limit)) return false;
        panes.add(row, cells);
        long oldest = Cells.LAST_STEP;
        for (long at = cells.start(); at < cells.end(); at += Cells.BYTES)
            oldest = Math.min(oldest, Cells.stepOf(Cells.paneAt(at)));
        long due = Math.max(1, Math.max(clock, steps.enters(oldest)));
        if (row.timer(next) == 0 || due < row.timer(next)) row.setTimer(next, due);
        return true;
    }

    /** The timer stays, since the table has yet to be told of whatever that changes. */
    private void packEarly(Row row, long clock) {
        long due = row.timer(next);
        panes.pack(row, clock);
        if (due != 0 && row.timer(next) == 0) row.setTimer(next, due);
    }

    private void emitByStep(Tuple partial, Context context) {
        Scratch scratch = Scratch.get();
        scratch.cells.clear();
        partials.read(partial, scratch.cells, 0);
        long[] all = IntStream.range(0, scratch.cells.paneCount())
                .mapToLong(i -> Cells.stepOf(scratch.cells.pane(i)))
                .distinct()
                .sorted()
                .toArray();
        for (long step : all) {
            MutableTuple waiting = context.blank();
            waiting.set(partials.key, partial, partials.key);
            waiting.set(partials.time, steps.enters(step));
            partials.put(waiting, columns.merge(scratch, step, step).bytes, 0);
            context.emit(waiting);
        }
    }

    /** Works out a key's values, and emits them. The firing's time is the clock's, and not the one for which the timer was set. */
    public void slide(Tuple firing, Row row, Context context) {
        // A timer that is only postponed would not be queued again.
        row.cancelTimer(next);
        panes.moveTo(row, firing.get(next.time()));
        if (row.exists()) row.setTimer(next, panes.changesAt(row));
        MutableTuple shown = context.blank();
        shown.set(valuesKey, firing, next.key());
        for (Column column : columns.all) shown.set(column.carried(), panes.value(row, column));
        context.emit(shown);
    }

    /** The input of {@link #show}. A key has one record in an epoch, so the stage combines only to spare the shuffle from ranking them. */
    public KeyedFlow toShow(Flow slid) {
        return slid.keyBy(valuesKey).combine((_, _) -> {});
    }

    /** If the panes have yet to be packed, their timer is due, and {@link #show} follows. */
    void showFrom(Row paneRow, Row row) {
        for (Column column : columns.all) row.set(column.shown(), panes.value(paneRow, column));
    }

    public void show(Tuple record, Row row) {
        for (Column column : columns.all) row.set(column.shown(), record.get(column.carried()));
    }
}
