package io.tidetable.gateway.serve;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacingTest {
    private static final long SECOND = 1_000_000_000;

    private final Pacing pacing = new Pacing(0);
    private long now;

    @Test
    void aSteadyStreamIsTakenInRoundsOnlyWhileItIsBusy() {
        assertThat(shareInRounds(1000, 1000)).isZero();
        assertThat(shareInRounds(20_000, 20_000)).isGreaterThan(0.9);
        assertThat(shareInRounds(1000, 1000)).isZero();
    }

    @Test
    void callersThatWaitForEachAnswerAreNotSlowedDownForLong() {
        assertThat(shareInRounds(20_000, 20_000)).isGreaterThan(0.9);
        assertThat(shareInRounds(26_000, 5000)).isLessThan(0.05);
        assertThat(shareInRounds(20_000, 20_000)).isGreaterThan(0.9);
    }

    /** Runs callers with those two rates for ten seconds, and gives the share of the next ten that is spent in rounds. */
    private double shareInRounds(int rateAtOnce, int rateInRounds) {
        long from = now + 10 * SECOND;
        long inRounds = 0;
        while (now < from + 10 * SECOND) {
            boolean held = pacing.onRequest(now);
            long gap = SECOND / (held ? rateInRounds : rateAtOnce);
            if (held && now >= from) inRounds += gap;
            now += gap;
        }
        return inRounds / (10.0 * SECOND);
    }
}
