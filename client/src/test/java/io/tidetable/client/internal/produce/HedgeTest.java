package io.tidetable.client.internal.produce;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A batch is sent at time 0, and the interval is 500. The producer looks every 50. */
class HedgeTest {

    private long now;

    @Test
    void aNodeThatEpochsPassByIsLeftAfterThreeIntervals() {
        assertThat(hedgedAt(time -> (time + 400) / 500)).isEqualTo(1500);
    }

    @Test
    void theAnswerToALongEpochGetsTimeToArrive() {
        assertThat(hedgedAt(time -> time / 2000)).isEqualTo(2200);
    }

    @Test
    void afterAnOutageTheFirstSlowCommitTakesBackMostOfThePatience() {
        var hedge = new Hedge(() -> 500, () -> now / 500, time -> {});
        for (; now < 100_000; now += 50) hedge.due(now, now);
        assertThat(hedge.patienceNanos()).isEqualTo(48_000);

        hedge.onCommitted(1200);
        assertThat(hedge.patienceNanos()).isEqualTo(3000);
    }

    private long hedgedAt(LongUnaryOperator epochAt) {
        var hedge = new Hedge(() -> 500, () -> epochAt.applyAsLong(now), time -> {});
        while (now < 10_000 && !hedge.due(now, now)) now += 50;
        return now;
    }
}
