package io.tidetable.client.internal;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hands calls from any thread to the event loop. A packet costs a node far more than a request does, so patient calls
 * that follow closely on the last hand-over wait for the next one. Any other call takes those with it at once.
 */
final class Outbox {
    private final EventLoop loop;
    private final long gatherNanos;
    private final Queue<Call<?>> calls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainQueued = new AtomicBoolean();
    private final AtomicBoolean timerSet = new AtomicBoolean();

    private volatile long drainedNanos;

    Outbox(EventLoop loop, Duration gather) {
        this.loop = loop;
        this.gatherNanos = gather.toNanos();
        this.drainedNanos = System.nanoTime() - gatherNanos;
    }

    /** @throws RejectedExecutionException if the event loop has ended */
    void add(Call<?> call, boolean patient, long now) {
        calls.add(call);
        long holdNanos = patient ? drainedNanos + gatherNanos - now : 0;
        if (holdNanos <= 0) {
            if (drainQueued.compareAndSet(false, true)) loop.execute(() -> drain(drainQueued));
        } else if (timerSet.compareAndSet(false, true)) {
            var unused = loop.schedule(() -> drain(timerSet), holdNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** Event loop only. */
    void drain() {
        if (calls.isEmpty()) return;
        long now = System.nanoTime();
        drainedNanos = now;
        for (Call<?> call; (call = calls.poll()) != null; ) call.attempt(now);
    }

    private void drain(AtomicBoolean cause) {
        cause.set(false);
        drain();
    }
}
