package io.tidetable.engine.run;

import io.tidetable.core.port.Program;
import io.tidetable.engine.table.Partition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One partition's progress through one epoch, live or replayed. */
final class TaskState {
    final Partition partition;
    final List<byte[]> updates;
    final long epoch;
    final long timeMillis;
    final boolean replaying;
    final long[] digests;
    final List<byte[]> inputs = new ArrayList<>();
    long records;
    long deadLetters;

    /** The time in its folds, without gathering and merging, which a replay does not do. */
    long busyNanos;

    TaskState(Program.Task task, long epoch, long timeMillis, boolean replaying, int tables) {
        this.partition = (Partition) task.rows();
        this.updates = task.updates();
        this.epoch = epoch;
        this.timeMillis = timeMillis;
        this.replaying = replaying;
        this.digests = new long[tables];
    }

    List<Long> digests() {
        return Arrays.stream(digests).boxed().toList();
    }
}
