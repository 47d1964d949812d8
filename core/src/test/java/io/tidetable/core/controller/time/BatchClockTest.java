package io.tidetable.core.controller.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.catalog.Outputs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchClockTest {
    private static final long START = 1_800_000_000_000L;
    private static final long DAY = Duration.ofDays(1).toMillis();

    private final BatchClock clock = new BatchClock(START, 0);
    private long passedMillis;

    @Test
    void aStopIsSkippedAtOnceOnlyIfThatCostsNoRowAHundredthOfItsLife() {
        run(1, DAY / 100, DAY);
        assertThat(offsetMillis()).isEqualTo(DAY / 100);

        var afterLongerStop = new BatchClock(START, 0);
        afterLongerStop.follow(START + DAY / 99, 0, catalog(DAY));
        assertThat(afterLongerStop.millis()).isEqualTo(START);
    }

    @Test
    void aRestoreGoesOnFromWhereTheBackedUpClusterWouldBe() {
        var hourBehind = new Restoring("id", START - DAY / 24, START);
        clock.goOnFrom(hourBehind, START + 20_000);
        assertThat(clock.millis()).isEqualTo(START - DAY / 24 + 21_000);
        assertThat(clock.problem()).isPresent();
        clock.goOnFrom(hourBehind, START + DAY);
        assertThat(clock.millis()).isEqualTo(START + DAY);
        clock.goOnFrom(new Restoring("id", START + DAY, START), START);
        assertThat(clock.millis()).isEqualTo(START + DAY);
    }

    @Test
    void whereNothingExpiresAStepIsFollowedAfterTenMinutes() {
        run(1, 0, 0);
        run(599, 2 * DAY, 0);
        assertThat(offsetMillis()).isLessThanOrEqualTo(30_000);
        assertThat(clock.problem()).isPresent();
        run(1, 2 * DAY, 0);
        assertThat(offsetMillis()).isEqualTo(2 * DAY);
        assertThat(clock.problem()).isEmpty();
    }

    @Test
    void whereRowsExpireALongJumpWaitsForAnOperatorWhoseWordCountsOnce() {
        run(3600, 2 * DAY, DAY);
        assertThat(offsetMillis()).isEqualTo(180_000);
        clock.accept();
        run(1, 2 * DAY, DAY);
        run(1, 4 * DAY, DAY);
        assertThat(offsetMillis()).isEqualTo(2 * DAY + 50);
    }

    @Test
    void itGoesOnWhileTheClocksAreBehindAndCatchesUpWithoutAJump() {
        run(10, -DAY, 1000);
        assertThat(offsetMillis()).isEqualTo(-5000);
        run(50, 0, 1000);
        assertThat(offsetMillis()).isEqualTo(-2500);
        run(51, 0, 1000);
        assertThat(offsetMillis()).isZero();
    }

    /** After a restart of all machines, clocks that are ahead look the same as a stop of that length. */
    @Test
    void expectedToFailAStartWithWrongClocksLeavesNoTrace() {
        run(1, 30 * DAY, 0);
        run(10, 0, 0);
        assertThatThrownBy(() -> assertThat(offsetMillis()).isLessThan(1000)).isInstanceOf(AssertionError.class);
    }

    @Test
    void aStopOfMinutesLeavesNoLagThoughRowsHaveShortLives() {
        run(1, 30_000, Duration.ofMinutes(30).toMillis());
        assertThat(offsetMillis()).isEqualTo(30_000);
        assertThat(clock.isInDoubt()).isFalse();
    }

    @Test
    void aLongerStopLeavesItInDoubtUntilAnOperatorsWord() {
        run(5, DAY, DAY);
        assertThat(clock.isInDoubt()).isTrue();
        clock.accept();
        run(1, DAY, DAY);
        assertThat(clock.isInDoubt()).isFalse();
    }

    @Test
    void aMeasuredStopLeavesNoLagThoughTheJobHasAnOutput() {
        assertThat(afterMeasuredStopOfADay("t")).isEqualTo(DAY);
        assertThat(afterMeasuredStopOfADay(Outputs.PREFIX + "bans")).isEqualTo(DAY);
    }

    @Test
    void aStopDuringPiecesDoesNotUseUpTheLifeOfWhatTheyWrote() {
        clock.standStill();
        clock.measured(START + DAY, true);
        clock.follow(START + DAY, 0, catalog(DAY));
        assertThat(offsetMillis()).isZero();
    }

    private static long afterMeasuredStopOfADay(String table) {
        var started = new BatchClock(START, 0);
        started.measured(START + DAY, true);
        started.follow(START + DAY, 0, new Catalog(1, List.of(new Catalog.Table(table, List.of(), DAY)), List.of()));
        return started.millis() - START;
    }

    private void run(int seconds, long clocksAheadMillis, long expiryMillis) {
        for (int i = 0; i < seconds; i++) {
            passedMillis += 1000;
            clock.follow(START + passedMillis + clocksAheadMillis, passedMillis * 1_000_000, catalog(expiryMillis));
        }
    }

    private long offsetMillis() {
        return clock.millis() - START - passedMillis;
    }

    private static Catalog catalog(long expiryMillis) {
        return new Catalog(1, List.of(new Catalog.Table("t", List.of(), expiryMillis)), List.of());
    }
}
