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
import io.tidetable.engine.store.RowEditor;
import io.tidetable.wire.Limits;
import java.util.function.Function;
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
 * Records are not sorted by time, since aggregates merge in any order. Only {@link #slide} is told the clock's time, in its firing, and so
 * lineage has that time.
 */
public final class WindowFolds {
    /**
     * The fields of a record of values that tell a table with a TTL what the record stands for. The catalog does not know them.
     *
     * @param rises not 0 if the values cover records that no earlier ones did
     * @param lastChange in batch time, when the key's newest step leaves the window
     */
    private record Lifetime(IntegerField rises, IntegerField lastChange) {}

    final Columns columns = new Columns();
    final Schema values;

    private final String name;
    private final Steps steps;
    private final @Nullable IntegerField eventTime;
    private final Partials partials;
    private final PaneRow panes;
    private final Timer next;
    private final BinaryField valuesKey;

    private Gathering gathering;
    private boolean revised;
    private boolean showsEachStep;
    private @Nullable Lifetime lifetime;
    /** The positions of the table's fields that an earlier job's window of this name had, and this one lacks. */
    private int[] dropped = {};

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
        gathering = new UnrevisedGathering(parts());
    }

    private Gathering.Parts parts() {
        return new Gathering.Parts(name, steps, columns, partials, panes, next);
    }

    /** For a table with a TTL, under the revised rules. Call it before the record of values is given its shape. */
    public void carryLifetime(Function<String, IntegerField> declare) {
        lifetime = new Lifetime(declare.apply("rises"), declare.apply("last_change"));
    }

    /** Makes the window follow the {@link io.tidetable.wire.upgrade.RevisedRules}. */
    public void revise(boolean fieldsAreWatched, long latenessMillis) {
        revised = true;
        showsEachStep = fieldsAreWatched;
        panes.markRows();
        gathering = new RevisedGathering(parts(), showsEachStep, lifetime != null, latenessMillis);
    }

    /** A dropped field falls to 0 as its cells go. Otherwise it would be stuck at its last value, even if a later job brought it back. */
    public void clearOnShow(int[] positions) {
        dropped = positions;
    }

    /**
     * Whether a key that is behind its clock must go through each time at which its values change. Otherwise nothing could see
     * them, and it goes straight to the clock's time.
     */
    public boolean showsEachStep() {
        return showsEachStep;
    }

    /** By how much a row's deadline may lie beyond its TTL, to allow for the writes that the window has yet to make. */
    long longestLeadMillis() {
        return lifetime == null || eventTime != null ? 0 : steps.leaves(0);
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
        if (eventTime == null) gathering.inBatchTime(partial, row, context.timeMillis());
        else gathering.inEventTime(partial, row, context);
    }

    /** Throws if cells that are about to wait can count in no figure, because the clock had reached that time before they came. */
    public void refuseIfLate(Tuple partial, long clockMillis) {
        gathering.refuseIfLate(partial, clockMillis);
    }

    /** Adds cells that have waited for the clock. */
    public void gatherDue(Tuple partial, Row row, Context context) {
        gathering.afterWaiting(partial, row);
    }

    /** Works out a key's values at the firing's time, which may be later than the one for which the timer was set, and emits them. */
    public void slide(Tuple firing, Row row, Context context) {
        long due = row.timer(next);
        // A timer is set for the row's own time if the window covers cells that it has yet to show.
        boolean rises = due <= Math.max(1, panes.clock(row));
        // A timer that is only postponed would not be queued again.
        row.cancelTimer(next);
        Packing packing = panes.moveTo(row, firing.get(next.time()));
        if (row.exists()) row.setTimer(next, panes.changesAt(row));
        MutableTuple shown = context.blank();
        shown.set(valuesKey, firing, next.key());
        for (Column column : columns.all) shown.set(column.carried(), panes.value(row, column));
        if (lifetime != null) {
            long newest = packing == null ? steps.of(due) : packing.newestStep;
            shown.set(lifetime.rises, rises || (packing != null && packing.anyEntered) ? 1 : 0);
            shown.set(lifetime.lastChange, newest == Packing.NO_STEP ? due : steps.leaves(newest));
        }
        context.emit(shown);
    }

    /** The input of {@link #show}. */
    public KeyedFlow toShow(Flow slid) {
        return slid.keyBy(valuesKey).combine((_, _) -> {});
    }

    /** Whether a key has one record of values in an epoch at most. The stage then combines, to spare the shuffle from ranking them. */
    public boolean showsOnceAnEpoch() {
        return !revised || (eventTime == null && !showsEachStep);
    }

    /**
     * If the panes have yet to be packed, their timer is due, and {@link #show} follows. If they are damaged, the fields stay at 0:
     * the window's own stages report that in dead letters, and it is no fault of the write that has made the row.
     */
    void showFrom(Row paneRow, Row row) {
        long[] figures = new long[columns.all.length];
        try {
            for (int i = 0; i < figures.length; i++) figures[i] = panes.value(paneRow, columns.all[i]);
        } catch (IndexOutOfBoundsException _) {
            return;
        }
        for (int i = 0; i < figures.length; i++) row.set(columns.all[i].shown(), figures[i]);
    }

    /**
     * A fall never brings an expired row back. In batch time a row gets, at once, the deadline that the window's last write will give
     * it, so that the deadline does not depend on whether that write is made on time.
     */
    public void show(Tuple record, Row row, Context context) {
        if (lifetime != null && !row.exists() && record.get(lifetime.rises) == 0) return;
        RowEditor editor = (RowEditor) row;
        for (Column column : columns.all) row.set(column.shown(), record.get(column.carried()));
        for (int position : dropped) editor.setIntegerAt(position, 0);
        if (lifetime != null && eventTime == null) editor.countLifetimeFrom(record.get(lifetime.lastChange));
    }

    PaneCheck importCheck() {
        return new PaneCheck(name, columns, steps);
    }
}
