package io.tidetable.simulator.world;

import static io.tidetable.simulator.time.Timeline.MICRO;
import static io.tidetable.simulator.time.Timeline.MILLI;

import io.tidetable.core.spi.Host;
import io.tidetable.simulator.disk.Mount;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;

/** An incarnation's {@link Host}. Tasks wait in a mailbox while the process is paused or the thread is held up. */
final class ProtocolThread implements Host {
    private static final long WALL_ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final long CONTINUATION_NANOS = 100 * MICRO;
    private static final double SHARE_FOR_INPUT = 0.85;
    private static final double SHORT_FROM = 0.8;

    private final Server server;
    private final World world;
    private final Deque<Runnable> mailbox = new ArrayDeque<>();
    private final Deque<Runnable> urgent = new ArrayDeque<>();
    private final Deque<Runnable> continuations = new ArrayDeque<>();
    private boolean drainDue;
    private boolean ended;
    private long heldUntil;
    private long waitedNanos;
    private long usedNanos;
    private long usedAt;
    private long reservedBytes;

    ProtocolThread(Server server) {
        this.server = server;
        this.world = server.world;
    }

    @Override
    public long nanos() {
        return world.now() + server.clockOffsetNanos;
    }

    @Override
    public long wallMillis() {
        return WALL_ORIGIN_MILLIS + world.now() / MILLI + server.handicaps.wallStepMillis;
    }

    @Override
    public long wallNanos() {
        return wallMillis() * MILLI + world.now() % MILLI;
    }

    @Override
    public long randomLong() {
        return world.dice.anyLong();
    }

    @Override
    public void execute(Runnable task) {
        post(mailbox, task);
    }

    @Override
    public void executeUrgently(Runnable task) {
        post(forUrgent(), task);
    }

    @Override
    public void continueWith(Runnable rest) {
        continuations.add(rest);
        if (!keepsOrder()) drainAfter(CONTINUATION_NANOS);
    }

    private boolean keepsOrder() {
        return server.handicaps.taskOrder == TaskOrder.AS_POSTED;
    }

    private Deque<Runnable> forUrgent() {
        return keepsOrder() ? mailbox : urgent;
    }

    private void post(Deque<Runnable> queue, Runnable task) {
        if (ended) return;
        queue.add(task);
        drainAfter(world.dice.around(20 * MICRO));
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        postAfter(delayNanos, mailbox, task);
    }

    @Override
    public void urgentlyAfter(long delayNanos, Runnable task) {
        postAfter(delayNanos, forUrgent(), task);
    }

    private void postAfter(long delayNanos, Deque<Runnable> queue, Runnable task) {
        world.timeline.after(delayNanos, () -> {
            queue.add(task);
            if (!drainDue) drain();
        });
    }

    @Override
    public long stalledNanos() {
        return server.handicaps.stalledNanos;
    }

    /** Machines that pay for their packets are short of time. Otherwise the nodes of a cluster differ. */
    @Override
    public int lingerDivisor() {
        return world.network.chargesForPackets() || server.handicaps.shortOfTime ? 1 : 1 << (server.index % 3);
    }

    @Override
    public boolean heapExhausted() {
        return server.handicaps.heapExhausted;
    }

    @Override
    public long memoryLeftBytes() {
        return heapExhausted() ? 0 : server.handicaps.mostRowBytes - heldBytes();
    }

    @Override
    public long surplusRowBytes() {
        if (server.handicaps.spillsAll) return heldBytes();
        return heldBytes() + reservedBytes - (long) (SHORT_FROM * SHARE_FOR_INPUT * server.handicaps.mostRowBytes);
    }

    @Override
    public long keyMemoryBytes() {
        return server.handicaps.mostKeyBytes;
    }

    @Override
    public void reserveMemory(long bytes) {
        reservedBytes = bytes;
    }

    private long heldBytes() {
        Incarnation running = server.incarnation();
        return running == null ? 0 : running.rowBytes() + running.answerBytes();
    }

    @Override
    public double memoryPressureWith(long rowBytes) {
        return Math.max(
                server.handicaps.memoryPressure + rowBytes * server.handicaps.pressurePerByte,
                (heldBytes() + reservedBytes + rowBytes) / (SHARE_FOR_INPUT * server.handicaps.mostRowBytes));
    }

    @Override
    public long pausedNanos() {
        return server.pausedNanos();
    }

    @Override
    public long processorNanos() {
        usedNanos += (world.now() - usedAt) * server.handicaps.processorUse;
        usedAt = world.now();
        return usedNanos;
    }

    @Override
    public int cores() {
        return server.handicaps.cores;
    }

    @Override
    public long delayedNanos() {
        return pausedNanos() + waitedNanos;
    }

    @Override
    public void restart(String reason) {
        stopThen(() -> server.restart(reason));
    }

    @Override
    public void halt(String reason) {
        stopThen(() -> server.halt(reason));
    }

    boolean ended() {
        return ended;
    }

    void end() {
        ended = true;
        mailbox.clear();
        urgent.clear();
        continuations.clear();
    }

    /** Reads go on meanwhile, as they do on a real node's network threads. */
    void holdUp(long nanos) {
        heldUntil = Math.max(heldUntil, world.now() + nanos);
    }

    void waitForCore(long nanos) {
        waitedNanos += nanos;
        holdUp(nanos);
    }

    /** If it is, the next drain comes when that ends. */
    private boolean isHeldUp() {
        if (world.now() >= heldUntil) return false;
        drainAfter(heldUntil - world.now());
        return true;
    }

    void wake() {
        drainAfter(world.dice.around(world.setup.delays().networkNanos()));
    }

    /** The task under way runs to its end first, with its rows and files still there. */
    private void stopThen(Runnable next) {
        if (ended) return;
        end();
        Incarnation stopping = server.incarnation();
        world.timeline.after(0, () -> {
            if (Objects.equals(stopping, server.incarnation())) next.run();
        });
    }

    private void drainAfter(long nanos) {
        if (drainDue) return;
        drainDue = true;
        world.timeline.after(nanos, () -> {
            drainDue = false;
            drain();
        });
    }

    private void runContinuations() {
        while (!continuations.isEmpty() && !ended) continuations.remove().run();
    }

    private void runUrgent(int count) {
        for (int due = count; due > 0 && !ended; due--) urgent.remove().run();
    }

    private void drain() {
        if (ended || !server.awake() || isHeldUp()) return;
        try {
            boolean urgentFirst = server.handicaps.taskOrder == TaskOrder.URGENT_FIRST;
            int urgentDue = urgent.size();
            int due = mailbox.size();
            if (urgentFirst) runUrgent(urgentDue);
            runContinuations();
            for (; due > 0 && continuations.isEmpty() && !ended; due--) {
                mailbox.remove().run();
                if (keepsOrder()) runContinuations();
                if (isHeldUp()) return;
            }
            if (!urgentFirst) runUrgent(urgentDue);
        } catch (java.io.UncheckedIOException e) {
            if (!Mount.injected(e)) throw e;
            restart("its disk failed");
        }
    }
}
