package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StarvationTest {
    private static final long MILLI = 1_000_000;

    private final AtomicLong now = new AtomicLong();
    private boolean crowded = true;
    private final Starvation starvation = new Starvation(now::get, () -> crowded);

    @Test
    void workersThatShareTheirCoresGoOnYielding() {
        for (int i = 0; i < 1000; i++) starvation.record(5 * MILLI, MILLI);
        starvation.record(20 * MILLI, 0);
        assertThat(starvation.needsRelief()).isFalse();
    }

    @Test
    void workersAreRelievedOnlyIfItIsNotOtherWorkersThatHaveTheCores() {
        crowded = false;
        starvation.record(400 * MILLI, MILLI);
        assertThat(starvation.needsRelief()).isFalse();

        crowded = true;
        assertThat(starvation.needsRelief()).isFalse();
        starvation.record(400 * MILLI, MILLI);
        assertThat(starvation.needsRelief()).isTrue();
    }

    @Test
    void starvedWorkersAreRelievedForAWhile() {
        for (int i = 0; i < 32; i++) starvation.record(40 * MILLI, MILLI);
        assertThat(starvation.needsRelief()).isTrue();
        now.addAndGet(TimeUnit.MINUTES.toNanos(1));
        assertThat(starvation.needsRelief()).isFalse();
    }
}
