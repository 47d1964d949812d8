package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps this node's loads within its memory limit. A load that finds no room waits where it is, since only loading shows how
 * much a partition takes. It goes on when memory is freed, and ends when its partition is given to another node.
 */
final class LoadBudget {
    private static final Duration RETRY = Duration.ofMillis(50);

    private record Waiter(Replica replica, long sinceNanos) {}

    private final Context context;
    private final List<Waiter> waiters = new ArrayList<>();

    LoadBudget(Context context) {
        this.context = context;
    }

    /** For a worker, just before it loads more. */
    boolean isLeft() {
        return context.host().memoryLeftBytes() > 0;
    }

    /** @param then runs once there is room, or the replica is no longer wanted */
    void await(Replica replica, Runnable then) {
        var waiter = new Waiter(replica, context.now());
        waiters.add(waiter);
        poll(waiter, then);
    }

    private void poll(Waiter waiter, Runnable then) {
        context.host().after(RETRY.toNanos(), () -> {
            if (!waiter.replica.spoiled && !isLeft()) {
                poll(waiter, then);
                return;
            }
            waiters.remove(waiter);
            then.run();
        });
    }

    /** Whether one of this node's own partitions has waited for longer than it takes to drop the standbys. */
    boolean holdsUpOwned() {
        long beforeNanos = context.now() - context.tuning().roundNanos();
        return waiters.stream()
                .anyMatch(waiter -> waiter.sinceNanos <= beforeNanos && waiter.replica.duty(context) == Duty.OWNER);
    }
}
