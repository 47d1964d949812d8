package io.tidetable.engine.input;

import io.tidetable.engine.task.TaskState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A node's tasks, cut into slices of neighbouring partitions. The busiest lately go first, so that none is left for last. */
public final class Slices {
    private static final int MAX_TASKS = 16;

    private static final int PER_WORKER = 8;
    /** Some 20 ms of work. A shorter slice holds no epoch up. */
    private static final int MIN_DOMINANT_RECORDS = 50_000;

    public record Slice(List<TaskState> tasks, long expectedRecords) {}

    private Slices() {}

    /** @param tasks in the order of their partitions */
    public static List<Slice> of(List<TaskState> tasks, int workers) {
        int size = Math.clamp(tasks.size() / (workers * PER_WORKER), 1, MAX_TASKS);
        List<Slice> slices = new ArrayList<>();
        for (int from = 0; from == 0 || from < tasks.size(); from += size) {
            int to = Math.min(tasks.size(), from + size);
            List<TaskState> part = List.copyOf(tasks.subList(from, to));
            long records = 0;
            for (TaskState task : part) records += task.partition.recentRecords();
            slices.add(new Slice(part, records));
        }
        slices.sort(Comparator.comparingLong(Slice::expectedRecords).reversed());
        return slices;
    }

    /** Whether the first slice is large and has over a third of the records, as with a hot key. */
    public static boolean firstDominates(List<Slice> slices) {
        long first = slices.getFirst().expectedRecords();
        return first >= MIN_DOMINANT_RECORDS
                && 3 * first > slices.stream().mapToLong(Slice::expectedRecords).sum();
    }
}
