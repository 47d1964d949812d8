package io.tidetable.node.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a busy event loop look at its sockets at a fixed pace, as a network card coalesces interrupts. Waking for each
 * small request was thought to cost more than serving it. It saved no processor time and added 2 ms to reads: see
 * journal/threads-and-priority.md. node/client/ReadBatch now does the same for another reason (journal/slow-wake-ups.md). To
 * try this one, wrap the I/O handler of the loops that Doorway makes.
 */
final class PacedIo implements IoHandler {
    private static final long PACE_NANOS = 1_000_000;
    /** A pause must gather this many sockets to be worth its delay. */
    private static final int WORTHWHILE = 4;
    /** After a pause that was not, the next try comes this much later. */
    private static final long RETRY_NANOS = 50 * PACE_NANOS;

    private final IoHandler io;
    private long lookedNanos = System.nanoTime();
    private long paceFromNanos = lookedNanos;
    /** Sockets found after a pause, as a moving average, so that one thin round does not end the pacing. */
    private double gathered;

    PacedIo(IoHandler io) {
        this.io = io;
    }

    @Override
    public int run(IoHandlerContext context) {
        long now = System.nanoTime();
        long earlyNanos = lookedNanos + PACE_NANOS - now;
        boolean pause = earlyNanos > 0 && now - paceFromNanos >= 0 && context.canBlock();
        if (pause) LockSupport.parkNanos(earlyNanos);
        lookedNanos = pause ? System.nanoTime() : now;
        int sockets = io.run(context);
        if (pause) {
            gathered += (sockets - gathered) / 4;
            if (gathered < WORTHWHILE) paceFromNanos = lookedNanos + RETRY_NANOS;
        }
        return sockets;
    }

    @Override
    public void initialize() {
        io.initialize();
    }

    @Override
    public void prepareToDestroy() {
        io.prepareToDestroy();
    }

    @Override
    public void destroy() {
        io.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return io.register(handle);
    }

    @Override
    public void wakeup() {
        io.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return io.isCompatible(type);
    }
}
