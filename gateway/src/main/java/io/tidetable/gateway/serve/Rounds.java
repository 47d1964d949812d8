package io.tidetable.gateway.serve;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * The rhythm of one busy gateway thread. A packet or a wake-up costs several times what a read does. So the thread
 * starts together all that has arrived, which sends each owner one packet, looks for the answers in a few steps, sends
 * each connection one packet, and sleeps until the next round. {@link Pacing} says when. Belongs to that thread.
 */
final class Rounds implements Turns {
    private static final int STEPS = 5;

    private record Held(boolean read, Supplier<CompletableFuture<?>> call) {}

    private final SingleThreadEventLoop loop;
    private final long roundNanos;
    private final LongPredicate waits;
    private final Set<ChannelHandlerContext> unflushed = new LinkedHashSet<>();
    private List<Held> held = new ArrayList<>();
    /** This round's reads. Anything else takes longer than a round. */
    private final ArrayDeque<CompletableFuture<?>> awaited = new ArrayDeque<>();

    private boolean turning;
    private long nextRoundNanos;

    /** @param waits told the time of each call, and says whether it is to wait for a round */
    Rounds(SingleThreadEventLoop loop, Duration round, LongPredicate waits) {
        this.roundNanos = round.toNanos();
        this.waits = waits;
        this.loop = loop;
    }

    @Override
    public void start(Operation operation, Supplier<CompletableFuture<?>> call) {
        long now = System.nanoTime();
        // Calls start in the order of their arrival, also while the pacing changes.
        if (!waits.test(now) && held.isEmpty()) {
            var _ = call.get();
            return;
        }
        held.add(new Held(operation == Operation.READ, call));
        if (turning) return;
        turning = true;
        nextRoundNanos = now;
        loop.execute(this::step);
    }

    @Override
    public void repeat(Supplier<CompletableFuture<?>> read) {
        CompletableFuture<?> done = read.get();
        if (turning) awaited.add(done);
    }

    @Override
    public void flush(ChannelHandlerContext connection) {
        // Between rounds too, the answers that one turn of the loop finds for a connection share a packet.
        if (!turning && unflushed.isEmpty()) loop.execute(this::flushAll);
        unflushed.add(connection);
    }

    private void step() {
        while (!awaited.isEmpty() && awaited.getFirst().isDone()) awaited.removeFirst();
        long now = System.nanoTime();
        if (now - nextRoundNanos >= 0) {
            awaited.clear();
            boolean idle = held.isEmpty();
            turning = !idle;
            flushAll(); // which may start calls, and so the rounds anew
            if (idle) return;
            nextRoundNanos = now + roundNanos;
            startHeld();
        }
        if (awaited.isEmpty()) flushAll();
        // By then the tasks that write the packets have run.
        loop.executeAfterEventLoopIteration(this::sleep);
    }

    private void startHeld() {
        List<Held> round = held;
        held = new ArrayList<>(round.size());
        for (Held each : round) {
            CompletableFuture<?> done = each.call.get();
            if (each.read) awaited.add(done);
        }
    }

    private void flushAll() {
        List<ChannelHandlerContext> connections = List.copyOf(unflushed);
        unflushed.clear();
        connections.forEach(ChannelHandlerContext::flush);
    }

    /** A thread that waited on its sockets would be woken by each packet. A scheduled task runs after they have been read. */
    private void sleep() {
        long left = nextRoundNanos - System.nanoTime();
        long stepNanos = roundNanos / STEPS;
        // Busy owners take a turn every third of a round, so a look after one step would seldom find all their answers.
        long untilLook = Math.max(stepNanos, left - (STEPS - 2) * stepNanos);
        LockSupport.parkNanos(awaited.isEmpty() ? left : Math.min(left, untilLook));
        var _ = loop.schedule(this::step, 0, TimeUnit.NANOSECONDS);
    }
}
