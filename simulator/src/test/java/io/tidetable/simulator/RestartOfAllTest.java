package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.world.Server;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power cut of all, after which one machine is slower than the rest. */
class RestartOfAllTest extends SettlingScript {
    private final Server slow;

    RestartOfAllTest() {
        super(Mode.FAULTS, setup(7, 21, 2, false));
        slow = world.servers.getLast();
    }

    @BeforeEach
    void cutThePower() {
        work();
        world.servers.forEach(Server::cutPower);
    }

    @Test
    void theLastToReturnInheritsNothing() {
        List<Peer> before = state.members().stream().map(Member::peer).toList();
        world.servers.stream().filter(server -> !server.equals(slow)).forEach(Server::start);
        within(30, () -> before.stream().noneMatch(state::isMember));
        slow.start();
        trial.awaitWhole();

        assertThat(world.servers).extracting(this::owned).containsOnly(3L);
    }

    @Test
    void oneThatAllWaitForIsNotRemovedForBeingSlow() {
        Peer awaited = freezeOnceAdmitted();
        world.timeline.runFor(8 * SECOND);
        slow.setPaused(false);
        trial.awaitWhole();

        assertThat(state.isMember(awaited)).isTrue();
    }

    @Test
    void oneThatHangsIsRemovedInTheEnd() {
        Peer awaited = freezeOnceAdmitted();

        within(15, () -> !state.isMember(awaited));
        slow.setPaused(false);
    }

    @Test
    void oneWhoseDiskHangsStillGivesItsTailsAndIsFenced() {
        admit();
        long epoch = state.committed();
        slow.handicaps.diskDelayNanos = 20 * SECOND;
        within(5, () -> state.committed() > epoch);
        slow.handicaps.diskDelayNanos = 0;
    }

    @Test
    void oneWhoseJournalCannotBeWrittenGivesItsTailsAndIsFenced() {
        slow.drive().failWrites("journal-");
        admit();
        long epoch = state.committed();
        within(10, () -> state.committed() > epoch);
        assertThat(state.nodes().fenced()).containsExactly(slow.name);
        world.timeline.runFor(SECOND);
        assertThat(status().problems()).anyMatch(line -> line.startsWith(slow.name + ": its disk has failed"));
        slow.drive().failWrites("");
        within(30, () -> state.nodes().fenced().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aLinkThatFailsOneWayBetweenTwoOtherNodesIsGotAround(int index) {
        admit();
        long epoch = state.committed();
        Server other = world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .toList()
                .get(index);
        world.network.cut(slow, other);

        within(40, () -> state.committed() > epoch);
        world.network.mend(slow, other);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLinkThatFailsOneWayBetweenANodeAndTheControllerIsGotAround(boolean toController) {
        long epoch = state.committed();
        world.timeline.runFor(2 * SECOND);
        world.servers.stream().filter(server -> !server.equals(slow)).forEach(Server::start);
        within(30, () -> world.control.leader().isPresent());
        Server from = toController ? slow : leader();
        Server to = toController ? leader() : slow;
        world.network.cut(from, to);
        slow.start();

        within(40, () -> state.committed() > epoch);
        world.network.mend(from, to);
    }

    @Test
    void oneThatIsSlowToReachTheControllerCostsNoChangeOfController() {
        world.timeline.runFor(2 * SECOND);
        world.servers.stream().filter(server -> !server.equals(slow)).forEach(Server::start);
        within(30, () -> world.control.leader().isPresent());
        world.timeline.runFor(2 * SECOND);
        Server first = leader();
        long takeovers = state.takeovers();
        world.network.cut(slow, first);
        slow.start();
        world.timeline.runFor(6 * SECOND);
        world.network.mend(slow, first);
        trial.awaitWhole();

        assertThat(state.takeovers()).isEqualTo(takeovers);
    }

    private Peer freezeOnceAdmitted() {
        Peer admitted = admit();
        slow.setPaused(true);
        return admitted;
    }

    private Peer admit() {
        Peer before = state.member(slow.name).peer();
        world.servers.forEach(Server::start);
        within(30, () -> state.member(slow.name) != null && !state.isMember(before));
        return state.member(slow.name).peer();
    }
}
