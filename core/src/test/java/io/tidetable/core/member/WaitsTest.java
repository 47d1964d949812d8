package io.tidetable.core.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.message.ToController;
import io.tidetable.core.spi.cluster.Peer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WaitsTest {
    private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);

    private final Peer peer = new Peer("n1", 1, "n1");
    private final Waits waits = new Waits(Tuning.DEFAULTS, 0);

    @ParameterizedTest
    @CsvSource({"20, 0", "21, 21", "27, 27", "29, 29"})
    void anAnswerCountsInFullIfItTakesOverTwentyMilliseconds(long millis, long late) {
        for (long at = 100; at < 900; at++) waits.answered(peer, (at - millis) * MILLI, at * MILLI);

        assertThat(lateMillis(900)).isEqualTo(late);
    }

    @Test
    void aWaitIsForgottenAfterACheckPeriod() {
        waits.answered(peer, 0, 420 * MILLI);

        assertThat(lateMillis(1300)).isEqualTo(210);
        assertThat(lateMillis(1500)).isZero();
    }

    @Test
    void aSlowTrialCountsForThoseThatItHeldBack() {
        for (long at = 0; at < 500; at += 20) waits.tried(peer, at * MILLI, 20 * MILLI, (at + 1) * MILLI);
        waits.tried(peer, 500 * MILLI, 20 * MILLI, 900 * MILLI);

        assertThat(lateMillis(900)).isGreaterThan(70);
    }

    private long lateMillis(long atMillis) {
        long nanos = waits.report(0, atMillis * MILLI).late().stream()
                .mapToLong(ToController.Stall::nanos)
                .sum();
        return Math.round((double) nanos / MILLI);
    }
}
