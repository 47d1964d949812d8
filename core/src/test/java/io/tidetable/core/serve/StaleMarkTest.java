package io.tidetable.core.serve;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaleMarkTest {
    private static final long INTERVAL = 500;

    private final StaleMark mark = new StaleMark(0);
    private long tick;

    @Test
    void epochsThatAreJustInTimeCostNothing() {
        for (int i = 0; i < 30; i++) assertThat(lifeOfEpochThatTakes(475)).isEqualTo(975);
    }

    @Test
    void latenessBringsTheMarkForwardForTenIntervalsAndDoesNotFeedItself() {
        assertThat(lifeOfEpochThatTakes(535)).isEqualTo(915);
        for (int i = 0; i < 10; i++) assertThat(lifeOfEpochThatTakes(450)).isEqualTo(915);
        assertThat(lifeOfEpochThatTakes(450)).isEqualTo(975);
    }

    @Test
    void anOutageCostsAtMostAQuarterOfAnInterval() {
        tick += 60_000;
        assertThat(lifeOfEpochThatTakes(100)).isEqualTo(850);
    }

    private long lifeOfEpochThatTakes(long time) {
        tick += INTERVAL;
        return mark.freshUntilNanos(tick, INTERVAL, tick + time) - tick;
    }
}
