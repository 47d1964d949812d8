package io.tidetable.node.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FeedLagTest {
    private final FeedLag lag = new FeedLag(3, Duration.ofSeconds(1));

    @Test
    void onlyTheSendersOwnOffsetShowsThatABatchHasCommitted() {
        lag.sent(100);

        assertThat(ageAt(40)).isPositive();
        assertThat(ageAt(100)).isZero();
        assertThat(ageAt(170)).as("a rival's batch has won").isPositive();
    }

    @Test
    void aRivalsLaterBatchDoesNotPutAnAnsweredOneInDoubt() {
        lag.sent(100);
        lag.committed(100);

        assertThat(ageAt(170)).isZero();
    }

    private long ageAt(long offset) {
        return lag.now().sent().getFirst().ageNanosAt(offset);
    }
}
