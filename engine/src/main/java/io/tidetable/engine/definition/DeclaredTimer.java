package io.tidetable.engine.definition;

import io.tidetable.api.BooleanField;
import io.tidetable.api.Context;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.Schema;
import io.tidetable.api.StringField;
import io.tidetable.api.Tuple;
import io.tidetable.engine.plan.RefusedFiring;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.store.TimerField;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.timer.FailureMark;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A timer as the job declared it. */
final class DeclaredTimer implements TimerField {
    /** The kind of schema that its firings have. */
    static final String KIND = "timer";

    static final int NO_STAGE = -1;

    final DeclaredTable table;
    final boolean inEventTime;
    final boolean builtIn;

    /** Its stage's place among those that the job declared. */
    int stage = NO_STAGE;

    /** The fold that the job gave it. */
    KeyedFlow.@Nullable Fold ownFold;

    private final IntegerField field;
    private final DeclaredSchema firings;
    private final StringField key;
    private final IntegerField time;
    private final BooleanField cancels;

    DeclaredTimer(DeclaredTable table, String name, boolean inEventTime, boolean builtIn) {
        this.builtIn = builtIn;
        this.table = table;
        this.inEventTime = inEventTime;
        field = table.integer(name);
        firings = table.job.addBuiltIn(new DeclaredSchema(table.job, KIND, table.name + "." + name));
        key = firings.string("key");
        time = firings.integer("time");
        cancels = firings.bool("cancels");
        table.job.timing.timers.add(this);
    }

    @Override
    public IntegerField field() {
        return field;
    }

    @Override
    public StringField key() {
        return key;
    }

    @Override
    public IntegerField time() {
        return time;
    }

    @Override
    public Flow onFire(String name, KeyedFlow.Fold fold) {
        return onFire(name, firings, fold);
    }

    @Override
    public Flow onFire(String name, Schema emits, KeyedFlow.Fold fold) {
        ownFold = fold;
        return declare(
                name,
                inEventTime ? table.job.timing.roundOf(this) : 0,
                emits,
                (firing, row, context) -> fire(fold, firing, row, context));
    }

    /** Declares a stage that gets the firings as they are, and has to clear the timer itself. */
    Flow declareBare(String name, int round, KeyedFlow.Fold fold) {
        return declare(name, round, firings, fold);
    }

    Flow declare(String name, int round, Schema emits, KeyedFlow.Fold fold) {
        Definition.require(stage == NO_STAGE, this + " has a stage already");
        stage = table.job.stages.size();
        return new DeclaredFlow(firings, toString(), round).keyBy(key).fold(name, table, emits, fold);
    }

    private void fire(KeyedFlow.Fold fold, Tuple firing, Row row, Context context) {
        long due = firing.get(time);
        RowEditor editor = (RowEditor) row;
        long passedDeadline = inEventTime ? 0 : editor.deadlineBeforeRestore();
        if (editor.dueTime(this) == due) row.cancelTimer(this);
        if (!firing.get(cancels)) fold.apply(firing, row, context);
        // The first cluster fired it on time, and a restored row expires when it would have there.
        if (passedDeadline != 0) editor.backdate(due, passedDeadline);
        if (firing.get(cancels)) return;
        // It would fire again and again, ahead of all the key's records.
        if (inEventTime && editor.dueTime(this) != 0 && editor.dueTime(this) <= due)
            throw new IllegalStateException(this + " fired for " + due + ", and can only be set to a later time");
    }

    /** Follows a firing whose fold has thrown, and has been undone. A window's may have fired for a later time than it was set for. */
    void markFailed(Tuple firing, Row row, Context context) {
        long due = firing.get(time);
        RowEditor editor = (RowEditor) row;
        long passedDeadline = inEventTime ? 0 : editor.deadlineBeforeRestore();
        if (builtIn || editor.dueTime(this) == due) row.set(field, FailureMark.of(due));
        if (passedDeadline != 0) editor.backdate(due, passedDeadline);
    }

    /**
     * The fold for a firing that is sent again.
     *
     * @param left gives, for the due time, what the failure left in the timer's field. Any other value shows a later write or read.
     * @param evenIfRead whether it also runs if a fold has read the timer since
     */
    KeyedFlow.Fold again(KeyedFlow.Fold fire, LongUnaryOperator left, boolean evenIfRead) {
        return (firing, row, context) -> {
            long untouched = left.applyAsLong(firing.get(time));
            long now = row.get(field);
            if (!row.exists() || (now != untouched && now != FailureMark.afterRead(untouched)))
                throw new RefusedFiring(Resent.OUTDATED_FIRING);
            if (now != untouched && !evenIfRead) throw new RefusedFiring(Resent.DOUBTFUL_FIRING);
            if (now != 0) row.cancelTimer(this);
            fire.apply(firing, row, context);
        };
    }

    String name() {
        return firings.name;
    }

    @Override
    public String toString() {
        return firings.toString();
    }
}
