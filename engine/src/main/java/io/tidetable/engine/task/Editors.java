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
    private boolean updating;

    public Editors(Plan plan, Store store, IntFunction<UnfiredTimers> unfired, Sums sums) {
        this.plan = plan;
        this.store = store;
        this.unfired = unfired;
        this.sums = sums;
        spill = new WriterSpill(store);
        for (Plan.Target table : plan.tables()) add(table);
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

    /** For a row that has just been written: if that made it anew, its windows are told. */
    public void showWindows(TaskState task, int table, RowEditor row) {
        WindowedTable windowed = plan.windowed(table);
        if (row.isMadeAnew() && !windowed.running().isEmpty()) windowed.afterMaking(row, panes -> of(task, panes));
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
