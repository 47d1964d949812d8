package io.tidetable.core.read;

import io.tidetable.core.member.Context;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The requests that wait for an epoch. Those that wait for a standby are kept by partition: a node's standbys move on hundreds of
 * times a second, and under overload thousands of reads wait.
 */
final class Waiters {
    static final int NO_STANDBY = -1;

    private static final int MAX_WAITING = 50_000;
    private static final int MAX_WAIT_MILLIS = 60_000;

    private record Waiter(Request request, Caller caller, BooleanSupplier ready, Runnable then, long deadlineNanos) {}

    private final Context context;
    private final Map<Integer, List<Waiter>> byStandby = new HashMap<>();
    private int count;

    Waiters(Context context) {
        this.context = context;
    }

    /** @param standby the partition whose standby the request waits for, or {@link #NO_STANDBY} */
    void await(int standby, Request request, Caller caller, int waitMillis, BooleanSupplier ready, Runnable then) {
        if (ready.getAsBoolean()) {
            then.run();
        } else if (count >= MAX_WAITING) {
            caller.reply(new Reply.Refused(request.id(), Refusal.BUSY, "too many reads are waiting for an epoch"));
        } else {
            long waitNanos = TimeUnit.MILLISECONDS.toNanos(Math.clamp(waitMillis, 0, MAX_WAIT_MILLIS));
            add(standby, new Waiter(request, caller, ready, then, context.now() + waitNanos));
        }
    }

    private void add(int standby, Waiter waiter) {
        byStandby.computeIfAbsent(standby, _ -> new ArrayList<>()).add(waiter);
        count++;
    }

    void tryAll() {
        for (int standby : List.copyOf(byStandby.keySet())) tryThoseOf(standby);
    }

    void tryThoseOf(int standby) {
        List<Waiter> waiting = byStandby.remove(standby);
        if (waiting == null) return;
        count -= waiting.size();
        long now = context.now();
        for (Waiter waiter : waiting) {
            if (waiter.ready.getAsBoolean()) waiter.then.run();
            else if (now < waiter.deadlineNanos) add(standby, waiter);
            else
                waiter.caller.reply(new Reply.Refused(
                        waiter.request.id(),
                        Refusal.UNAVAILABLE,
                        "this node is still at epoch " + context.state().wholeEpoch()));
        }
    }
}
