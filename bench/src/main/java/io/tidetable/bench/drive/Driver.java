package io.tidetable.bench.drive;

import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.check.Findings;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.measure.Freshness;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Credentials;
import io.tidetable.client.Tidetable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** One share's clients: connected beforehand, and then driven through a run. */
public final class Driver implements AutoCloseable {
    private final Tidetable client;
    private final Callers callers;

    /** @param client carries the events, on a thread that no timed request shares */
    public Driver(Tidetable client, ClientOptions options, Credentials portReaders, Plan plan, int share) {
        this.client = client;
        this.callers = new Callers(client, options, portReaders, plan.clients(), share);
    }

    /**
     * Sends everything, and waits until each outcome is known.
     *
     * @param token a session that has seen all rows loaded
     * @param beside other work for the length of the run
     */
    public ShareRecord drive(Run run, String token, List<Callable<Object>> beside) throws InterruptedException {
        Plan plan = run.plan();
        Collection<Evidence.StreamLog> logs = new ConcurrentLinkedQueue<>();
        AtomicReference<Double> busy = new AtomicReference<>(0.0);
        List<Callable<Object>> tasks = new ArrayList<>(beside);
        plan.clients()
                .ofShare(plan.clients().streams(), run.share)
                .forEach(stream -> tasks.add(() -> logs.add(new EventSender(run, client, stream).call())));
        tasks.add(() -> callers.start(run, token).get());
        tasks.add(() -> busy.getAndSet(measureBusy(run)));
        Threads.all(tasks);

        List<Evidence.StreamLog> streams = List.copyOf(logs);
        Freshness.measure(plan, run.intervalMillis, streams, run.watch, run.meter);
        Findings oldReads = new Findings();
        run.watch.findReadsOlderThanEvents(run.intervalMillis, plan.warmupSeconds() * 1000L, oldReads);
        run.watch.findReadsOlderThanUpdates(run.intervalMillis, run.brokenPromises);
        Evidence evidence = new Evidence(
                run.share, streams, run.stamps, run.positions, List.copyOf(run.samples), run.brokenPromises.summary());
        return new ShareRecord(evidence, run.meter.readings(), oldReads.summary(), Objects.requireNonNull(busy.get()));
    }

    private static double measureBusy(Run run) throws InterruptedException {
        run.clock.sleepUntil(TimeUnit.SECONDS.toNanos(run.plan().warmupSeconds()));
        Duration before = processorTime();
        run.clock.sleepUntil(run.endNanos());
        long available = 1000L * run.plan().seconds() * Runtime.getRuntime().availableProcessors();
        return Math.round(1000.0 * (double) processorTime().minus(before).toMillis() / (double) available) / 1000.0;
    }

    private static Duration processorTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    @Override
    public void close() {
        callers.close();
    }
}
