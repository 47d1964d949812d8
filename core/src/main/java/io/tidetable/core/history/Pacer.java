package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Spaces out the parts of checkpoints. One that can wait does so until the epoch is over, when processors and disks have
 * room. The time lost is made up for afterwards, at a bounded speed, so the mean pace stays.
 */
final class Pacer {
    static final int CATCH_UP_SPEED = 3;

    /** @param nanos what it takes at its pace */
    private record Part(long nanos, BooleanSupplier waits, Runnable send) {}

    private final Context context;
    private final Deque<Part> parts = new ArrayDeque<>();
    private long onPaceNanos;
    private long earliestNanos;
    private boolean timerSet;

    Pacer(Context context) {
        this.context = context;
        onPaceNanos = context.now();
        earliestNanos = onPaceNanos;
    }

    void add(long nanos, BooleanSupplier waits, Runnable send) {
        parts.add(new Part(nanos, waits, send));
        advance();
    }

    /** Call whenever a part may have stopped waiting. */
    void advance() {
        while (!timerSet && !parts.isEmpty() && !parts.getFirst().waits.getAsBoolean()) {
            long now = context.now();
            long early = Math.max(onPaceNanos - now, earliestNanos - now);
            if (early > 0) {
                timerSet = true;
                context.host().after(early, () -> {
                    timerSet = false;
                    advance();
                });
                return;
            }
            Part part = parts.remove();
            onPaceNanos = Math.max(onPaceNanos, now - context.state().intervalNanos()) + part.nanos;
            earliestNanos = now + part.nanos / CATCH_UP_SPEED;
            part.send.run();
        }
    }
}
