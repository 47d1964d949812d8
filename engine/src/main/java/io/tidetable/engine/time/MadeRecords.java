package io.tidetable.engine.time;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Packed;

/**
 * The records that one thread makes up when their time has come. They are folded as input is, and so get into lineage.
 * A replay therefore needs no timer queue, event time or budget, and cannot decide otherwise than the first run did.
 */
public final class MadeRecords {
    /** Folds records in the {@code Gatherer}'s form. */
    @FunctionalInterface
    public interface Folding {
        void fold(TaskState task, int round, Buffer records);
    }

    private final Editors editors;
    private final Folding folding;
    private final Buffer records = new Buffer();
    private final Buffer cancellations = new Buffer();
    private final Buffer key = new Buffer();
    private final boolean[] firesTimer;
    private long fired;

    MadeRecords(Plan plan, Editors editors, Folding folding) {
        this.editors = editors;
        this.folding = folding;
        firesTimer = new boolean[plan.stages().size()];
        for (Timing.Timer timer : plan.timing().timers()) firesTimer[timer.stage()] = !timer.builtIn();
    }

    void addFiring(Timing.Timer timer, byte[] name, long time) {
        if (!timer.builtIn()) fired++;
        addFiring(records, timer.stage(), key.fill(name, 0, name.length), name.length, time, false);
    }

    void add(int stage, Slots record) {
        records.addSmall(stage);
        record.encode(records);
    }

    /** A live fold has thrown. If it was a timer's, undoing it has set the timer again, which must not fire twice.
     * Returns whether a record will pass the stage to cancel it. */
    public boolean failed(Plan.Stage stage, Slots record) {
        if (!firesTimer[stage.id()]) return false;
        long time = record.number(record.shape().slot(Timing.TIME));
        addFiring(cancellations, stage.id(), record.address(stage.key()), record.length(stage.key()), time, true);
        return true;
    }

    void fold(TaskState task, int round) {
        if (records.size() > 0) folding.fold(task, round, records);
        records.truncate(0);
        if (cancellations.size() > 0) folding.fold(task, round, cancellations);
        cancellations.truncate(0);
    }

    /** How many of the job's timers have fired since the last call. */
    long takeFired() {
        long count = fired;
        fired = 0;
        return count;
    }

    /** A key's row, to be read before anything more is folded. */
    RowEditor row(TaskState task, int table, byte[] name) {
        RowEditor row = editors.of(task, table);
        row.open(name);
        return row;
    }

    private static void addFiring(Buffer out, int stage, long key, int length, long time, boolean cancels) {
        out.addSmall(stage);
        out.addSized(key, length);
        out.addVarint(Packed.zigzag(time));
        out.addSmall(cancels ? 1 : 0);
    }
}
