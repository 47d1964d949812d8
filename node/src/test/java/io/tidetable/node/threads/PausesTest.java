package io.tidetable.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PausesTest {
    private static final long MILLI = 1_000_000;

    @Test
    void aLateTimerCountsOnlyAsFarAsTheThreadNeitherRanNorWaitedForACore() {
        AtomicLong runnable = new AtomicLong();
        Pauses pauses = new Pauses(runnable::get);

        runnable.addAndGet(75 * MILLI);
        pauses.timerRan(80 * MILLI);
        assertThat(pauses.sumNanos()).isZero();

        runnable.addAndGet(5 * MILLI);
        pauses.timerRan(100 * MILLI);
        assertThat(pauses.sumNanos()).isEqualTo(95 * MILLI);
    }
}
