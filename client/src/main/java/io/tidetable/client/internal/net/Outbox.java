package io.tidetable.client.internal.net;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hands calls from any thread to the event loop, usually at once. A packet costs a node far more than a request does. So while a
 * node is short of processor time, a stream of patient calls is taken in steps, and that node's share of the stream waits for
 * company. Any other call takes all with it at once.
 */
final class Outbox {
    private static final int STEPS = Packets.STEPS;

    /** A stream has ended after this many steps without a call. Its callers may be waiting for their answers. */
    private static final int QUIET_STEPS = 2;

    private final EventLoop loop;
    private final Packets packets;
    private final long stepNanos;
    private final Queue<Call<?>> calls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainQueued = new AtomicBoolean();
    private final AtomicBoolean stepping = new AtomicBoolean();
    private volatile long drainedNanos;

    /** Counted, not timed: a loop that is held up holds up the callers that share it, which is no pause of theirs. */
    private int emptySteps;

    Outbox(EventLoop loop, Packets packets, Duration gather) {
        this.loop = loop;
        this.packets = packets;
        stepNanos = gather.toNanos() / STEPS;
        drainedNanos = System.nanoTime() - gather.toNanos();
    }

    /** @throws RejectedExecutionException if the event loop has ended */
    void add(Call<?> call, boolean patient, long now) {
        calls.add(call);
        if (patient && stepNanos > 0 && packets.anyGathers() && (stepping.get() || !quiet(now))) {
            startStepping();
        } else if (drainQueued.compareAndSet(false, true)) {
            loop.execute(() -> {
                drainQueued.set(false);
                drain();
            });
        }
    }

    /** Event loop only. */
    void drain() {
        if (calls.isEmpty()) return;
        long now = System.nanoTime();
        drainedNanos = now;
        emptySteps = 0;
        for (Call<?> call; (call = calls.poll()) != null; ) {
            packets.expect(call.isUpdate());
            call.attempt(now);
        }
    }

    private boolean quiet(long now) {
        return now - drainedNanos > (QUIET_STEPS - 0.5) * stepNanos;
    }

    private void startStepping() {
        if (!stepping.get() && stepping.compareAndSet(false, true)) stepLater();
    }

    /** Steps keep to the clock, so that clients which share a loop share its wake-ups. */
    private void stepLater() {
        long now = System.nanoTime();
        long next = Math.floorDiv(now, stepNanos) + 1;
        var unused = loop.schedule(() -> step(next), next * stepNanos - now, TimeUnit.NANOSECONDS);
    }

    private void step(long planned) {
        emptySteps++;
        packets.beginStep(planned, Math.floorDiv(System.nanoTime(), stepNanos));
        try {
            drain();
        } finally {
            endStep();
        }
    }

    /** Also after an exception: nothing else takes the calls that wait for a step, or looks at their deadlines. */
    private void endStep() {
        packets.endStep();
        if (emptySteps < QUIET_STEPS) {
            stepLater();
            return;
        }
        packets.sendAll();
        stepping.set(false);
        if (!calls.isEmpty()) startStepping();
    }
}
