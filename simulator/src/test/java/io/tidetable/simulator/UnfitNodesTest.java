package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Status;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes that are slow, full or retired, under load. Every script must settle and keep every promise. */
class UnfitNodesTest extends SettlingScript {
    private Server node;

    UnfitNodesTest() {
        super(Mode.FAULTS, setup(5, 10, 2, true));
    }

    @BeforeEach
    void begin() {
        work();
        world.timeline.runFor(2 * SECOND);
        node = follower();
    }

    @Test
    void aNewcomerThatIsSlowToStartIsNotRemoved() {
        node.kill();
        within(10, () -> state.member(node.name) == null);
        node.start();
        within(10, () -> state.member(node.name) != null);
        Peer newcomer = state.member(node.name).peer();
        node.setPaused(true);
        world.timeline.runFor(1800 * MILLI); // over the limit of silence, and under that of a stalled link
        node.setPaused(false);
        world.timeline.runFor(5 * SECOND);
        assertThat(state.isMember(newcomer)).isTrue();
    }

    @Test
    void aCrawlingDiskCostsOneOutageAndReturnsOnceMended() {
        node.handicaps.diskSlowdown = 4000;
        assertStaysOut(20);
        node.handicaps.diskSlowdown = 1;
        within(20, () -> places() > 0);
    }

    @Test
    void aDiskThatKeepsUpWithEpochsButHoldsUpdatesLosesItsPlacesWithoutARemoval() {
        Peer incarnation = state.member(node.name).peer();
        node.handicaps.diskDelayNanos = 200 * MILLI;
        assertStaysOut(10);
        // Just under the limit for going is not enough for returning.
        node.handicaps.diskDelayNanos = 80 * MILLI;
        assertStaysOut(1);
        assertThat(status().problems()).containsExactly(node.name + ": its disk is slow");
        assertThat(state.isMember(incarnation)).isTrue();
        node.handicaps.diskDelayNanos = 0;
    }

    @Test
    void aFullDiskCostsOneOutageAndReturnsOnceFreed() {
        node.drive().setFull(true);
        assertStaysOut(30);
        assertThat(status().problems())
                .satisfiesExactly(
                        problem -> assertThat(problem).isEqualTo(node.name + ": its disk is full or failing"),
                        notice -> assertThat(notice).contains("its disk has failed", "no space left"));
        node.drive().setFull(false);
        within(20, () -> places() > 0);
    }

    @Test
    void aDiskThatSoonFailsAgainWaitsTwiceAsLong() {
        assertThat(List.of(secondsOutForASlowSpell(), secondsOutForASlowSpell()))
                .containsExactly(8L, 16L);
    }

    @Test
    void epochsAreOnTimeWithinTenSecondsOfANodeSlowingDown() {
        node.handicaps.workSlowdown = 600;
        node.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = 50 * MILLI;
        world.timeline.runFor(10 * SECOND);

        assertThat(places()).isZero();
        assertThat(status().counters().shadowTakeovers()).isPositive();
        for (int look = 0; look < 200; look++) {
            assertThat(status().lagMillis()).isLessThan(1000);
            world.timeline.runFor(100 * MILLI);
        }
        var batch = new Request.Produce(0, 0, state.job().catalog().sourceIndex("moves"), "s", 0, 5, 0, new byte[0]);
        assertThat(((Reply.Refused) answer(node, batch)).reason()).isEqualTo(Refusal.UNAVAILABLE);
        node.handicaps.workSlowdown = 1;
    }

    @Test
    void aNodeThatIsLateForAFewEpochsKeepsItsPartitions() {
        long routingVersion = state.routingVersion();
        long epoch = state.committed();
        node.handicaps.workSlowdown = 600;
        node.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = 50 * MILLI;
        within(10, () -> state.committed() >= epoch + 2);
        node.handicaps.workSlowdown = 1;
        node.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = 0;
        world.timeline.runFor(15 * SECOND);

        assertThat(state.routingVersion()).isEqualTo(routingVersion);
    }

    @Test
    void aNameThatNoNodeHasIsNotRetired() {
        assertThat(((Reply.Refused) answer(node, new AdminRequest.Retire(0, "n9"))).message())
                .contains("'n9'");
        world.timeline.runFor(SECOND);
        assertThat(state.retired()).isEmpty();
    }

    /** For a minute, no epoch is aborted and no partition moves. */
    private void assertStaysOut(int withinSeconds) {
        within(withinSeconds, () -> state.nodes().fenced().contains(node.name) && places() == 0);
        world.timeline.runFor(15 * SECOND);
        long routingVersion = state.routingVersion();
        world.timeline.runFor(60 * SECOND);
        assertThat(state.routingVersion()).isEqualTo(routingVersion);
        assertThat(shows(status(), "slow")).isTrue();
    }

    private long secondsOutForASlowSpell() {
        node.handicaps.diskDelayNanos = 200 * MILLI;
        within(20, () -> state.nodes().fenced().contains(node.name));
        long since = world.now();
        node.handicaps.diskDelayNanos = 0;
        within(60, () -> state.nodes().fenced().isEmpty());
        return Math.round((double) (world.now() - since) / SECOND);
    }

    private boolean shows(Status status, String condition) {
        return status.nodes().stream()
                .anyMatch(each -> each.id().equals(node.name) && each.state().equals(condition));
    }

    private long places() {
        return IntStream.range(0, state.partitions())
                .filter(p -> state.placement(p).assigned().names().contains(node.name))
                .count();
    }
}
