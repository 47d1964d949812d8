package io.tidetable.engine.task;

import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.RowEditor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row's timer that is due, and the time for which it is set. */
public record Firing(Timing.Timer timer, byte[] key, long time) {
    /** The first of the open row's timers that is due by then, if any is. */
    public static @Nullable Firing earliest(List<Timing.Timer> timers, byte[] key, RowEditor row, long latest) {
        Firing earliest = null;
        for (Timing.Timer timer : timers) {
            long time = row.timerAt(timer.field());
            if (time != 0 && time <= latest && (earliest == null || time < earliest.time))
                earliest = new Firing(timer, key, time);
        }
        return earliest;
    }
}
