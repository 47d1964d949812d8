package io.tidetable.engine.time;

import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.task.Firing;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.task.TaskTimers;
import java.util.ArrayList;
import java.util.List;

/**
 * Fires the timers of windows in batch time. Under the revised rules, those in event time take turns with their waiting cells, in the
 * {@link Sequencer}.
 */
final class WindowTimers {
    private WindowTimers() {}

    /** Call after the round's input and its stages in event time. */
    static void fire(Plan plan, int round, TaskState task, TaskTimers timers, MadeRecords made) {
        for (Timing.Window window : plan.timing().windows()) {
            if (window.round() != round
                    || (plan.revisedRules() && window.sequence().isPresent())) continue;
            long now = timeOf(window, task, timers);
            List<Firing> due = new ArrayList<>();
            timers.takeDue(window.timer(), now, due);
            if (plan.showsEachStep(window)) {
                fireEachStep(window, due, now, task, timers, made);
            } else {
                for (Firing firing : due) made.addFiring(window.timer(), firing.key(), now);
                made.fold(task, round);
            }
        }
    }

    /** Takes each key through all its changes up to now. Each firing queues the timer again, so those beyond the budget stay due. */
    private static void fireEachStep(
            Timing.Window window, List<Firing> taken, long now, TaskState task, TaskTimers timers, MadeRecords made) {
        List<Timing.Timer> own = List.of(window.timer());
        for (List<Firing> due = taken; !due.isEmpty(); ) {
            for (Firing firing : due) made.addFiring(window.timer(), firing.key(), firing.time());
            made.fold(task, window.round());
            List<Firing> again = new ArrayList<>();
            for (Firing fired : due) {
                Firing next = Firing.earliest(
                        own, fired.key(), made.row(task, window.timer().table(), fired.key()), now);
                if (next == null) continue;
                if (timers.step()) again.add(next);
                else timers.epoch.leftDue(window.timer());
            }
            due = again;
        }
    }

    static long timeOf(Timing.Window window, TaskState task, TaskTimers timers) {
        return window.sequence().map(timers.epoch.watermarks::reached).orElse(task.timeMillis);
    }
}
