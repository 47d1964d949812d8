package io.tidetable.engine.task;

import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.store.timer.ExpiryQueue;
import io.tidetable.engine.store.timer.UnfiredTimers;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntFunction;

/** Makes the records that remove a watched table's expired rows. As input they are in lineage, so no later owner reports an expiry again. */
public final class Expiries {
    private final Buffer records = new Buffer();

    /** A copy must lose a row when its table does, and a history must know when, so their tables do not wait for the sweeper. Call before the epoch writes a row. */
    public static void findPrompt(TaskState task, List<Watch> watches, IntFunction<UnfiredTimers> unfired) {
        for (Watch watch : watches) {
            if (!watch.needsPromptExpiry() || task.promptExpiries.containsKey(watch.table())) continue;
            ExpiryQueue queue = task.partition.expiryQueue(watch.table());
            List<byte[]> keys = queue.take(task.timeMillis, unfired.apply(watch.table()));
            task.unfinishedTables.set(
                    watch.table(),
                    queue.hasDue(task.timeMillis) || (!task.takesExpiries && (watch.isOfCopy() || !keys.isEmpty())));
            if (task.promptExpiries.isEmpty()) task.promptExpiries = new HashMap<>();
            task.promptExpiries.put(watch.table(), keys);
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
