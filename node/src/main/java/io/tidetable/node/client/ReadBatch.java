package io.tidetable.node.client;

import io.netty.channel.SingleThreadEventLoop;
import io.tidetable.gateway.serve.Pacing;
import io.tidetable.node.net.Transport;
import io.tidetable.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Gathers the reads that one event loop finds on all its connections in one turn, so that their rows are fetched from
 * memory together. A busy loop also takes its turns at a pace, as a network card coalesces interrupts: each wake-up costs
 * as much as a dozen reads, and puts a worker off its core. It lives on that loop.
 */
final class ReadBatch {
    static final int MOST_READS = 64;

    private final SingleThreadEventLoop loop;
    private final long paceNanos;
    private final Pacing pacing = new Pacing(System.nanoTime());
    private final Consumer<List<Request.Read>> readsAhead;
    private final List<Request.Read> reads = new ArrayList<>();
    private final List<ClientSession> askers = new ArrayList<>();
    private final List<ClientSession> unflushed = new ArrayList<>();
    private boolean endQueued;
    private long turnNanos;
    private boolean paced;

    ReadBatch(SingleThreadEventLoop loop, Duration pace, Consumer<List<Request.Read>> readsAhead) {
        this.loop = loop;
        paceNanos = pace.toNanos();
        this.readsAhead = readsAhead;
    }

    void add(ClientSession asker, Request.Read read) {
        if (!endQueued) {
            endQueued = true;
            turnNanos = System.nanoTime();
            Transport.submit(loop, this::endTurn);
        }
        paced = pacing.onRequest(turnNanos);
        reads.add(read);
        if (askers.isEmpty() || !askers.getLast().equals(asker)) askers.add(asker);
        if (reads.size() == MOST_READS) answer();
    }

    private void answer() {
        readsAhead.accept(reads);
        reads.clear();
        askers.forEach(ClientSession::answerReads);
        unflushed.addAll(askers);
        askers.clear();
    }

    private void endTurn() {
        endQueued = false;
        answer();
        unflushed.forEach(ClientSession::flush);
        unflushed.clear();
        if (paced && !loop.isShuttingDown())
            loop.executeAfterEventLoopIteration(() -> LockSupport.parkNanos(turnNanos + paceNanos - System.nanoTime()));
    }
}
