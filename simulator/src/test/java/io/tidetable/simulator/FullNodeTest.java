package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node at its memory limit stops all input, so it must not stay there while others have room. */
class FullNodeTest extends Script {
    FullNodeTest() {
        super(Mode.FAULTS, setup(7, 140, 2, true));
    }

    @Test
    void itHandsOnWhatItHasInheritedAlthoughAnotherNodeIsPassedOver() {
        serve();
        List<Server> followers = world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .toList();
        Server absent = followers.getFirst();
        absent.setPaused(true);
        within(5, () -> owned(absent) == 0 && state.layout().settled());
        Server restarted = followers.getLast();
        restarted.kill();
        within(5, () -> owned(restarted) == 0 && state.layout().settled());
        restarted.start();
        Server heir = world.servers.stream()
                .max(Comparator.comparingLong(this::owned))
                .orElseThrow();
        long inherited = owned(heir);
        world.timeline.every(10 * MILLI, () -> heir.handicaps.memoryPressure = (double) owned(heir) / inherited);
        world.timeline.runFor(SECOND);

        List<Reply> replies = ask(leader(), move(0));
        within(8, () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(state.passedOver(absent.name)).isTrue();
        assertThat(owned(heir)).isLessThan(inherited);
    }

    /** The nodes with room have come back too late to keep their places, so they are nobody's heirs. */
    @Test
    void whenAllOwnersAreFullEmptyNodesGetPartitionsAlthoughAnotherIsPassedOver() {
        serve();
        List<Server> followers = world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .toList();
        Server absent = followers.getFirst();
        for (int pause = 0; pause < 20; pause++) {
            absent.setPaused(true);
            world.timeline.runFor(100 * MILLI);
            absent.setPaused(false);
            world.timeline.runFor(400 * MILLI);
        }
        assertThat(state.passedOver(absent.name)).isTrue();
        List<Server> restarted = followers.subList(1, 3);
        for (Server server : restarted) {
            server.kill();
            world.timeline.runFor(5 * SECOND);
        }
        restarted.forEach(Server::start);
        world.timeline.every(
                10 * MILLI,
                () -> world.servers.forEach(server -> server.handicaps.memoryPressure = owned(server) / 30.0));
        world.timeline.runFor(SECOND);

        List<Reply> replies = ask(leader(), move(0));
        within(20, () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(state.passedOver(absent.name)).isTrue();
    }

    @Test
    void whenAllAreFullNothingMoves() {
        serve();
        world.timeline.runFor(10 * SECOND);
        long generation = state.generation();
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        world.timeline.runFor(20 * SECOND);
        assertThat(state.generation()).isEqualTo(generation);
    }
}
