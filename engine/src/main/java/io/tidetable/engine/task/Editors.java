package io.tidetable.engine.task;

import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.store.Store;
import io.tidetable.engine.store.WriterSpill;
import io.tidetable.engine.store.timer.UnfiredTimers;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Sums;
import io.tidetable.engine.window.WindowedTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One thread's row editors, one for each table, bound to the partition that it is working on as they are needed. */
public final class Editors {

    private final Plan plan;
    private final Store store;
    private final IntFunction<UnfiredTimers> unfired;
    private final Sums sums;
    private final WriterSpill spill;
    private final List<RowEditor> editors = new ArrayList<>();
    private final BitSet bound = new BitSet();
    private final BitSet touched = new BitSet();
    /** By stage, the window that shows each step and has that stage to work out its values, or to write them. */
    private final WindowedTable.@Nullable Running[] stepping;

    private boolean updating;

    public Editors(Plan plan, Store store, IntFunction<UnfiredTimers> unfired, Sums sums) {
        this.plan = plan;
        this.store = store;
        this.unfired = unfired;
        this.sums = sums;
        spill = new WriterSpill(store);
        for (Plan.Target table : plan.tables()) add(table);
        stepping = new WindowedTable.Running[plan.stages().size()];
        for (WindowedTable table : plan.windowed())
            for (WindowedTable.Running window : table.running())
                if (window.folds().showsEachStep())
                    stepping[window.slideStage()] = stepping[window.showStage()] = window;
    }

    public RowEditor of(TaskState task, int table) {
        if (!bound.get(table)) bind(task, table);
        return editors.get(table);
    }

    /** @param mixed whether the probes may be for more than one table */
    public void prefetch(TaskState task, ProbeBatch probes, int count, boolean mixed) {
        touched.clear();
        for (int i = 0; i < (mixed ? count : 1); i++) {
            int table = ProbeBatch.table(probes.probe(i));
            if (touched.get(table)) continue;
            probes.touch(of(task, table), table, count);
            probes.expectCold(of(task, table), table, count);
            touched.set(table);
        }
    }

    /** Runs the task's updates, which meet the rows of an earlier time than its folds do. */
    public void forUpdates(TaskState task, Runnable updates) {
        updating = task.updatesMillis != task.timeMillis;
        if (updating) release(task);
        updates.run();
        if (updating) release(task);
        updating = false;
    }

    /** Whether {@link #finishFold} has work to do in that stage. */
    public boolean concernsWindows(Plan.Stage stage) {
        return stepping[stage.id()] != null
                || !plan.windowed(stage.table()).running().isEmpty();
    }

    /** Call after a fold that has succeeded, before its commit. */
    public void finishFold(TaskState task, Plan.Stage stage, RowEditor row) {
        finishWrite(task, stage.table(), row);
        WindowedTable.Running window = stepping[stage.id()];
        if (window == null) return;
        if (stage.id() == window.slideStage()) task.unshown.sent(window.paneTable(), row.key());
        else task.unshown.shown(window.paneTable(), row.key());
    }

    /** Call after each update or import of a row, before its commit. The table's windows then complete the write. */
    public void finishWrite(TaskState task, int table, RowEditor row) {
        WindowedTable windowed = plan.windowed(table);
        if (windowed.leadMillis() > 0) row.keepLaterDeadline(windowed.leadMillis());
        if (row.isMadeAnew() && !windowed.running().isEmpty())
            windowed.afterMaking(row, task.unshown, panes -> of(task, panes));
    }

    /** Leaves the partition, keeping its digests. */
    public void release(TaskState task) {
        for (int table = 0; table < task.digests.length; table++)
            if (bound.get(table)) task.digests[table] = editors.get(table).digest();
        bound.clear();
        // A replay mostly finds its rows in memory, so the wait is no part of the replay debt.
        task.busyNanos -= spill.leave(task.partition, task.overwrites);
    }

    private void bind(TaskState task, int table) {
        // An update may name a table that a later job added. Its expiry is not this job's to know.
        while (editors.size() <= table) add(new Plan.Target(new Shape("table " + editors.size(), List.of()), 0));
        long digest = table < task.digests.length ? task.digests[table] : 0;
        editors.get(table).bind(task.partition, task.epoch, task.timeMillis, task.overwrites, digest);
        editors.get(table).keepFor(task.timersKeepRows ? unfired.apply(table) : UnfiredTimers.NONE);
        if (updating) editors.get(table).showAsOf(task.updatesMillis);
        bound.set(table);
    }

    private void add(Plan.Target table) {
        editors.add(new RowEditor(
                store, editors.size(), table.shape(), table.expiryMillis(), table.everyCallRenews(), sums, spill));
    }
}
