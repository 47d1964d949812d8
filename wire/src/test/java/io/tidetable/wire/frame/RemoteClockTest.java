package io.tidetable.wire.frame;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RemoteClockTest {
    private static final long MILLI = 1_000_000;
    private final RemoteClock clock = new RemoteClock();

    @Test
    void aReadingThatWasHeldUpIsDatedByAnEarlierQuickOne() {
        clock.heard(7000 * MILLI, MILLI);
        clock.heard(7500 * MILLI, 800 * MILLI);

        assertThat(clock.localAt(7500 * MILLI)).isBetween(500 * MILLI, 502 * MILLI);
    }

    @Test
    void itIsNeverAheadOfAClockThatRunsALittleSlow() {
        for (long now = 0; now < 1_000_000 * MILLI; now += 500 * MILLI) {
            long remote = now - now / 2000;
            clock.heard(remote - (now == 0 ? 0 : 20 * MILLI), now);
            assertThat(clock.remoteAt(now)).isLessThanOrEqualTo(remote);
        }
    }
}
