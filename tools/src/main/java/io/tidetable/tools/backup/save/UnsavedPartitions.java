package io.tidetable.tools.backup.save;

import io.tidetable.wire.backup.BackupTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Counts the tasks that each partition still waits for. A pinned partition's folds cost about twice as much, so a saved one is released at once. */
final class UnsavedPartitions {
    private final Map<Integer, Integer> tasksLeft = new HashMap<>();
    private final Consumer<List<Integer>> release;

    UnsavedPartitions(List<BackupTask> tasks, Consumer<List<Integer>> release) {
        this.release = release;
        for (BackupTask task : tasks)
            task.part().partitions().forEach(partition -> tasksLeft.merge(partition, 1, Integer::sum));
    }

    synchronized void finished(BackupTask task) {
        List<Integer> saved = new ArrayList<>();
        for (int partition : task.part().partitions())
            if (tasksLeft.merge(partition, -1, Integer::sum) == 0) saved.add(partition);
        if (!saved.isEmpty()) release.accept(saved);
    }
}
