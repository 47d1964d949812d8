package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.Workers.Urgency;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.ThreadBuffers;
import io.tidetable.net.transport.Gathering;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(30)
class WorkerPoolTest {
    private static final int NICENESS = 16;

    private final ProtocolThread host = new ProtocolThread(_ -> {}, _ -> 0, new Gathering(Duration.ZERO));
    private final AtomicBoolean crowded = new AtomicBoolean();
    private final WorkerPool pool = new WorkerPool(host, 1, WorkerPriority.LOW, yieldingIf(() -> !crowded.get()));
    private final CompletableFuture<Void> release = new CompletableFuture<>();

    @AfterEach
    void stop() {
        release.complete(null);
        pool.stop().join();
        host.close();
    }

    @Test
    void theMostUrgentWorkRunsFirstAndItsResultReachesTheProtocolThread() throws InterruptedException {
        BlockingQueue<Urgency> done = new LinkedBlockingQueue<>();
        WorkerPool oneThread = new WorkerPool(host, 1, WorkerPriority.NORMAL, yieldingIf(() -> false));
        occupy(oneThread);
        var urgencies = List.of(Urgency.RECOVERY, Urgency.BARRIER, Urgency.INPUT, Urgency.STANDBY);
        for (Urgency urgency : urgencies.reversed())
            oneThread.run(urgency, () -> urgency, result -> {
                if (host.loop().inEventLoop()) done.add(result);
            });
        release.complete(null);
        for (Urgency urgency : urgencies) assertThat(done.take()).isEqualTo(urgency);
        oneThread.stop().join();
    }

    @Test
    void idleThreadsKeepNoBuffersOnceThoseAreDropped() throws InterruptedException {
        Supplier<WeakReference<Buffer>> grow = () -> {
            Buffer buffer = ThreadBuffers.ofThisThread(Buffer.class, Buffer::new);
            buffer.reserve(16 << 20);
            return new WeakReference<>(buffer);
        };
        BlockingQueue<WeakReference<Buffer>> grown = new LinkedBlockingQueue<>();
        for (Runnable submit : List.<Runnable>of(
                () -> pool.run(Urgency.INPUT, grow, grown::add), () -> pool.runOnDisk(() -> grown.add(grow.get())))) {
            submit.run();
            for (WeakReference<Buffer> buffer = grown.take(); !buffer.refersTo(null); Thread.sleep(1)) {
                pool.buffers().shrink();
                System.gc();
            }
        }
    }

    @Test
    void backgroundWorkGetsATurnHoweverMuchWaitsForTheStandbys() throws InterruptedException {
        BlockingQueue<Urgency> done = new LinkedBlockingQueue<>();
        WorkerPool oneThread = new WorkerPool(host, 1, WorkerPriority.NORMAL, yieldingIf(() -> false));
        occupy(oneThread);
        for (int fold = 0; fold < 100; fold++) oneThread.run(Urgency.STANDBY, () -> Urgency.STANDBY, done::add);
        oneThread.run(Urgency.BACKGROUND, () -> Urgency.BACKGROUND, done::add);
        host.execute(() -> release.complete(null));

        assertThat(done.take()).isEqualTo(Urgency.BACKGROUND);
        oneThread.stop().join();
    }

    @Test
    void anErrorOnAWorkerEndsTheIncarnationAndNothingRunsAfterIt() {
        Error error = new OutOfMemoryError("off-heap");
        pool.run(
                Urgency.BARRIER,
                () -> {
                    throw error;
                },
                _ -> {});
        assertThat(host.ending().join().cause()).contains(error);

        AtomicBoolean ran = new AtomicBoolean();
        host.execute(() -> ran.set(true));
        host.loop().submit(() -> {}).syncUninterruptibly();
        assertThat(ran).isFalse();
    }

    @Test
    void workApartRunsWhileEveryWorkerHangs() {
        occupy(pool);
        var onProtocolThread = new CompletableFuture<Boolean>();
        pool.runApart(() -> 1, _ -> onProtocolThread.complete(host.loop().inEventLoop()));
        assertThat(onProtocolThread.join()).isTrue();
    }

