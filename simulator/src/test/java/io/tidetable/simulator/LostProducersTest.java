package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Envelope;
import io.tidetable.core.message.ToController;
import io.tidetable.simulator.world.Server;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P6: a producer whose node is lost keeps reads stale until it turns up at another, or has been silent for five seconds. */
class LostProducersTest extends Script {
    private Server reader;
    private @Nullable Server contact;
    private List<Reply> questions = List.of();

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void oneThatStaysSilentCountsForFiveSeconds(boolean ofController, boolean paused) {
        lose(ofController, paused);

        run(1500 * MILLI);
        for (int step = 0; step < 30; step++) {
            run(100 * MILLI);
            assertThat(stale()).as("after %d steps", step).isTrue();
        }
        run(5 * SECOND);
        assertThat(stale()).isFalse();
    }

    /** P6 counts an event only from when a member knows of it. */
    @Test
    void aProducerThatPausesWhileLevelMakesNoReadStale() {
        turnTo(victim(false));
        run(2 * SECOND);

        contact = null;
        run(2 * SECOND);

        assertThat(stale()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 2500", "true, 0", "true, 2500"})
    void oneThatTurnsUpIsNoLongerWaitedFor(boolean ofController, int afterMillis) {
        lose(ofController, false);

        run(afterMillis * MILLI);
        turnTo(reader);
        run((4500 - afterMillis) * MILLI);
        assertThat(stale()).isFalse();
    }

    @Test
    void anotherThatStartsMeanwhileNeitherEndsTheWaitNorLengthensIt() {
        lose(false, false);
        ask(reader, new Request.ProgressReport(0, 0, 2, move(0).source(), "other", false, 0));
        run(2500 * MILLI);
        assertThat(stale()).isTrue();
        assertThat(status().problems()).anyMatch(line -> line.contains("stream 's' went through a node that is lost"));
        turnTo(reader);
        run(400 * MILLI);
        assertThat(stale()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatCameAfterItsNodesLastHeartbeatCountsToo(boolean ofController) {
        Server victim = victim(ofController);
        turnTo(victim);
        run(10 * MILLI);
        contact = null;
        victim.kill();
        run(4 * SECOND);
        assertThat(stale()).isTrue();
    }

    /** The first node has heard no farewell, and excuses the producer for its silence. */
    @Test
    void aNodeThatItHasLeftWithoutAWordDoesNotSpeakForIt() {
        Server victim = victim(false);
        turnTo(reader);
        run(SECOND);
        turnTo(victim);
        run(SECOND);
        contact = null;
        victim.kill();
        run(3 * SECOND);
        assertThat(stale()).isTrue();
    }

    /** Its new node had answered earlier ticks without it. Those answers must not stand in for the one that is overdue. */
    @Test
    void oneThatTurnsUpCountsUntilItHasAnswered() {
        lose(false, false);
        run(2 * SECOND);
        callersRead = false;
        mark(reader);
        for (int step = 0; step < 100; step++) {
            run(10 * MILLI);
            assertThat(stale()).as("after %d steps", step).isTrue();
        }
    }

    @Test
    void theNextControllerGoesOnWaiting() {
        lose(false, false);
        run(1500 * MILLI);
        world.control.depose();
        run(3 * SECOND);
        assertThat(stale()).isTrue();
    }

    @Test
    void theNextControllerGoesOnWaitingThoughTheFencedNodeIsBack() {
        Server victim = victim(false);
        turnTo(victim);
        run(2 * SECOND);
        contact = null;
        victim.setPaused(true);
        within(2, () -> !state.nodes().fenced().isEmpty());
        long fencedAt = world.now();
        victim.setPaused(false);
        within(4, () -> state.nodes().fenced().isEmpty());
        run(200 * MILLI);
        world.control.depose();
        run(fencedAt + 4900 * MILLI - world.now());
        assertThat(stale()).isTrue();
    }

    /** The last controller may have been waiting for a producer that the inherited directory lacks. */
    @Test
    void theNextControllerWaitsIfAMemberKnowsOfALaterDirectory() {
        Server witness = victim(false);
        long takeovers = state.takeovers();
        witness.setPaused(true);
        world.control.depose();
        within(1, () -> state.takeovers() > takeovers);
        run(10 * MILLI);
        var senders = new ToController.Senders(true, List.of(), List.of(), Long.MAX_VALUE);
        Objects.requireNonNull(leader().incarnation())
                .node()
                .receive(state.member(witness.name).peer(), new Envelope(state.routingVersion(), senders));
        witness.setPaused(false);

        run(4 * SECOND);
        assertThat(stale()).isTrue();
        run(3 * SECOND);
        assertThat(stale()).isFalse();
    }

    /** That node was gone while the voters were told whom the last controller was waiting for. */
    @Test
    void itsOwnNodeGoesOnWaitingIfThatReturnsAsTheController() {
        Server victim = victim(false);
        turnTo(victim);
        run(2 * SECOND);
        contact = null;
        victim.handicaps.slandered = true;
        within(1, () -> state.member(victim.name) == null);
        victim.handicaps.slandered = false;
        long lostAt = world.now();
        run(300 * MILLI);

        do {
            world.control.depose();
            within(1, () -> world.control.leader().isPresent());
            assertThat(world.now() - lostAt).isLessThan(4 * SECOND);
        } while (!leader().equals(victim));
        run(lostAt + 4500 * MILLI - world.now());

        assertThat(stale()).isTrue();
    }

    private Server victim(boolean controller) {
        serve();
        run(6 * SECOND);
        reader = owner(partition(ACCOUNT));
        assertThat(reader).isNotEqualTo(leader());
        return world.servers.stream()
                .filter(server -> !server.equals(reader) && server.equals(leader()) == controller)
                .findFirst()
                .orElseThrow();
    }

    private void lose(boolean controller, boolean paused) {
        Server victim = victim(controller);
        turnTo(victim);
        run(2 * SECOND);
        assertThat(stale()).isFalse();

        contact = null;
        if (paused) victim.setPaused(true);
        else victim.kill();
    }

    private void turnTo(Server server) {
        contact = server;
        mark(server);
    }

    private void mark(Server server) {
        long clock = world.now() + server.clockOffsetNanos;
        questions = ask(server, new Request.ProgressReport(0, 0, 1, move(0).source(), "s", false, clock));
    }

    /** Meanwhile the producer answers its node's questions, if it has a node. */
    private void run(long nanos) {
        for (long end = world.now() + nanos; world.now() < end; world.timeline.runFor(10 * MILLI)) {
            if (contact != null && !questions.isEmpty()) mark(contact);
        }
    }

    private boolean stale() {
        var read = new Request.Read(0, 0, ACCOUNT.table(), ACCOUNT.bytes(), 0, false, 0);
        return ((Reply.Row) answer(reader, read)).stale();
    }
}
