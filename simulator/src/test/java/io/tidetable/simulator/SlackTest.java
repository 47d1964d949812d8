package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** With {@code balance} off, no node is fenced early. The cluster learns from hiccups to wait, and forgets that again. */
class SlackTest extends SlackScript {
    SlackTest() {
        super(false);
    }

    @Test
    void aPauseLikeOneThatHasEndedIsWaitedOutButASilentDeathIsNot() {
        long routingVersion = state.routingVersion();
        pauseAtATick(550);
        pauseAtATick(680);
        pauseAtATick(850);
        assertThat(state.routingVersion()).isEqualTo(routingVersion);

        node.setPaused(true);
        world.timeline.runFor(1800 * MILLI);
        assertThat(state.nodes().fenced()).containsExactly(node.name);
    }

    @Test
    void patienceIsForgotten() {
        pauseAtATick(550);
        pauseAtATick(680);
        world.timeline.runFor(20 * SECOND);
        long routingVersion = state.routingVersion();
        pauseAtATick(850);
        assertThat(state.routingVersion()).isGreaterThan(routingVersion);
    }

    @Test
    void theNextControllerKeepsThePatience() {
        pauseAtATick(550);
        pauseAtATick(680);
        world.control.depose();
        world.timeline.runFor(4 * SECOND);
        long routingVersion = state.routingVersion();
        pauseAtATick(850);
        assertThat(state.routingVersion()).isEqualTo(routingVersion);
    }
}
