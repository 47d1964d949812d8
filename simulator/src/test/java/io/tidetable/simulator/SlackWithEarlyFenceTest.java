package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The pauses of {@link SlackTest} under the default settings, where a long silence is no longer waited out. */
class SlackWithEarlyFenceTest extends SlackScript {
    SlackWithEarlyFenceTest() {
        super(true);
    }

    @Test
    void aLongPauseCostsAFenceButNoReadIsStaleAndTheNodeGetsItsPlacesBack() {
        long owned = owned(node);
        long routingVersion = state.routingVersion();
        assertThat(pauseAtATick(550)).isZero();
        assertThat(pauseAtATick(680)).isZero();
        assertThat(state.routingVersion()).isEqualTo(routingVersion);

        for (int millis : new int[] {850, 480}) assertFencedAndBack(millis, owned);

        node.setPaused(true);
        world.timeline.runFor(1800 * MILLI);
        assertThat(state.nodes().fenced()).containsExactly(node.name);
    }

    @Test
    void soItDoesUnderTheNextController() {
        long owned = owned(node);
        pauseAtATick(550);
        pauseAtATick(680);
        world.control.depose();
        world.timeline.runFor(4 * SECOND);

        assertFencedAndBack(850, owned);
    }

    private void assertFencedAndBack(int pauseMillis, long owned) {
        long routingVersion = state.routingVersion();
        assertThat(pauseAtATick(pauseMillis)).as("stale reads").isZero();
        assertThat(state.routingVersion()).isEqualTo(routingVersion + 2);
        assertThat(state.nodes().fenced()).isEmpty();
        assertThat(owned(node)).isEqualTo(owned);
    }
}
