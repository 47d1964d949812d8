package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.simulator.job.Ledger;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** One node at its memory limit stops all input, so it must not stay there while others have room. */
class FullNodeTest extends Script {
    FullNodeTest() {
        super(Mode.FAULTS, setup(7, 140, 2, true));
    }

    @Test
    void everyNodeRefusesNewEventsByNameUntilThereIsRoomAndStillAnswersResends() {
        serve();
        List<Reply> first = ask(leader(), move(0));
        within(5, () -> !first.isEmpty());
        Server full = world.servers.getLast();
        full.handicaps.memoryPressure = 1;

        // The first of these is taken before any tick has told of the limit.
        for (Server server : world.servers)
            assertThat(answer(server, move(1))).isInstanceOfSatisfying(Reply.Refused.class, refused -> {
                assertThat(refused.reason()).isEqualTo(Refusal.BUSY);
                assertThat(refused.message()).contains("memory is at its limit", full.name);
            });
        assertThat(answer(leader(), move(0))).isInstanceOf(Reply.Committed.class);

        full.handicaps.memoryPressure = 0;
        world.timeline.runFor(3 * SECOND);
        List<Reply> second = ask(leader(), move(1));
        within(5, () -> !second.isEmpty());
        assertThat(second).singleElement().isInstanceOf(Reply.Committed.class);
    }

    @Test
    void itHandsOnWhatItHasInheritedAlthoughAnotherNodeIsFenced() {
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
        Server follower = world.servers.stream()
                .max(Comparator.comparingLong(this::owned))
                .orElseThrow();
        long inherited = owned(follower);
        world.timeline.every(
                10 * MILLI, () -> follower.handicaps.memoryPressure = (double) owned(follower) / inherited);
        world.timeline.runFor(SECOND);

        List<Reply> replies = produce(leader(), move(0));
        within(8, () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(state.nodes().fencedWithHistory(absent.name)).isTrue();
        assertThat(owned(follower)).isLessThan(inherited);
    }

    /** The nodes with room have come back too late to keep their places, so they are nobody's followers. */
    @Test
    void whenAllOwnersAreFullEmptyNodesGetPartitionsAlthoughAnotherIsFenced() {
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
        assertThat(state.nodes().fencedWithHistory(absent.name)).isTrue();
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

        List<Reply> replies = produce(leader(), move(0));
        within(20, () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(state.nodes().fencedWithHistory(absent.name)).isTrue();
    }

    /** It owns no more than the others, but has less memory, or wider rows. */
    @Test
    void itHandsOnWhatDoesNotFitAndIsNotGivenItBack() {
        serve();
        writeToAllPartitions();
        Server small = follower();
        // Half of what it holds are standbys, so it has room for about half of what it owns.
        small.handicaps.pressurePerByte = 4.0 / (double) rowBytes(small);
        world.timeline.every(
                10 * MILLI,
                () -> small.handicaps.memoryPressure = (double) rowBytes(small) * small.handicaps.pressurePerByte);
        world.timeline.runFor(SECOND);

        List<Reply> replies = produce(leader(), move(0));
        within(10, () -> !replies.isEmpty());
        assertThat(replies).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(world.timeline.runUntil(() -> small.handicaps.memoryPressure >= 1, 30 * SECOND))
                .isFalse();
        assertThat(owned(small)).isPositive();
    }

    @Test
    void deadLettersCanStillBeSentAgainUntilTheRoomForUpdatesIsUsedUp() {
        serve();
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        world.timeline.runFor(3 * SECOND);
        List<Reply> other = produce(leader(), move(0));
        int source = state.job().catalog().sourceIndex(Catalog.LETTER_SOURCE);
        String stream = Catalog.RESEND_STREAM + "-again";

        assertThat(answer(leader(), new Request.Produce(0, 0, source, stream, 0, 1, 0, new byte[0])))
                .isInstanceOf(Reply.Committed.class);
        follower().handicaps.memoryPressure = 1.2;
        world.timeline.runFor(SECOND);
        List<Reply> more = ask(leader(), new Request.Produce(0, 0, source, stream, 1, 2, 0, new byte[0]));
        world.timeline.runFor(3 * SECOND);
        assertThat(more).isEmpty();
        assertThat(other).isEmpty();
    }

    @Test
    void whenAllAreFullNothingMoves() {
        serve();
        world.timeline.runFor(10 * SECOND);
        long routingVersion = state.routingVersion();
        world.servers.forEach(server -> server.handicaps.memoryPressure = 1);
        world.timeline.runFor(20 * SECOND);
        assertThat(state.routingVersion()).isEqualTo(routingVersion);
    }

    private static long rowBytes(Server server) {
        return Objects.requireNonNull(server.incarnation()).rowBytes();
    }

    private void writeToAllPartitions() {
        int count = 3000;
        var events = new ByteArrayOutputStream();
        for (int i = 0; i < count; i++)
            events.writeBytes(Ledger.event(
                    "f" + i, new Ledger.Key(Ledger.ACCOUNTS, "a" + i), new Ledger.Key(Ledger.TARGETS, "t" + i), 2));
        var batch = new Request.Produce(0, 0, move(0).source(), "fill", 0, count, count, events.toByteArray());
        assertThat(answer(leader(), batch)).isInstanceOf(Reply.Committed.class);
    }
}
