package io.tidetable.engine.run;

import io.tidetable.engine.job.Plan;
import io.tidetable.engine.table.ProbeBatch;
import io.tidetable.engine.table.RowEditor;
import io.tidetable.engine.table.UnfiredTimers;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Sums;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** One thread's row editors, one for each table, bound to the partition that it is working on as they are needed. */
final class Editors {

    private final CompiledProgram program;
    private final Sums sums;
    private final List<RowEditor> editors = new ArrayList<>();
    private final BitSet bound = new BitSet();
    private final BitSet touched = new BitSet();
    private boolean updating;

    Editors(CompiledProgram program, Sums sums) {
        this.program = program;
        this.sums = sums;
        for (Plan.Target table : program.plan.tables()) add(table);
    }

    RowEditor of(TaskState task, int table) {
        if (!bound.get(table)) bind(task, table);
        return editors.get(table);
    }

    /** @param mixed whether the probes may be for more than one table */
    void prefetch(TaskState task, ProbeBatch probes, int count, boolean mixed) {
        touched.clear();
        for (int i = 0; i < (mixed ? count : 1); i++) {
            int table = ProbeBatch.table(probes.probe(i));
            if (!touched.get(table)) probes.touch(of(task, table), table, count);
            touched.set(table);
        }
    }

    /** Runs the task's updates, which meet the rows of an earlier time than its folds do. */
    void forUpdates(TaskState task, Runnable updates) {
        updating = task.updatesMillis != task.timeMillis;
        if (updating) release(task);
        updates.run();
        if (updating) release(task);
        updating = false;
    }

    /** Leaves the partition, keeping its digests. */
    void release(TaskState task) {
        for (int table = 0; table < task.digests.length; table++)
            if (bound.get(table)) task.digests[table] = editors.get(table).digest();
        bound.clear();
    }

    private void bind(TaskState task, int table) {
        // An update may name a table that a later job added. Its expiry is not this job's to know.
        while (editors.size() <= table) add(new Plan.Target(new Shape("table " + editors.size(), List.of()), 0));
        long digest = table < task.digests.length ? task.digests[table] : 0;
        editors.get(table).bind(task.partition, task.epoch, task.timeMillis, task.overwrites, digest);
        editors.get(table).keepFor(task.timersKeepRows ? program.unfired(table) : UnfiredTimers.NONE);
        if (updating) editors.get(table).showAsOf(task.updatesMillis);
        bound.set(table);
    }

    private void add(Plan.Target table) {
        editors.add(new RowEditor(program.store, editors.size(), table.shape(), table.expiryMillis(), sums));
    }
}
