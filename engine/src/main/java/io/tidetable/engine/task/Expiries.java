package io.tidetable.engine.task;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.timer.ExpiryQueue;
import io.tidetable.engine.store.timer.UnfiredTimers;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** Makes the records that remove a watched table's expired rows. As input they are in lineage, so no later owner reports an expiry again. */
public final class Expiries {
    private final Buffer records = new Buffer();

    /** What is derived from a table must lose a row when the table does, so it does not wait for the sweeper. Call before the epoch writes a row. */
    public static void findPrompt(TaskState task, List<Watch> watches, IntFunction<UnfiredTimers> unfired) {
        for (Watch watch : watches) {
            if (!watch.needsPromptExpiry()) continue;
            int table = watch.table();
            ExpiryQueue queue = task.partition.expiryQueue(table);
            if (task.promptExpiries.isEmpty()) task.promptExpiries = new HashMap<>();
            List<byte[]> keys =
                    task.promptExpiries.computeIfAbsent(table, _ -> queue.take(task.timeMillis, unfired.apply(table)));
            boolean leavesSome = queue.hasDue(task.timeMillis) || (!task.takesExpiries && !keys.isEmpty());
            if (leavesSome) Objects.requireNonNull(task.shared).leftChanges(watch);
            task.unfinishedTables.set(table, leavesSome || (!task.takesExpiries && watch.isOfCopy()));
        }
    }

    /** One record, in the {@code Gatherer}'s form, for each row that has just been found expired. Valid until the next call. */
    public Buffer of(TaskState task, Watch watch) {
        records.truncate(0);
        // The rows are found again later.
        if (!task.takesExpiries) return records;
        for (byte[] key : task.promptExpiries.getOrDefault(watch.table(), task.partition.expired(watch.table()))) {
            records.addVarint(watch.expiryStage());
            records.addVarint(key.length);
            records.add(key, 0, key.length);
        }
        return records;
    }
}
