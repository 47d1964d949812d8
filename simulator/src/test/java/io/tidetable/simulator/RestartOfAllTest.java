package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.port.Peer;
import io.tidetable.core.state.Member;
import io.tidetable.simulator.world.Server;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A power cut of all, after which one machine is slower than the rest. */
class RestartOfAllTest extends Script {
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

    @AfterEach
    void settles() {
        try (trial) {
            trial.settle(Set.of());
            trial.judge();
        }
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
    void oneThatAllWaitForIsNotExpelledForBeingSlow() {
        Peer awaited = freezeOnceAdmitted();
        world.timeline.runFor(8 * SECOND);
        slow.setPaused(false);
        trial.awaitWhole();

        assertThat(state.isMember(awaited)).isTrue();
    }

    @Test
    void oneThatHangsIsExpelledInTheEnd() {
        Peer awaited = freezeOnceAdmitted();

        within(15, () -> !state.isMember(awaited));
        slow.setPaused(false);
    }

    private Peer freezeOnceAdmitted() {
        Peer before = state.member(slow.name).peer();
        world.servers.forEach(Server::start);
        within(30, () -> state.member(slow.name) != null && !state.isMember(before));
        slow.setPaused(true);
        return state.member(slow.name).peer();
    }
}