    @Test
    void stoppingDoesNotWaitForAHungWorker() {
        occupy(pool);
        CompletableFuture<Void> idle = pool.stop();
        assertThat(idle).isNotDone();
        release.complete(null);
        idle.join();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyTheWorkerLosesPriority() {
        String before = niceness();
        CompletableFuture<String> worker = new CompletableFuture<>();
        pool.run(Urgency.INPUT, WorkerPoolTest::niceness, worker::complete);
        assertThat(Integer.parseInt(worker.join())).isGreaterThanOrEqualTo(10);
        assertThat(niceness()).isEqualTo(before);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aRecoveryYieldsToNothing() {
        CompletableFuture<String> worker = new CompletableFuture<>();
        pool.run(Urgency.RECOVERY, WorkerPoolTest::niceness, worker::complete);
        assertThat(worker.join()).isEqualTo(nicenessOfRelief());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void workersThatMayNotYieldKeepTheirPriorityUntilTheyMay() throws InterruptedException {
        BlockingQueue<String> workers = new LinkedBlockingQueue<>();
        pool.mayYield(false);
        pool.run(Urgency.BARRIER, WorkerPoolTest::niceness, workers::add);
        assertThat(workers.take()).isEqualTo(nicenessOfRelief());

        pool.mayYield(true);
        pool.run(Urgency.BARRIER, WorkerPoolTest::niceness, workers::add);
        assertThat(Integer.parseInt(workers.take())).isGreaterThanOrEqualTo(10);
    }

    @Test
    void workGoesToTheReliefCrewOnCrowdedCores() {
        CompletableFuture<String> next = new CompletableFuture<>();
        crowded.set(true);
        pool.run(Urgency.BARRIER, () -> Thread.currentThread().getName(), next::complete);
        assertThat(next.join()).startsWith("relief");
    }

    @Test
    void aSecondWorkerTakesWhatWaitsBehindAHungOne() {
        WorkerPool ofTwo = new WorkerPool(host, 2, WorkerPriority.LOW, yieldingIf(() -> true));
        CompletableFuture<Boolean> next = new CompletableFuture<>();
        ofTwo.run(Urgency.BARRIER, release::join, _ -> {});
        ofTwo.run(Urgency.BACKGROUND, release::isDone, next::complete);
        assertThat(next.join()).isFalse();
        release.complete(null);
        ofTwo.stop().join();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theLongestTaskYieldsToNothing() {
        CompletableFuture<String> worker = new CompletableFuture<>();
        pool.runLongest(WorkerPoolTest::niceness, worker::complete);
        assertThat(worker.join()).isEqualTo(nicenessOfRelief());
    }

    /** Linux counts a thread's time by its niceness, and not by its class. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void anIdleWorkerIsNiceTooSoThatItDoesNotCountAsACrowd() {
        WorkerPool idle = new WorkerPool(host, 1, WorkerPriority.IDLE, yieldingIf(() -> true));
        CompletableFuture<String> worker = new CompletableFuture<>();
        idle.run(Urgency.INPUT, WorkerPoolTest::niceness, worker::complete);
        assertThat(Integer.parseInt(worker.join())).isEqualTo(Math.min(19, Integer.parseInt(niceness()) + 10));
        idle.stop().join();
    }

    private void occupy(WorkerPool pool) {
        CompletableFuture<Void> running = new CompletableFuture<>();
        pool.run(Urgency.STANDBY, () -> running.complete(null) && release.join() == null, _ -> {});
        running.join();
    }

    /** One step below this thread's, or the relief crew would crowd the cores itself, and stay on duty for good. */
    private static String nicenessOfRelief() {
        return Integer.toString(Math.min(19, Integer.parseInt(niceness()) + 1));
    }

    private static String niceness() {
        return statField(NICENESS);
    }

    private static String statField(int afterName) {
        try {
            String stat = Files.readString(Path.of("/proc/thread-self/stat"));
            return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[afterName];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static CoreSharing yieldingIf(BooleanSupplier pays) {
        return new CoreSharing() {
            @Override
            public boolean yieldingPays() {
                return pays.getAsBoolean();
            }

            @Override
            public boolean onRequestCore() {
                return true;
            }
        };
    }
}
