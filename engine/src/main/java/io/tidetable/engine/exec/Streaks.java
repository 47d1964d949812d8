package io.tidetable.engine.exec;

import io.tidetable.engine.definition.EventTimeBuffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.tuple.Slots;

/**
 * Finds streaks: records of one key that follow one another, as a hot key's do. A streak is folded as if it were one record, so its
 * row is opened, backed up and committed once. If any of its records fails, the streak is undone, and folded record by record.
 */
final class Streaks {
    static final int RECORDS = 64;

    private final boolean[] allowed;

    Streaks(Plan plan) {
        allowed = new boolean[plan.stages().size()];
        for (Plan.Stage stage : plan.stages()) {
            // A paging fold commits other rows too, and a timer's fold asks whether this very record has written its
            // row. A twin rolls its row back after a trial.
            allowed[stage.id()] = !stage.isTwin()
                    && !(stage.fold() instanceof EventTimeBuffer.PagingFold)
                    && plan.timing().timers().stream().noneMatch(timer -> timer.table() == stage.table());
        }
    }

    /** Whether the next {@link #RECORDS} records of a batch, whose slots and probes start there, are a streak. */
    boolean startsAt(Plan.Stage stage, long slots, long probe) {
        long lastProbe = probe + (RECORDS - 1L) * ProbeBatch.PROBE_BYTES;
        if (ProbeBatch.hash(probe) != ProbeBatch.hash(lastProbe) || !allowed[stage.id()]) return false;
        long stride = stage.input().slotBytes();
        long first = slots + stage.key();
        for (long key = first + stride, end = first + RECORDS * stride; key != end; key += stride)
            if (!Slots.haveSameRun(first, key)) return false;
        return true;
    }
}
