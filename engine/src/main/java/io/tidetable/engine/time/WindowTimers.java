package io.tidetable.engine.time;

import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.task.Firing;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.task.TaskTimers;
import java.util.ArrayList;
import java.util.List;

/** Fires the timers of windows. A window needs only its clock's present time, so a key's timer fires once, however many steps have passed. */
final class WindowTimers {
    private WindowTimers() {}

    /** Call after the round's input and its stages in event time. */
    static void fire(Timing timing, int round, TaskState task, TaskTimers timers, MadeRecords made) {
        for (Timing.Window window : timing.windows()) {
            if (window.round() != round) continue;
            long now = timeOf(window, task, timers);
            List<Firing> due = new ArrayList<>();
            timers.takeDue(window.timer(), now, due);
            for (Firing firing : due) made.addFiring(window.timer(), firing.key(), now);
            made.fold(task, round);
        }
    }

    static long timeOf(Timing.Window window, TaskState task, TaskTimers timers) {
        return window.sequence().map(timers.epoch.watermarks::reached).orElse(task.timeMillis);
    }
}
