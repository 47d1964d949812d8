package io.tidetable.core.replica;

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

    private record Part(long bytes, double bytesPerSecond, BooleanSupplier waits, Runnable send) {}

    private final Context context;
    private final Deque<Part> parts = new ArrayDeque<>();
    private long onPaceNanos;
    private long earliestNanos;
    /** The pace at which the pause after the last part is reckoned. */
    private double pauseBytesPerSecond;

    private double leastBytesPerSecond;
    private boolean timerSet;
    private long timers;

    Pacer(Context context) {
        this.context = context;
        onPaceNanos = context.now();
        earliestNanos = onPaceNanos;
    }

    void add(long bytes, double bytesPerSecond, BooleanSupplier waits, Runnable send) {
        parts.add(new Part(bytes, bytesPerSecond, waits, send));
        advance();
    }

    /** A repair waits behind the parts that are queued and the pause that has begun, so those take on its pace. */
    void keepAtLeast(double bytesPerSecond) {
        leastBytesPerSecond = bytesPerSecond;
        if (bytesPerSecond <= pauseBytesPerSecond) return;
        long now = context.now();
        double shortened = pauseBytesPerSecond / bytesPerSecond;
        if (onPaceNanos > now) onPaceNanos = now + (long) ((onPaceNanos - now) * shortened);
        if (earliestNanos > now) earliestNanos = now + (long) ((earliestNanos - now) * shortened);
        pauseBytesPerSecond = bytesPerSecond;
        timerSet = false;
    }

    /** Call whenever a part may have stopped waiting. */
    void advance() {
        while (!timerSet && !parts.isEmpty() && !parts.getFirst().waits.getAsBoolean()) {
            long now = context.now();
            long early = Math.max(onPaceNanos - now, earliestNanos - now);
            if (early > 0) {
                timerSet = true;
                long timer = ++timers;
                context.host().after(early, () -> {
                    if (timer == timers) timerSet = false;
                    advance();
                });
                return;
            }
            Part part = parts.remove();
            pauseBytesPerSecond = Math.max(part.bytesPerSecond, leastBytesPerSecond);
            long nanos = (long) (1e9 * part.bytes / pauseBytesPerSecond);
            onPaceNanos = Math.max(onPaceNanos, now - context.state().intervalNanos()) + nanos;
            earliestNanos = now + nanos / CATCH_UP_SPEED;
            part.send.run();
        }
    }
}
