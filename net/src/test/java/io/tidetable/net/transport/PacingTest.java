package io.tidetable.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingTest {
    private static final long SECOND = 1_000_000_000;

    private final Pacing pacing = new Pacing(0);
    private long now;

    @Test
    void aSteadyStreamIsTakenInPollCyclesOnlyWhileItIsBusy() {
        assertThat(shareInPollCycles(1000, 1000)).isZero();
        assertThat(shareInPollCycles(20_000, 20_000)).isGreaterThan(0.9);
        assertThat(shareInPollCycles(1000, 1000)).isZero();
    }

    @Test
    void callersThatWaitForEachAnswerAreNotSlowedDownForLong() {
        assertThat(shareInPollCycles(20_000, 20_000)).isGreaterThan(0.9);
        assertThat(shareInPollCycles(26_000, 5000)).isLessThan(0.05);
        assertThat(shareInPollCycles(20_000, 20_000)).isGreaterThan(0.9);
    }

    /** Runs callers with those two rates for ten seconds, and gives the share of the next ten that is spent in poll cycles. */
    private double shareInPollCycles(int rateAtOnce, int rateInPollCycles) {
        long from = now + 10 * SECOND;
        long inPollCycles = 0;
        while (now < from + 10 * SECOND) {
            boolean held = pacing.onRequest(now);
            long gap = SECOND / (held ? rateInPollCycles : rateAtOnce);
            if (held && now >= from) inPollCycles += gap;
            now += gap;
        }
        return inPollCycles / (10.0 * SECOND);
    }
}
