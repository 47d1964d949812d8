package io.tidetable.simulator.client;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.Caller;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.time.Timeline;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A producer as one node knows it. It answers the node's questions as the Java client does, over a connection that loses
 * nothing, so the producer is never silent of its own accord.
 */
final class ProgressContact implements Caller {
    private static final long QUESTIONS_NANOS = Limits.PROGRESS_REPORT_HOLD_MILLIS * Timeline.MILLI * 6 / 5;

    final Server server;
    private final Clients clients;
    private final StreamId stream;
    private final LongUnaryOperator givenAt;
    private final long producer;
    private final @Nullable Incarnation node;
    private final Deque<Request> unread = new ArrayDeque<>();
    private long askedAt = Write.NEVER;
    private boolean refused;
    private boolean committedThrough;
    private boolean left;

    /** @param givenAt when the producer was given the event at an offset, or the present if it has none there */
    ProgressContact(Clients clients, Server server, StreamId stream, LongUnaryOperator givenAt) {
        this.clients = clients;
        this.server = server;
        this.stream = stream;
        this.givenAt = givenAt;
        producer = clients.nextRequestId();
        node = server.incarnation();
        report(Long.MIN_VALUE);
    }

    boolean wasAsked() {
        return askedAt != Write.NEVER;
    }

    long askedAt() {
        return askedAt;
    }

    boolean failed() {
        return refused || node == null || !node.alive();
    }

    /** An event that went only to this node has committed, so the controller has heard the node since the producer came. */
    void committedThrough() {
        committedThrough = true;
    }

    /** P6: whether an event that the producer is given now counts at once. */
    boolean counts() {
        return committedThrough && wasAsked() && !left && clients.world.now() - askedAt < QUESTIONS_NANOS;
    }

    void leave(long offset) {
        left = true;
        send(new Request.Leave(0, producer, offset));
    }

    private void report(long nanos) {
        send(new Request.ProgressReport(0, 0, producer, stream.source(), stream.name(), false, nanos));
    }

    private void send(Request request) {
        unread.add(request);
        clients.later(clients.world.setup.delays().networkNanos(), this::deliver);
    }

    private void deliver() {
        if (node == null || !node.alive()) return;
        if (server.awake()) node.node().handle(unread.remove(), this);
        else server.onWake(() -> clients.later(Timeline.MILLI, this::deliver));
    }

    @Override
    public void reply(Reply reply) {
        refused |= reply instanceof Reply.Refused;
        if (left || !(reply instanceof Reply.WantProgressReport question)) return;
        askedAt = clients.world.now();
        report(givenAt.applyAsLong(question.offset()) + server.clockOffsetNanos);
    }

    @Override
    public String account() {
        return "";
    }
}
