package io.tidetable.simulator.time;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time. Everything in a run is an action on this one queue, and ties go to the one scheduled first. */
public final class Timeline {
    public static final long MICRO = 1_000;
    public static final long MILLI = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    private record Event(long at, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> queue = new PriorityQueue<>();
    private long now;
    private long scheduled;

    public long now() {
        return now;
    }

    public long events() {
        return scheduled;
    }

    public void after(long delayNanos, Runnable action) {
        queue.add(new Event(now + Math.max(0, delayNanos), scheduled++, action));
    }

    public void every(long periodNanos, Runnable action) {
        after(periodNanos, () -> {
            action.run();
            every(periodNanos, action);
        });
    }

    public void runFor(long nanos) {
        runUntil(() -> false, nanos);
    }

    /** @return whether the condition came true within that time */
    public boolean runUntil(BooleanSupplier condition, long nanos) {
        long deadline = now + nanos;
        while (!condition.getAsBoolean()) {
            if (queue.isEmpty() || queue.peek().at > deadline) {
                now = deadline;
                return false;
            }
            Event event = queue.remove();
            now = event.at;
            event.action.run();
        }
        return true;
    }
}
