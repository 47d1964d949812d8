package io.tidetable.engine.exec;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.api.Context;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Tuple;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.engine.definition.EventTimeBuffer;
import io.tidetable.engine.flow.Pipe;
import io.tidetable.engine.flow.RecordFailedError;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.heap.HeapBudget;
import io.tidetable.engine.join.JoinFolds;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.ResentFold;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.ResentRows;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.task.TaskTimers;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.tuple.Sums;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs a stage's fold on one thread, and is what the fold sees of its epoch. */
final class StageContext extends Pipe implements Context, EventTimeBuffer.Lateness, JoinFolds.Scratch {
    private final KeyedFlow.@Nullable Fold fold;
    private final int key;
    private final int table;
    private final Shuffle shuffle;
    private final Sums sums;
    private final HeapBudget heap;
    private final Random random = new Random();
    private long epoch;
    private long timeMillis;
    private boolean replaying;
    private @Nullable TaskTimers timers;
    private @Nullable ResentRows resentRows;
    private long seed;
    private @Nullable Throwable failure;
    private @Nullable Slots spare;

    StageContext(Plan.Stage stage, Plan plan, Shuffle shuffle, Sums sums, HeapBudget heap) {
        super(new Slots(stage.emits(), sums), stage.then(), plan, shuffle);
        this.fold = stage.fold() instanceof ResentFold(Plan.Stage own) ? new ResentRecords(own, shuffle) : stage.fold();
        this.key = stage.key();
        this.table = stage.table();
        this.shuffle = shuffle;
        this.sums = sums;
        this.heap = heap;
    }

    StageContext in(TaskState task) {
        epoch = task.epoch;
        timeMillis = task.timeMillis;
        replaying = task.replaying;
        timers = task.timers;
        if (fold instanceof ResentRecords && !replaying && task.resentRows == null) task.resentRows = new ResentRows();
        resentRows = task.resentRows;
        return this;
    }

    /** Folds a record into the probe's row, and returns the first thing thrown. The caller commits or undoes it. */
    @Nullable
    Throwable attempt(Slots record, RowEditor row, long probe, long seed) {
        shuffle.mark();
        row.open(probe, record.address(key), record.length(key));
        return attemptNext(record, row, seed);
    }

    /** Folds one more record of the same key. The caller commits or undoes both together. */
    @Nullable
    Throwable attemptNext(Slots record, RowEditor row, long seed) {
        this.seed = seed;
        try {
            Objects.requireNonNull(fold).apply(record, row, this);
        } catch (Throwable e) {
            if (failure == null) failure = e;
        }
        if (resentRows != null && !(fold instanceof ResentRecords) && row.isWritten())
            resentRows.writtenLive(table, row, epoch);
        Throwable overflow = sums.takeOverflow();
        Throwable thrown = heap.takeFailure(failure);
        if (thrown == null) return overflow;
        failure = null;
        return thrown;
    }

    /** For a twin stage. None in a replay. */
    Optional<ResentRows.Writers> writersOf(RowEditor row) {
        return Optional.ofNullable(resentRows).map(rows -> rows.writersOf(table, row));
    }

    /** Inside an attempt that has yet to write: runs that work on the open row, to no effect. */
    <T> T trial(RowEditor row, Supplier<T> work) {
        byte[] name = row.key();
        long firstSeed = seed;
        Origins.Treatment usual = shuffle.treatment;
        shuffle.treatment = Origins.Treatment.MUTE;
        try {
            return work.get();
        } finally {
            shuffle.treatment = usual;
            seed = firstSeed;
            failure = null;
            sums.takeOverflow();
            row.rollBack();
            row.open(name);
        }
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public long timeMillis() {
        return timeMillis;
    }

    @Override
    public long lateBefore(int number) {
        return timers == null ? Long.MIN_VALUE : timers.epoch.watermarks.lateBefore(number);
    }

    @Override
    public void keyCrowded(int number) {
        if (timers != null && !timers.epoch.watermarks.awaitsStart(number)) timers.epoch.keyCrowded = true;
    }

    @Override
    public Slots spare(Shape shape) {
        if (spare == null) spare = new Slots(shape);
        return spare;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** A replay runs nothing downstream, so the record fails if anything there throws, whatever the fold catches. */
    @Override
    public void emit(Tuple record) {
        Slots checked = checked(record);
        if (replaying) return;
        if (failure != null) throw new RecordFailedError("an earlier emit has failed");
        try {
            shuffle.countEmit();
            next.accept(checked);
        } catch (Throwable e) {
            failure = e;
        }
    }

    private final class Random implements RandomGenerator {
        @Override
        public long nextLong() {
            seed += 0x9e3779b97f4a7c15L;
            return Hashing.komihash5_0().hashLongLongToLong(seed, epoch);
        }
    }
}
