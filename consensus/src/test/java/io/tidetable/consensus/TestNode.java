package io.tidetable.consensus;

import io.tidetable.consensus.net.Dialer;
import io.tidetable.core.spi.cluster.ControlLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** One process's control log, with a listener that checks its contract against the cluster's one history. */
final class TestNode implements ControlLog.Listener, AutoCloseable {
    final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    final RatisControlLog log;
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final Consumer<List<String>> history;
    private final Lines state = new Lines();
    private volatile boolean leading;
    private CompletableFuture<Void> outcome = new CompletableFuture<>();

    TestNode(
            Function<Consumer<Throwable>, ControlConfig> config,
            UnaryOperator<Dialer> network,
            Consumer<List<String>> history)
            throws IOException {
        this.history = history;
        this.log = new RatisControlLog(config.apply(fatal::complete), Lines::new, network);
        log.listen(this, executor);
    }

    boolean leads() {
        return leading;
    }

    /** Proposes the record unless it is there already. Completes with whether it was, once something has happened. */
    CompletableFuture<Boolean> offer(byte[] record) {
        return CompletableFuture.completedFuture(record).thenComposeAsync(this::proposeOnce, executor);
    }

    private CompletableFuture<Boolean> proposeOnce(byte[] record) {
        if (!leading) return CompletableFuture.completedFuture(false);
        if (state.lines().contains(Lines.line(record))) return CompletableFuture.completedFuture(true);
        outcome = new CompletableFuture<>();
        log.propose(record);
        return outcome.thenApply(done -> state.lines().contains(Lines.line(record)));
    }

    @Override
    public void leading(ControlLog.Machine copy) {
        if (leading) fatal.complete(new AssertionError("leading twice"));
        leading = true;
        log.keepLead(Duration.ofDays(1));
        state.restore(copy.snapshot());
        history.accept(state.lines());
    }

    @Override
    public void committed(byte[] record) {
        if (!leading) fatal.complete(new AssertionError("a commit while following"));
        state.apply(record);
        history.accept(state.lines());
        outcome.complete(null);
    }

    @Override
    public void following() {
        leading = false;
        outcome.complete(null);
    }

    @Override
    public void close() {
        log.close();
        executor.close();
    }
}
