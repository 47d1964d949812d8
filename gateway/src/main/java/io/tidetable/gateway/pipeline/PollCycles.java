package io.tidetable.gateway.pipeline;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SingleThreadEventLoop;
import io.tidetable.net.transport.Gathering;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * The rhythm of one gateway thread. A packet or a wake-up costs several times what a read does. So each turn of the loop
 * ends by sending each connection one packet, and a busy thread then sleeps until its next turn, while requests and the
 * owners' answers gather in the sockets. {@link Gathering} says when. Belongs to that thread.
 */
final class PollCycles implements Turns {
    private final SingleThreadEventLoop loop;
    private final LongSupplier turnNanos;
    private final Set<ChannelHandlerContext> unflushed = new LinkedHashSet<>();
    private boolean inTurn;
    private boolean paced;
    private long turnBeganNanos;

    /** @param turnNanos the time from one turn to the next, or 0 if the thread is not to sleep */
    PollCycles(SingleThreadEventLoop loop, LongSupplier turnNanos) {
        this.loop = loop;
        this.turnNanos = turnNanos;
    }

    @Override
    public void started() {
        beginTurn();
        paced = true;
    }

    @Override
    public void flush(ChannelHandlerContext connection) {
        beginTurn();
        unflushed.add(connection);
    }

    private void beginTurn() {
        if (inTurn || loop.isShutdown()) return;
        inTurn = true;
        turnBeganNanos = System.nanoTime();
        // By then the tasks that send the owners their packets have run.
        loop.executeAfterEventLoopIteration(this::endTurn);
    }

    private void endTurn() {
        // A flush may make room for further calls, and so for further answers.
        while (!unflushed.isEmpty()) {
            List<ChannelHandlerContext> connections = List.copyOf(unflushed);
            unflushed.clear();
            connections.forEach(ChannelHandlerContext::flush);
        }
        inTurn = false;
        if (paced) LockSupport.parkNanos(turnBeganNanos + turnNanos.getAsLong() - System.nanoTime());
        paced = false;
    }
}
