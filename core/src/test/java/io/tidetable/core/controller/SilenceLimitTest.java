package io.tidetable.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SilenceLimitTest {
    private static final long MILLI = 1_000_000;
    private static final long LEAST = 1500 * MILLI;

    private final SilenceLimit limit = new SilenceLimit(LEAST);

    @Test
    void usualHeartbeatsAndTwoMembersThatPauseLeaveItAlone() {
        for (String node : List.of("a", "b", "c", "d")) limit.cameBack(node, 300 * MILLI, 0);
        for (String node : List.of("a", "b", "a", "b")) limit.cameBack(node, 5000 * MILLI, 0);
        assertThat(limit.nanos(0)).isEqualTo(LEAST);
    }

    @Test
    void itFollowsTheThirdLongestSilenceUntilThatIsOld() {
        limit.cameBack("a", 1400 * MILLI, 0);
        limit.cameBack("b", 1200 * MILLI, 0);
        limit.cameBack("c", 900 * MILLI, 0);
        limit.cameBack("c", 600 * MILLI, MILLI);
        assertThat(limit.nanos(29_000 * MILLI)).isEqualTo(2700 * MILLI);
        assertThat(limit.nanos(30_000 * MILLI)).isEqualTo(LEAST);
    }

    @Test
    void aNodesOwnSilenceCountsForItAloneAndForAtMostThreeLimits() {
        limit.cameBack("a", 900 * MILLI, 0);
        limit.cameBack("b", 60_000 * MILLI, 0);
        assertThat(limit.nanos(0)).isEqualTo(LEAST);
        assertThat(List.of(limit.own("a"), limit.own("b"), limit.own("c")))
                .containsExactly(2700 * MILLI, 3 * LEAST, 0L);
    }

    @Test
    void itIsBounded() {
        for (String node : List.of("a", "b", "c")) limit.cameBack(node, 60_000 * MILLI, 0);
        assertThat(limit.nanos(0)).isEqualTo(8 * LEAST);
    }
}
