package io.tidetable.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tidetable.core.replica.Replicas;
import io.tidetable.engine.time.TimerCounts;
import io.tidetable.node.process.Ballast;
import io.tidetable.node.threads.ProtocolThread;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one incarnation after another, until the node must stop. */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long MAX_PAUSE_MILLIS = 3_000;
    /** An incarnation that lives this long shows that the trouble has passed. */
    private static final long SETTLED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Incarnation.Surroundings around;
    private final Acceptor acceptor;
    private final CompletableFuture<Void> stopped;
    private final Counter restarts;
    private final Timer longTasks;
    private volatile Optional<Incarnation> current = Optional.empty();

    /** @param stopped completes when the node is to stop, with the cause if it cannot go on */
    Supervisor(
            Incarnation.Surroundings around, Acceptor acceptor, CompletableFuture<Void> stopped, MeterRegistry meters) {
        this.around = around;
        this.acceptor = acceptor;
        this.stopped = stopped;
        restarts = Counter.builder("tidetable.node.restarts")
                .description("Incarnations of this process that have ended")
                .register(meters);
        longTasks = Timer.builder("tidetable.node.protocol.stall")
                .description("Tasks that held the protocol thread for over a millisecond")
                .register(meters);
        Gauge.builder(
                        "tidetable.node.connections",
                        () -> current.map(Incarnation::connections).orElse(0))
                .description("Open connections on the client port")
                .register(meters);
        FunctionCounter.builder("tidetable.node.timers.fired", this, self -> self.timers(TimerCounts::fired))
                .description("Timers that have fired in this node's partitions")
                .register(meters);
        Gauge.builder("tidetable.node.timers.overdue.seconds", () -> timers(TimerCounts::overdueMillis) / 1000)
                .description(
                        "For how long the oldest timer or record that the last epoch left to the next had been due")
                .register(meters);
        standbyGauge(meters, "ready", Replicas.StandbyCount::ready);
        standbyGauge(meters, "unbuilt", Replicas.StandbyCount::unbuilt);
        var _ = stopped.whenComplete(
                (_, _) -> current.ifPresent(running -> running.host().restart("stopping")));
    }

    private double timers(ToDoubleFunction<TimerCounts> figure) {
        return current.map(running -> figure.applyAsDouble(running.timers())).orElse(0.0);
    }

    private void standbyGauge(MeterRegistry meters, String state, ToIntFunction<Replicas.StandbyCount> part) {
        Gauge.builder(
                        "tidetable.node.standbys",
                        () -> part.applyAsInt(current.map(Incarnation::standbys).orElse(Replicas.StandbyCount.NONE)))
                .description("Partitions that this node is to keep in memory for other owners")
                .tag("state", state)
                .register(meters);
    }

    Optional<Incarnation> current() {
        return current;
    }

    /** @throws IOException if the folder cannot be opened at first; later failures of the disk are waited out */
    @SuppressWarnings("try") // the ballast only needs to be open
    void run() throws IOException {
        try (Ballast ballast = around.config().folder().ballast().start()) {
            runIncarnations();
        }
    }

    private void runIncarnations() throws IOException {
        long pauseMillis = 0;
        for (boolean first = true; !stopped.isDone(); first = false) {
            long startNanos = System.nanoTime();
            try (Incarnation incarnation = Incarnation.start(around, longTasks)) {
                first = false;
                live(incarnation);
            } catch (IOException e) {
                if (first) throw e;
                LOG.error("cannot use the data folder: {}", e.toString());
            }
            if (stopped.isDone()) return;
            restarts.increment();
            // The cluster has no controller while the control log's leader has no incarnation.
            around.controlLog().resign();
            if (System.nanoTime() - startNanos > SETTLED_NANOS) pauseMillis = 0;
            stopped.exceptionally(_ -> null)
                    .completeOnTimeout(null, pauseMillis, TimeUnit.MILLISECONDS)
                    .join();
            pauseMillis = Math.clamp(2 * pauseMillis, FIRST_PAUSE_MILLIS, MAX_PAUSE_MILLIS);
        }
    }

    private void live(Incarnation incarnation) {
        current = Optional.of(incarnation);
        acceptor.leadTo(current.map(Incarnation::rooms));
        if (stopped.isDone()) incarnation.host().restart("stopping");
        ProtocolThread.Ending ending = incarnation.host().ending().join();
        acceptor.leadTo(Optional.empty());
        current = Optional.empty();
        if (ending.forGood()) stopped.completeExceptionally(new IllegalStateException(ending.reason()));
        else if (!stopped.isDone())
            LOG.warn("restarting: {}", ending.reason(), ending.cause().orElse(null));
    }
}
