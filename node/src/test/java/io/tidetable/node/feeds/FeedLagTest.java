package io.tidetable.node.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FeedLagTest {
    private final FeedLag lag = new FeedLag(3, Duration.ofSeconds(1));

    @Test
    void onlyTheSendersOwnOffsetShowsThatABatchHasCommitted() {
        lag.sent(100);
        lag.covered(System.nanoTime());

        assertThat(ageAt(40)).isPositive();
        assertThat(ageAt(100)).isZero();
        assertThat(ageAt(170)).as("a rival's batch has won").isPositive();
    }

    @Test
    void aRivalsLaterBatchDoesNotPutAnAnsweredOneInDoubt() {
        lag.sent(100);
        lag.covered(System.nanoTime());
        lag.committed(100);

        assertThat(ageAt(170)).isZero();
    }

    @Test
    void whatHasYetToBeSentCountsAtAnyOffset() {
        assertThat(lag.now().sent().getFirst().ageNanosAt(100))
                .isGreaterThanOrEqualTo(Duration.ofSeconds(2).toNanos());
    }

    /** How much older the oldest batch that may be lacking is than what has yet to be sent. */
    private long ageAt(long offset) {
        var now = lag.now();
        return now.sent().getFirst().ageNanosAt(offset) - now.unsentNanos();
    }
}
