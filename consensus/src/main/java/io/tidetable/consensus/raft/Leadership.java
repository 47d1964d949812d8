package io.tidetable.consensus.raft;

import io.tidetable.core.spi.cluster.ControlLog;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the listener's contract. A session runs from one {@code leading} to the next {@code following}, within one
 * Raft term. A proposal belongs to the session that the listener knew of when it made it.
 */
public final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    /** Compared by identity: one term can have several. */
    static final class Session {
        final long term;
        private final BiConsumer<Session, byte[]> proposer;
        private final LongFunction<OptionalLong> confirmedNanos;

        /** @param confirmedNanos when the lead of a term was last confirmed */
        Session(long term, BiConsumer<Session, byte[]> proposer, LongFunction<OptionalLong> confirmedNanos) {
            this.confirmedNanos = confirmedNanos;
            this.term = term;
            this.proposer = proposer;
        }
    }

    private record Audience(ControlLog.Listener listener, Executor executor) {}

    private @Nullable Audience audience;
    private @Nullable Session current;
    private volatile @Nullable Session heard;

    public synchronized void listen(ControlLog.Listener listener, Executor executor) {
        audience = new Audience(listener, executor);
        current = null;
    }

    public synchronized void propose(byte[] record) {
        if (current == null) tell(ControlLog.Listener::following);
        // Otherwise the end of the listener's session is already on its way to it.
        else if (current.equals(heard)) current.proposer.accept(current, record);
    }

    public OptionalLong unconfirmedNanos() {
        Session session = heard;
        OptionalLong confirmed = session == null ? OptionalLong.empty() : session.confirmedNanos.apply(session.term);
        return confirmed.isEmpty() ? confirmed : OptionalLong.of(System.nanoTime() - confirmed.getAsLong());
    }

    synchronized boolean awaitsSession() {
        return audience != null && current == null;
    }

    synchronized boolean isCurrent(Session session) {
        return session.equals(current);
    }

    synchronized void begin(Session session, ControlLog.Machine copy) {
        current = session;
        tell(listener -> {
            hear(session);
            listener.leading(copy);
        });
    }

    synchronized void committed(long term, byte[] record) {
        endUnless(term);
        if (current != null) tell(listener -> listener.committed(record));
    }

    synchronized void endUnless(long term) {
        if (current != null && current.term != term) end();
    }

    synchronized void end(Session session) {
        if (isCurrent(session)) end();
    }

    synchronized void end() {
        if (current == null) return;
        current = null;
        tell(ControlLog.Listener::following);
    }

    private synchronized void hear(Session session) {
        if (isCurrent(session)) heard = session;
    }

    private void tell(Consumer<ControlLog.Listener> news) {
        Audience to = audience;
        if (to == null) return;
        try {
            to.executor().execute(() -> news.accept(to.listener()));
        } catch (RejectedExecutionException e) {
            LOG.debug("the control log's listener has stopped", e);
        }
    }
}
