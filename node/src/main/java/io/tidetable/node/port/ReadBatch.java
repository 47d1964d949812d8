package io.tidetable.node.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.tidetable.core.spi.engine.Lookups;
import io.tidetable.net.transport.SparseLog;
import io.tidetable.net.transport.Transport;
import io.tidetable.net.transport.Turns;
import io.tidetable.wire.frame.ReadFrames;
import io.tidetable.wire.frame.RowFrames;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers the reads that one event loop finds on all its connections in one turn, so that their rows are fetched from
 * memory together. It lives on that loop.
 */
final class ReadBatch {
    private static final SparseLog LOG = new SparseLog(ReadBatch.class);

    private final EventLoop loop;
    private final Turns turns;
    private final Consumer<Lookups> node;
    private final RequestMeters meters;
    private final ReadFrames frames = new ReadFrames();
    private final Lookups lookups = new Lookups(frames, new RowFrames());
    private final ClientSession[] askers = new ClientSession[ReadFrames.CAPACITY];
    private final List<ClientSession> unflushed = new ArrayList<>();
    private boolean endQueued;
    private long turnNanos;

    ReadBatch(EventLoop loop, Turns turns, Consumer<Lookups> node, RequestMeters meters) {
        this.loop = loop;
        this.turns = turns;
        this.node = node;
        this.meters = meters;
    }

    /** Takes a request, if it is a read that can be answered in a batch. */
    boolean add(ClientSession asker, ByteBuf in, int at, int length) {
        if (!frames.add(in, at, length)) return false;
        askers[lookups.size() - 1] = asker;
        if (!endQueued) {
            endQueued = true;
            turnNanos = turns.begin();
            Transport.submit(loop, this::endTurn);
        }
        if (lookups.size() == ReadFrames.CAPACITY) {
            answer();
            flushAllBut(asker);
        }
        return true;
    }

    /** The others have been read for this turn. Thousands of them may follow, and their gathered replies must not add up. */
    private void flushAllBut(ClientSession reading) {
        for (ClientSession asker : unflushed) if (!asker.equals(reading)) asker.flush();
        unflushed.clear();
        unflushed.add(reading);
    }

    /** Whether the last read that still waits here is that connection's. */
    boolean endsWith(ClientSession asker) {
        return lookups.size() > 0 && askers[lookups.size() - 1].equals(asker);
    }

    /** Gives each read's connection its reply or, if there is none yet or no room for it, the request to handle alone. */
    void answer() {
        int count = lookups.size();
        if (count == 0) return;
        lookUp();
        int answered = 0;
        int replyStart = 0;
        for (int read = 0, next; read < count; read = next) {
            ClientSession asker = askers[read];
            next = endOfRun(read);
            int replyEnd = lookups.replyEnd(next - 1);
            if (replyEnd > 0 && asker.takeReplies(lookups.replies.bytes(), replyStart, replyEnd))
                answered += next - read;
            else for (int i = read; i < next; i++) readAlone(asker, i);
            replyStart = Math.max(replyStart, replyEnd);
            unflushed.add(asker);
        }
        Arrays.fill(askers, 0, count, null);
        lookups.clear();
        frames.clear();
        meters.reads(answered, System.nanoTime() - turnNanos);
    }

    private void lookUp() {
        try {
            node.accept(lookups);
        } catch (RuntimeException e) {
            LOG.warn("a batch of reads failed, and is handled one by one: {}", e.toString());
            lookups.forgetReplies(); // The last may lack its row.
        }
    }

    /** A read that throws ends its connection, as any other request would, and no other read of the batch. */
    private void readAlone(ClientSession asker, int read) {
        try {
            asker.readAlone(frames.request(read));
        } catch (RuntimeException e) {
            asker.fail(e);
        }
    }

    /** A run is one connection's consecutive reads, which all have a reply or all lack one. */
    private int endOfRun(int first) {
        boolean answered = lookups.replyEnd(first) > 0;
        int end = first + 1;
        while (end < lookups.size() && askers[end].equals(askers[first]) && (lookups.replyEnd(end) > 0) == answered)
            end++;
        return end;
    }

    private void endTurn() {
        endQueued = false;
        answer();
        unflushed.forEach(ClientSession::flush);
        unflushed.clear();
    }
}
