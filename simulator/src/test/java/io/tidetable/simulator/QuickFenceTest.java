package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.simulator.world.Incarnation;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Once a silence has been long, a lone node whose pulse stops is fenced after 200 ms, and is back as soon as it wakes. */
class QuickFenceTest extends Script {
    private final List<Decision> decisions = new ArrayList<>();
    private List<Server> followers;
    private Server victim;
    private boolean sending = true;
    private long events;
    private int pulses;

    QuickFenceTest() {
        super(Mode.FAULTS, withoutCheckpoints(7, 42));
    }

    @BeforeEach
    void begin() {
        serve();
        world.dice.endLongDelays();
        trial.clients.startProducers(8, 0);
        Server taker = leader();
        world.timeline.every(100 * MILLI, () -> {
            if (sending) ask(taker, move(events++));
        });
        world.timeline.runFor(15 * SECOND);
        followers = world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .toList();
        victim = followers.getFirst();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToMember.Pulse) pulses++;
            }

            @Override
            public void committed(byte[] record) {
                decisions.addAll(Proposal.CODEC.decode(record).decisions());
            }
        });
    }

    @Test
    void aClusterWithoutLongSilencesFeelsNoPulses() {
        pause(victim, 550);

        assertThat(isAnyFencedWithin(2000)).isFalse();
        assertThat(pulses).isZero();
    }

    @Test
    void aLoneSilentNodeIsFenced() {
        alert();
        victim.setPaused(true);

        assertThat(isAnyFencedWithin(140)).isFalse();
        assertThat(isAnyFencedWithin(160)).isTrue();
        assertThat(state.nodes().fenced()).containsExactly(victim.name);
    }

    @Test
    void itGetsItsVeryPlacesBackInOneRecordAndNobodyLoadsOrCopiesAnything() {
        alert();
        List<List<String>> before = replicaSets();
        long routingVersion = state.routingVersion();
        List<Integer> standbys = standbysReady();

        pause(victim, 900);
        world.timeline.runFor(890 * MILLI);
        assertThat(state.nodes().fenced()).containsExactly(victim.name);
        List<Integer> meanwhile = standbysReady();
        for (int other = 1; other < followers.size(); other++)
            assertThat(meanwhile.get(other)).isLessThanOrEqualTo(standbys.get(other));
        world.timeline.runFor(700 * MILLI);

        assertThat(replicaSets()).isEqualTo(before);
        assertThat(IntStream.range(0, state.partitions()))
                .allMatch(p -> state.placement(p).complete());
        assertThat(standbysReady()).isEqualTo(standbys);
        world.timeline.runFor(5 * SECOND);
        assertThat(state.routingVersion()).isEqualTo(routingVersion + 2);
        assertThat(decisions).noneMatch(d -> d instanceof Decision.Checkpoint || d instanceof Decision.Copied);
    }

    @Test
    void itsHeirsGetStandbysIfItStaysAway() {
        alert();
        victim.setPaused(true);

        world.timeline.runFor(8 * SECOND);

        assertThat(world.servers.stream().filter(server -> !server.equals(victim)))
                .allMatch(server -> running(server).node().standbys().unbuilt() == 0);
    }

    @Test
    void oneThatKeepsPausingStaysOut() {
        alert();
        for (int turn = 0; turn < 20; turn++) {
            pause(victim, 400);
            world.timeline.runFor(SECOND);
        }

        assertThat(state.nodes().fenced()).containsExactly(victim.name);
        assertThat(decisions)
                .filteredOn(Decision.FenceKeepingHistory.class::isInstance)
                .hasSizeLessThan(5);
    }

    @Test
    void theNextControllerIsOnTheAlertToo() {
        alert();
        world.control.depose();
        world.timeline.runFor(5 * SECOND);
        followers.stream()
                .filter(server -> !server.equals(leader()))
                .findFirst()
                .orElseThrow()
                .setPaused(true);

        assertThat(isAnyFencedWithin(300)).isTrue();
    }

    @Test
    void aNodeWhoseProtocolThreadIsBusyIsNotFenced() {
        alert();
        running(victim).holdUp(550 * MILLI);

        assertThat(isAnyFencedWithin(2000)).isFalse();
    }

    @Test
    void norAreTwoThatPauseTogether() {
        alert();
        pause(victim, 550);
        pause(followers.get(3), 550);

        assertThat(isAnyFencedWithin(2000)).isFalse();
    }

    @Test
    void norIsOneWhenAllPauseTogether() {
        alert();
        world.servers.forEach(server -> pause(server, server.equals(victim) ? 350 : 250));

        assertThat(isAnyFencedWithin(2000)).isFalse();
    }

    @Test
    void norOneThatOnlyItsWatchersCannotReach() {
        alert();
        for (Server other : followers) if (!other.equals(victim)) world.network.cut(other, victim);

        assertThat(isAnyFencedWithin(1000)).isFalse();
    }

    @Test
    void norOneWhoseSenderGivesNoProgressReports() {
        alert();
        sending = false;
        world.timeline.runFor(SECOND);
        answer(victim, move(events++));
        world.timeline.runFor(200 * MILLI);
        pause(victim, 550);

        assertThat(isAnyFencedWithin(2000)).isFalse();
    }

    @Test
    void norOneAfterTwoFailoversThatTookLongerThanWaitingWould() {
        alert();
        for (Server paused : followers.subList(1, 3)) {
            pause(paused, 400);
            assertThat(isAnyFencedWithin(400)).isTrue();
            running(followers.getLast()).holdUp(600 * MILLI);
            world.timeline.runFor(5 * SECOND);
        }
        pause(victim, 550);

        assertThat(isAnyFencedWithin(2000)).isFalse();
    }

    @Test
    void anIdleClusterSendsNoPulses() {
        alert();
        sending = false;
        trial.clients.stop();
        world.timeline.runFor(10 * SECOND);
        pulses = 0;

        world.timeline.runFor(5 * SECOND);

        assertThat(pulses).isZero();
    }

    private void alert() {
        pause(followers.getLast(), 1000);
        world.timeline.runFor(15 * SECOND);
        assertThat(state.nodes().fenced()).isEmpty();
        decisions.clear();
    }

    private List<List<String>> replicaSets() {
        return IntStream.range(0, state.partitions())
                .mapToObj(p -> state.placement(p).assigned().names())
                .toList();
    }

    private List<Integer> standbysReady() {
        return followers.stream()
                .map(server -> running(server).node().standbys().ready())
                .toList();
    }

    private static Incarnation running(Server server) {
        return Objects.requireNonNull(server.incarnation());
    }

    private void pause(Server server, int millis) {
        server.setPaused(true);
        world.timeline.after(millis * MILLI, () -> server.setPaused(false));
    }

    private boolean isAnyFencedWithin(int millis) {
        return world.timeline.runUntil(() -> !state.nodes().fenced().isEmpty(), millis * MILLI);
    }
}
