package io.tidetable.core.spi.engine;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Threads for batch work, kept away from reads and updates. */
public interface Workers {
    enum Urgency {
        /** The loading of partitions that nobody serves meanwhile. All epochs wait for it, so it yields to nothing. */
        RECOVERY,
        /** An epoch waits for it. */
        BARRIER,
        /** Read tasks, and other work that the next epoch would wait for. */
        INPUT,
        /** Standbys that fold an epoch. Only a read whose owner is late waits for it. */
        STANDBY,
        /**
         * All that no epoch waits for: queries, exports, checkpoints, bulk input, and the loading of standbys. It comes in slices of a
         * few milliseconds, and runs between epochs. Under overload it still gets a small share of the workers.
         */
        BACKGROUND
    }

    /** Whether workers may yield to reads and updates, as they do unless told otherwise. */
    default void mayYield(boolean may) {}

    int count();

    /** For how long, in all, some worker has had work and has waited for a core. Call it several times a second. */
    default long waitedForCoresNanos() {
        return 0;
    }

    /** Runs {@code work} on a worker, the most urgent first, and then {@code then} on the protocol thread. */
    <T> void run(Urgency urgency, Supplier<T> work, Consumer<T> then);

    /** Keeps {@link Urgency#BACKGROUND} work from starting for so long, because an epoch runs. Zero ends the wait. */
    default void holdBackground(long nanos) {}

    /** Whether a slice of background work may go on, since no epoch runs and no other work waits for a worker. Any thread. */
    default boolean haveTimeToSpare() {
        return true;
    }

    /** Keeps the workers from yielding for a moment. After a loss, they would share what is left with the compiler. */
    default void hurry() {}

    /** The same as {@link #run}, for the one task of a round that will take far longer than the others. */
    default <T> void runLongest(Supplier<T> work, Consumer<T> then) {
        run(Urgency.BARRIER, work, then);
    }

    /** The same, for about a millisecond of a query's work, which should not wait for a round to end. */
    default <T> void runBrief(Supplier<T> work, Consumer<T> then) {
        run(Urgency.BACKGROUND, work, then);
    }

    /** Runs work that mostly waits for the spill file, on a thread that neither epochs nor requests need. Any thread. */
    default void runOnDisk(Runnable work) {
        run(
                Urgency.INPUT,
                () -> {
                    work.run();
                    return work;
                },
                _ -> {});
    }

    /** As {@link #run}, for rare work that touches no rows, and must run even while user code hangs on every worker. */
    default <T> void runApart(Supplier<T> work, Consumer<T> then) {
        run(Urgency.BARRIER, work, then);
    }
}
