package io.tidetable.node.client;

import io.netty.channel.EventLoop;
import io.tidetable.node.net.Transport;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers the reads that one event loop finds on all its connections in one turn, so that their rows are fetched from
 * memory together. None waits for a later turn. It lives on that loop.
 */
final class ReadBatch {
    private static final int MOST_READS = 64;

    private final EventLoop loop;
    private final Consumer<List<Request.Read>> readsAhead;
    private final List<Request.Read> reads = new ArrayList<>();
    private final List<ClientSession> askers = new ArrayList<>();
    private final List<ClientSession> unflushed = new ArrayList<>();
    private boolean endQueued;

    ReadBatch(EventLoop loop, Consumer<List<Request.Read>> readsAhead) {
        this.loop = loop;
        this.readsAhead = readsAhead;
    }

    void add(ClientSession asker, Request.Read read) {
        reads.add(read);
        if (askers.isEmpty() || !askers.getLast().equals(asker)) askers.add(asker);
        if (reads.size() == MOST_READS) answer();
        if (endQueued) return;
        endQueued = true;
        Transport.submit(loop, this::endTurn);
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
    }
}
