package io.tidetable.core.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Times are in hours here, and the present is hour 1,000. */
class BatchTimesTest {
    private static final long HOUR = 3_600_000;

    private static BatchTimes of(long... hours) {
        return BatchTimes.of(LongStream.of(hours).map(hour -> hour * HOUR).toArray(), 1000 * HOUR);
    }

    private static long leap(long... hours) {
        BatchTimes times = of(hours);
        return (times.leapTo() - times.leapFrom()) / HOUR;
    }

    @Test
    void aFewEventsAtTheEndMakeALeap() {
        assertThat(leap(1, 26)).isEqualTo(25);
        assertThat(leap(1, 2, 3, 101, 100)).isEqualTo(97);
        assertThat(leap(1, 100, 2, 3, 100))
                .as("from a device that is wrong again")
                .isEqualTo(97);
    }

    @Test
    void theseMakeNone() {
        assertThat(leap(1, 25, 49, 73)).as("steps of a day").isZero();
        assertThat(leap(1, 100, 101, 102)).as("a gap that most events confirm").isZero();
        assertThat(leap(1, 2, 100, 3))
                .as("a leap that the stream comes back from")
                .isZero();
        assertThat(leap(100, 101, 1, 102)).as("the event after a straggler").isZero();
        assertThat(leap(1, 2, 5000))
                .as("a time in the future, which the clock ignores")
                .isZero();
    }

    @Test
    void theNewestTimeLeavesOutWrongDates() {
        assertThat(of(1, 2, 100, 3).newest()).isEqualTo(3 * HOUR);
        assertThat(of(100, 101, 1).newest()).isEqualTo(101 * HOUR);
        assertThat(of(1, 5000).newest()).isEqualTo(HOUR);
        assertThat(of(5000).newest() / HOUR).isEqualTo(1000);
    }
}
