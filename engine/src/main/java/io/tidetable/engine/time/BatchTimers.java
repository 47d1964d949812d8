package io.tidetable.engine.time;

import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.task.Firing;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.task.TaskState.RowName;
import io.tidetable.engine.task.TaskTimers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Fires a partition's timers on batch time, on one thread, in the order of their times. Each fires once in an epoch at most,
 * so one that its own fold sets again for now waits for the next.
 */
final class BatchTimers {
    private final List<Timing.Timer> all;
    private final Map<Integer, List<Timing.Timer>> byTable;
    private final MadeRecords made;

    BatchTimers(Timing timing, MadeRecords made) {
        this.made = made;
        all = timing.timers().stream()
                .filter(timer -> !timer.inEventTime())
                .filter(timer -> timing.windows().stream()
                        .noneMatch(window -> window.timer().equals(timer)))
                .sorted(Timing.Timer.IN_TURN)
                .toList();
        byTable = all.stream().collect(Collectors.groupingBy(Timing.Timer::table));
    }

    void fire(TaskState task, TaskTimers timers) {
        List<Firing> due = new ArrayList<>();
        for (Timing.Timer timer : all) timers.takeDue(timer, timeOf(timer, task, timers), due);
        due.sort(Comparator.comparingLong(Firing::time));
        Map<RowName, List<Timing.Timer>> unfired = new HashMap<>();
        for (Firing taken : due) {
            int table = taken.timer().table();
            List<Timing.Timer> ofTable = byTable.getOrDefault(table, List.of());
            if (ofTable.size() == 1) {
                made.addFiring(taken.timer(), taken.key(), taken.time());
            } else {
                RowName row = new RowName(table, ByteBuffer.wrap(taken.key()));
                fireUpTo(taken, unfired.computeIfAbsent(row, _ -> new ArrayList<>(ofTable)), task, timers);
            }
        }
        made.fold(task, 0);
        // A timer that its own folds move on step by step, and that is still in the past, has further firings to make
        // up.
        for (Timing.Timer timer : all)
            if (!timer.builtIn() && timers.earliest(List.of(timer)) > timers.earliestBefore(List.of(timer)))
                timers.leaveDue(timer, timeOf(timer, task, timers) - 1);
    }

    /** In place of {@link #fire}. */
    void leaveDue(TaskState task, TaskTimers timers) {
        for (Timing.Timer timer : all) timers.leaveDue(timer, timeOf(timer, task, timers));
    }

    private static long timeOf(Timing.Timer timer, TaskState task, TaskTimers timers) {
        return timer.builtIn() ? task.timeMillis : Math.min(task.timeMillis, timers.epoch.news.timersMillis());
    }

    /**
     * For a row with several timers. One's fold may set, move or cancel another, and the budget may have left an earlier one
     * in its queue. So the row itself says which is next.
     */
    private void fireUpTo(Firing taken, List<Timing.Timer> unfired, TaskState task, TaskTimers timers) {
        int table = taken.timer().table();
        byte[] key = taken.key();
        for (Firing next; (next = Firing.earliest(unfired, key, made.row(task, table, key), taken.time())) != null; ) {
            unfired.remove(next.timer());
            made.addFiring(next.timer(), key, next.time());
            made.fold(task, 0);
        }
        timers.putBack(taken, made.row(task, table, key));
    }
}
