package io.tidetable.core.spi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeadDeadlineTest {
    private final LeadDeadline deadline = new LeadDeadline();

    @Test
    void leadsThatNeverWorkGetLongerUntilOneDoes() {
        assertThat(IntStream.range(0, 6).map(_ -> secondsOfLead())).containsExactly(10, 20, 40, 80, 160, 160);
        deadline.renew(Duration.ofSeconds(4));
        assertThat(secondsOfLead()).isEqualTo(4);
        assertThat(secondsOfLead()).isEqualTo(10);
    }

    private int secondsOfLead() {
        int seconds = 1;
        while (!deadline.hasLapsedAfter(Duration.ofSeconds(1).toNanos())) seconds++;
        deadline.follow();
        deadline.follow();
        return seconds;
    }
}
