package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StarvationTest {
    private static final long MILLI = 1_000_000;

    private final AtomicLong now = new AtomicLong();
    private double headroom = 1;
    private final Starvation starvation = new Starvation(now::get, WorkerPriority.IDLE, () -> headroom);

    @Test
    void workersThatShareTheirCoresGoOnYielding() {
        for (int i = 0; i < 1000; i++) starvation.record(5 * MILLI, MILLI);
        starvation.record(20 * MILLI, 0);
        assertThat(starvation.needsRelief()).isFalse();
    }

    @Test
    void workersStopYieldingOnCrowdedCoresBeforeTheyStarve() {
        headroom = 0.05;
        now.addAndGet(1000 * MILLI);
        assertThat(starvation.needsRelief()).isTrue();
        headroom = 0.5;
        now.addAndGet(1000 * MILLI);
        assertThat(starvation.needsRelief()).isFalse();
    }

    @Test
    void niceWorkersAreRelievedOnlyIfItIsNotOtherWorkersThatHaveTheCores() {
        var nice = new Starvation(now::get, WorkerPriority.LOW, () -> headroom);
        nice.record(400 * MILLI, MILLI);
        assertThat(nice.needsRelief()).isFalse();

        headroom = 0.05;
        now.addAndGet(1000 * MILLI);
        assertThat(nice.needsRelief()).isFalse();
        nice.record(400 * MILLI, MILLI);
        assertThat(nice.needsRelief()).isTrue();
    }

    @Test
    void nodesThatStarveOneAnotherReturnTogetherAndCallNoSpares() {
        var neighbour = new Starvation(now::get, WorkerPriority.IDLE, () -> headroom);
        starvation.record(1200 * MILLI, MILLI);
        now.addAndGet(4000 * MILLI);
        neighbour.record(1200 * MILLI, MILLI);
        assertThat(neighbour.needsRelief()).isTrue();
        assertThat(neighbour.needsAllWorkers()).isFalse();

        now.addAndGet(1000 * MILLI);
        assertThat(starvation.needsRelief()).isFalse();
        assertThat(neighbour.needsRelief()).isFalse();
    }

    @Test
    void aWorkerThatLosesItsCoreNowAndThenIsNotRelieved() {
        for (int i = 0; i < 10; i++) {
            starvation.record(400 * MILLI, MILLI);
            starvation.record(400 * MILLI, 200 * MILLI);
        }
        assertThat(starvation.needsRelief()).isFalse();
    }

    @Test
    void starvedWorkersAreRelievedForAWhile() {
        for (int i = 0; i < 32; i++) starvation.record(40 * MILLI, MILLI);
        assertThat(starvation.needsRelief()).isTrue();
        now.addAndGet(TimeUnit.MINUTES.toNanos(1));
        assertThat(starvation.needsRelief()).isFalse();
    }
}
