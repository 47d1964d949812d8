package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real node must learn what the simulator tells a starved one. No task of these workers ends, so they are seen from outside. */
class CoreWaitsTest {
    private final CoreWaits waits = new CoreWaits();
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean ended;

    @BeforeEach
    void onlyOnLinux() {
        assumeTrue(Scheduler.IS_LINUX);
    }

    @AfterEach
    void end() throws InterruptedException {
        ended = true;
        for (Thread thread : threads) {
            LockSupport.unpark(thread);
            thread.join();
        }
    }

    @Test
    void aWorkerThatSharesItsCoreWithBusyThreadsWaitsForMostOfTheTime() throws InterruptedException {
        List<Integer> core = Scheduler.allowedCores().subList(0, 1);
        for (int i = 0; i < 3; i++) start(() -> spinOn(core));
        start(() -> {
            try (var _ = waits.new Meter(() -> true)) {
                spinOn(core);
            }
        });

        assertThat(shareOfTwoSeconds()).isGreaterThan(0.5);
    }

    @Test
    void aWorkerThatSleepsInItsTaskDoesNot() throws InterruptedException {
        start(() -> {
            try (var _ = waits.new Meter(() -> true)) {
                while (!ended) LockSupport.park();
            }
        });

        assertThat(shareOfTwoSeconds()).isLessThan(0.25);
    }

    private double shareOfTwoSeconds() throws InterruptedException {
        long began = System.nanoTime();
        long before = waits.sumNanos();
        while (System.nanoTime() - began < TimeUnit.SECONDS.toNanos(2)) {
            Thread.sleep(Duration.ofMillis(100));
            var _ = waits.sumNanos();
        }
        return (double) (waits.sumNanos() - before) / (System.nanoTime() - began);
    }

    private void spinOn(List<Integer> core) {
        Scheduler.confine(Scheduler.THIS_THREAD, core);
        while (!ended) Thread.onSpinWait();
    }

    private void start(Runnable life) {
        threads.add(Thread.ofPlatform().daemon().start(life));
    }
}
