package io.tidetable.engine.run;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidetable.api.Context;
import io.tidetable.api.Tuple;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.tuple.Slots;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a stage's fold sees of its epoch, on one thread. */
final class StageContext extends Pipe implements Context {
    private final Position position;
    private final Random random = new Random();
    private @Nullable Throwable failure;

    /** The record being folded, shared by all of a thread's stages. */
    static final class Position {
        long epoch;
        long timeMillis;
        boolean replaying;
        long seed;
    }

    StageContext(Plan.Stage stage, Plan plan, Shuffle shuffle, Position position) {
        super(stage.emits(), stage.then(), plan, shuffle);
        this.position = position;
    }

    @Override
    public long epoch() {
        return position.epoch;
    }

    @Override
    public long timeMillis() {
        return position.timeMillis;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    /** A replay runs nothing downstream, so a fold must not be able to tell that something there threw. */
    @Override
    public void emit(Tuple record) {
        Slots checked = checked(record);
        if (position.replaying) return;
        try {
            super.emit(checked);
        } catch (Throwable e) {
            failure = e;
        }
    }

    /** What was thrown downstream since the last call, if anything. */
    @Nullable
    Throwable takeFailure() {
        Throwable thrown = failure;
        if (thrown != null) failure = null;
        return thrown;
    }

    private final class Random implements RandomGenerator {
        @Override
        public long nextLong() {
            position.seed += 0x9e3779b97f4a7c15L;
            return Hashing.komihash5_0().hashLongLongToLong(position.seed, position.epoch);
        }
    }
}
