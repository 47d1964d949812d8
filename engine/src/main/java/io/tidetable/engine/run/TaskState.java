package io.tidetable.engine.run;

import io.tidetable.core.port.Program;
import io.tidetable.engine.table.Partition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One partition's progress through one epoch, live or replayed. */
final class TaskState {

    enum Mode {
        LIVE,
        /** From lineage, into new versions. */
        FOLLOW,
        /** From lineage, in place. */
        REPLAY
    }

    final Partition partition;
    final List<byte[]> updates;
    final long epoch;
    final long timeMillis;
    final boolean replaying;
    /** Whether it writes over the rows' earlier versions, which nobody may then be reading. */
    final boolean overwrites;

    final long[] digests;
    final List<byte[]> inputs = new ArrayList<>();
    /** The places among the updates of those that changed nothing. */
    final List<Integer> unapplied = new ArrayList<>(0);

    /** By table, the changes that wait for the last round which writes it. */
    final Map<Integer, List<byte[]>> heldChanges = new HashMap<>();

    /** Only in a live epoch of a job that has timers. */
    @Nullable
    TaskTimers timers;

    /** Whether unfired timers keep their rows in this round. In the lineage of earlier releases they do not. */
    boolean timersKeepRows;

    /** The batch time by which its updates tell whether a row has expired. Its sweep must not go further. */
    long updatesMillis;

    /** How many of the first updates have been taken. */
    int takenUpdates;

    /** Null in a replay, whose input has the records that remove expired rows. */
    @Nullable
    Ration expiries;

    long records;
    long deadLetters;

    /** The time in its folds, without gathering, merging and packing lineage, which a replay does not do. */
    long busyNanos;

    TaskState(Program.Task task, long epoch, long timeMillis, Mode mode, int tables) {
        this.partition = (Partition) task.rows();
        this.updates = task.updates();
        this.epoch = epoch;
        this.timeMillis = timeMillis;
        this.updatesMillis = timeMillis;
        this.replaying = mode != Mode.LIVE;
        this.overwrites = mode == Mode.REPLAY;
        this.digests = new long[tables];
    }

    List<Long> digests() {
        return Arrays.stream(digests).boxed().toList();
    }
}
