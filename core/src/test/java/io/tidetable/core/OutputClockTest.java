package io.tidetable.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.OutputClock;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OutputClockTest {
    private static final long KEPT = 30;

    /** From 100 to 1,100, and from 1,110 to 2,110. */
    private static final List<OutputClock.Stop> STOPS =
            List.of(new OutputClock.Stop(1, 1100, 1000, KEPT), new OutputClock.Stop(1, 2110, 1000, KEPT));

    @Test
    void eachRecordIsKeptForItsTimeOutsideTheStops() {
        var clock = new OutputClock(STOPS, List.of(), 3000);
        List<Long> running = LongStream.range(50, 2200)
                .filter(t -> t <= 100 || (t > 1100 && t <= 1110) || t > 2110)
                .boxed()
                .toList();
        for (int made = 0; made + KEPT < running.size(); made++) {
            long deadline = running.get(made) + KEPT;
            assertThat(clock.millis(1, running.get(made + (int) KEPT - 1))).isLessThan(deadline);
            assertThat(clock.millis(1, running.get(made + (int) KEPT))).isGreaterThanOrEqualTo(deadline);
        }
        assertThat(clock.millis(2, 2110)).isEqualTo(2110);
    }

    @Test
    void anEpochThatMayEndAStopFreesNothingNew() {
        assertThat(new OutputClock(STOPS, List.of(), 2115).certainMillis(1, 9000))
                .isEqualTo(115);
    }

    @Test
    void stopsAreForgottenOnlyLongAfterTheyCount() {
        var next = new OutputClock.Stop(1, 9_000_000, 1000, KEPT);
        assertThat(new OutputClock(STOPS, List.of(), 3000).with(next)).hasSize(3);
        assertThat(new OutputClock(STOPS, List.of(), 8_000_000).with(next)).containsExactly(next);
    }
}
