package io.tidetable.engine.run;

import io.tidetable.engine.job.Timing;
import io.tidetable.engine.table.RowEditor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row's timer that is due, and the time for which it is set. */
record Firing(Timing.Timer timer, byte[] key, long time) {
    /** The first of the open row's timers that is due by then, if any is. */
    static @Nullable Firing earliest(List<Timing.Timer> timers, byte[] key, RowEditor row, long latest) {
        Firing earliest = null;
        for (Timing.Timer timer : timers) {
            long time = row.integerAt(timer.field());
            if (time != 0 && time <= latest && (earliest == null || time < earliest.time))
                earliest = new Firing(timer, key, time);
        }
        return earliest;
    }
}
