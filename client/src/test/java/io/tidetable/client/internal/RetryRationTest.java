package io.tidetable.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryRationTest {
    private static final int CALLS = 1000;

    private final RetryRation ration = new RetryRation();

    @Test
    void eachNodeThatServesNothingGetsAFewRetriesASweep() {
        assertThat(admitted("a")).isEqualTo(RetryRation.PER_SWEEP);
        assertThat(admitted("b")).isEqualTo(RetryRation.PER_SWEEP);
        assertThat(admitted("a")).isZero();

        ration.sweepEnded();
        assertThat(admitted("a")).isEqualTo(RetryRation.PER_SWEEP);
    }

    @Test
    void oneSuccessLetsAllOfThatNodesRetriesFollowInTheNextSweep() {
        ration.served("a");
        assertThat(admitted("a")).isEqualTo(CALLS);
        assertThat(admitted("b")).isEqualTo(RetryRation.PER_SWEEP);

        ration.sweepEnded();
        assertThat(admitted("a")).isEqualTo(RetryRation.PER_SWEEP);
    }

    private long admitted(String node) {
        return IntStream.range(0, CALLS).filter(call -> ration.admits(node)).count();
    }
}
