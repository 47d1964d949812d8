package io.tidetable.engine.heap;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets records that ran out of heap try again, one at a time. Those of a replay fitted when they first ran, each at its own
 * time, but a replay folds many partitions at once.
 */
public final class HeapTurns {
    private static final int TRIES = 10;

    /** A first run, which takes no turn, may hold the heap for a moment. */
    private static final Duration PAUSE = Duration.ofMillis(200);

    private HeapTurns() {}

    /** For a first run that has failed. Returns the first failure for which no other record is to blame, if there is one. */
    public static @Nullable Throwable whileCrowdedOut(@Nullable Throwable first, Supplier<@Nullable Throwable> again) {
        Throwable failure = first;
        while (failure instanceof JobHeapError lack && lack.isCrowdedOut()) failure = inTurn(again);
        return failure;
    }

    /** Other records give way to this one, unless they wait for a lock that it holds. */
    private static synchronized @Nullable Throwable inTurn(Supplier<@Nullable Throwable> again) {
        return again.get();
    }

    static boolean isTurnOfThisThread() {
        return Thread.holdsLock(HeapTurns.class);
    }

    /** For a replay. Returns the last try's failure. */
    public static synchronized @Nullable Throwable attempt(Supplier<@Nullable Throwable> fold) {
        for (int tried = 1; ; tried++) {
            Throwable failure = fold.get();
            if (failure == null || !JobFrames.ranOutOfMemory(failure) || tried == TRIES) return failure;
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }
}
