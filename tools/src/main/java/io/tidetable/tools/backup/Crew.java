package io.tidetable.tools.backup;

import io.tidetable.backup.TaskRunner;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.backup.BackupPlace;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.backup.TaskState;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Whoever runs the tasks of a backup or a restore: the nodes, or else this process.
 *
 * @param remark gets a line about the progress now and then, where there is no terminal for a bar
 */
public record Crew(BackupPlace place, boolean onNodes, Consumer<String> remark) {
    /** One task waits for the store while another reads rows. */
    private static final int SAVES_PER_NODE = 3;

    /** A load waits for its last commit, and others must fill the epochs meanwhile. */
    private static final int READS_PER_NODE = 6;

    private static final int MOST_TASKS_HERE = 32;
    private static final int READ_TRIES = 5;

    public BackupStore store() {
        return BackupStore.of(place);
    }

    /**
     * Runs each task on the node that owns most of its partitions.
     *
     * @param rows about how many the tasks will read
     * @throws RefusedException if a change in the cluster has cut a task off, so that the backup needs a new snapshot
     */
    public List<TaskState.Finished> save(
            Tidetable job, String title, long rows, List<? extends BackupTask> tasks, Consumer<BackupTask> finished)
            throws IOException {
        List<Integer> owners = job.map().owners();
        try (var shift = new Shift(job, tasks, 1, new BackupProgress(title, rows, remark))) {
            return shift.run(SAVES_PER_NODE, task -> mainOwner(tasks.get(task).part(), owners), finished);
        }
    }

    /** Runs tasks that read parts, spread over the nodes. A task whose node is lost goes to another. */
    List<TaskState.Finished> read(Tidetable job, String title, List<? extends BackupTask> tasks) throws IOException {
        long entries = tasks.stream().mapToLong(task -> task.part().entries()).sum();
        try (var shift = new Shift(job, tasks, READ_TRIES, new BackupProgress(title, entries, remark))) {
            return shift.run(READS_PER_NODE, task -> task, _ -> {});
        }
    }

    private static int mainOwner(BackupPart part, List<Integer> owners) {
        Map<Integer, Long> counts =
                part.partitions().stream().collect(Collectors.groupingBy(owners::get, Collectors.counting()));
        return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    /** The work on one list of tasks. */
    private final class Shift implements AutoCloseable {
        private final Tidetable job;
        private final List<? extends BackupTask> tasks;
        private final int mostTries;
        private final BackupProgress progress;
        private final TaskState.Finished[] ends;
        private final long[] entriesDone;

        Shift(Tidetable job, List<? extends BackupTask> tasks, int mostTries, BackupProgress progress) {
            this.job = job;
            this.tasks = tasks;
            this.mostTries = mostTries;
            this.progress = progress;
            ends = new TaskState.Finished[tasks.size()];
            entriesDone = new long[tasks.size()];
        }

        /** @param nodeOf gives a task's node as a place in the map, which wraps around */
        List<TaskState.Finished> run(int perNode, IntUnaryOperator nodeOf, Consumer<BackupTask> finished)
                throws IOException {
            int nodes = job.map().nodes().size();
            List<Integer> all = IntStream.range(0, tasks.size()).boxed().toList();
            Parallel.Work<Integer> work = task -> {
                ends[task] = finish(task, nodeOf.applyAsInt(task));
                finished.accept(tasks.get(task));
            };
            if (onNodes) {
                var byNode = all.stream()
                        .collect(Collectors.groupingBy(task -> Math.floorMod(nodeOf.applyAsInt(task), nodes)));
                Parallel.forEach(List.copyOf(byNode.values()), nodes, own -> Parallel.forEach(own, perNode, work));
            } else Parallel.forEach(all, Math.min(MOST_TASKS_HERE, perNode * nodes), work);
            return List.of(ends);
        }

        private TaskState.Finished finish(int index, int node) throws IOException {
            BackupTask task = tasks.get(index);
            for (int tries = 0; ; ) {
                TaskState end = onNodes ? runAt(node + tries, index, task) : runHere(index, task);
                if (!(end instanceof TaskState.Failed failed)) return (TaskState.Finished) end;
                if (!failed.passing()) throw new IOException(failed.message());
                if (++tries == mostTries) throw new RefusedException(Refusal.UNAVAILABLE, failed.message());
                if (task instanceof BackupTask.LoadRows rows) task = rows.resumed();
            }
        }

        private TaskState runHere(int index, BackupTask task) {
            var entries = new AtomicLong();
            return new TaskRunner(job, store()).run(task, more -> reached(index, entries.addAndGet(more)));
        }

        private TaskState runAt(int placeInMap, int index, BackupTask task) {
            List<Reply.Endpoint> nodes = job.map().nodes();
            String node = nodes.get(Math.floorMod(placeInMap, nodes.size())).address();
            long number = ThreadLocalRandom.current().nextLong();
            TaskState state = new TaskState.Running(0);
            try {
                while (state instanceof TaskState.Running(long entries)) {
                    if (Thread.currentThread().isInterrupted())
                        return new TaskState.Failed(false, "the task was given up");
                    reached(index, entries);
                    state = job.admin().runBackupTask(node, number, place, task);
                }
            } catch (RefusedException e) {
                state = TaskRunner.failure(e);
            }
            if (state instanceof TaskState.Finished end)
                reached(index, end.part().entries());
            return state instanceof TaskState.Failed failed
                    ? new TaskState.Failed(failed.passing(), "node " + node + ": " + failed.message())
                    : state;
        }

        /** A further try counts from 0 again. */
        private void reached(int index, long entries) {
            progress.add(Math.max(0, entries - entriesDone[index]));
            entriesDone[index] = Math.max(entries, entriesDone[index]);
        }

        @Override
        public void close() {
            progress.close();
        }
    }
}
