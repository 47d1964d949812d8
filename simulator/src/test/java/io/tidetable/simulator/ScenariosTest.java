package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.Tail;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.message.ToReplicator;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import io.tidetable.core.wal.format.EncodedTails;
import io.tidetable.simulator.job.Write;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Faults that seeds and reviews have found, each as the shortest script that shows it. Every one must settle and keep every promise. */
class ScenariosTest extends SettlingScript {
    @Test
    void aControllerThatTakesTheLeadAgainIsToldOfNewSegmentsAgain() {
        work();
        follower().kill();

        untilSent(ToController.Activated.class, world.control::confuse);
        world.servers.forEach(Server::start);
    }

    @Test
    void aControllerThatTakesTheLeadAgainIsToldOfCheckpointsAgain() {
        work();

        untilSent(ToController.Checkpointed.class, world.control::confuse);
    }

    @Test
    void theControllersOwnNodeAsksForTheStateAgainOnTakingTheLeadAgain() {
        leaderFirst();

        untilSent(ToController.WantState.class, world.control::confuse);
    }

    @Test
    void lineageIsFreedAfterRecoveryFromACheckpointThatWasNeverRecorded() {
        work();
        quieten();

        world.control.stall(5 * SECOND);
        world.timeline.runFor(4 * SECOND);
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(Server::start);
    }

    @Test
    void aPieceThatArrivesAfterItsCheckpointIsDropped() {
        work();

        untilSent(ToReplicator.Store.class, () -> delayLineage(12 * SECOND));
        world.timeline.runFor(20 * MILLI);
        delayLineage(0);
        trial.clients.stop();
        world.timeline.runFor(15 * SECOND);
    }

    @Test
    void aNewControllerRemovesNobodyWhileMembersAreStillReachingIt() {
        serve();
        var members = List.copyOf(state.members());
        long delay = 0;
        for (Server server : world.servers) {
            if (server.equals(leader())) continue;
            server.handicaps.trafficClassDelayNanos[TrafficClass.PROMPT.ordinal()] = delay;
            delay += 600 * MILLI;
        }

        world.timeline.runFor(10 * MILLI);
        world.control.confuse();
        world.timeline.runFor(200 * MILLI);
        for (Server server : world.servers) server.handicaps.trafficClassDelayNanos[TrafficClass.PROMPT.ordinal()] = 0;
        world.timeline.runFor(3 * SECOND);

        assertThat(state.members()).containsExactlyElementsOf(members);
    }

    @Test
    void aControllerThatIsHeldUpAndCutOffGrantsNoLeaseForOldHeartbeats() {
        work();
        Server leader = leader();
        List<Server> others =
                world.servers.stream().filter(server -> !server.equals(leader)).toList();

        Objects.requireNonNull(leader.incarnation()).holdUp(1800 * MILLI);
        world.timeline.runFor(300 * MILLI);
        for (Server other : others) {
            world.network.cut(leader, other);
            world.network.cut(other, leader);
        }
        world.timeline.runFor(1700 * MILLI);

        assertThat(leader.ready()).isFalse();
        for (Server other : others) {
            world.network.mend(leader, other);
            world.network.mend(other, leader);
        }
    }

    @Test
    void aCopyWhosePiecesAreFoundDamagedIsRepaired() {
        work();
        quieten();
        Server follower = world.serverAt(
                trial.epochs.state().placement(0).assigned().peers().getLast().address());
        world.timeline.runFor(5 * SECOND);

        Objects.requireNonNull(follower.incarnation()).chunks().drop(0, _ -> true);
    }

    @Test
    void writesThroughAMemberThatReportsLateEndBeforeAnyFence() {
        work();

        Server far = follower();
        far.handicaps.trafficClassDelayNanos[TrafficClass.PROMPT.ordinal()] = 120 * MILLI;
        world.timeline.runFor(SECOND);
        trial.clients.stop();

        within(2, () -> trial.clients.unfinished() == 0);
        assertThat(state.nodes().fenced()).as("no fence has helped").isEmpty();
        far.handicaps.trafficClassDelayNanos[TrafficClass.PROMPT.ordinal()] = 0;
    }

    @Test
    void aWarmUpEndsEvenIfTooFewNodesAreLeftForMoves() {
        work();
        trial.operator.drain(follower(), true);
        assertThat(world.timeline.runUntil(() -> warmingUp().isPresent(), 10 * SECOND))
                .isTrue();
        List<String> replicaSet = warmingUp().orElseThrow().assigned().names();
        List<Server> outside = world.servers.stream()
                .filter(server -> !replicaSet.contains(server.name))
                .sorted(Comparator.comparing(server -> server.equals(leader())))
                .toList();

        trial.operator.drain(outside.getLast(), true);
        world.timeline.runFor(100 * MILLI);
        outside.getFirst().kill();

        trial.await(() -> warmingUp().isPresent() ? "a warm-up never ends" : "");
        outside.getFirst().start();
    }

    @Test
    void inputAgesWhileItWaitsForTheProtocolThread() {
        world.servers.forEach(Server::start);
        trial.awaitWhole();
        trial.clients.start(false);
        // The first batch is now on its way.
        world.timeline.runUntil(
                () -> !trial.clients.history.all(Write.Event.class).isEmpty(), 5 * SECOND);
        long sentAt = world.now();

        world.servers.forEach(
                server -> Objects.requireNonNull(server.incarnation()).holdUp(300 * MILLI));

        List<Long> arrivals = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToController.Report report)
                    report.input().ranges().forEach(range -> arrivals.add(world.now() - range.ageNanos()));
            }
        });
        world.timeline.runFor(2 * SECOND);
        assertThat(Collections.min(arrivals)).isBetween(sentAt, sentAt + 10 * MILLI);
    }

    @Test
    void aDrainingNodeThatIsElectedKeepsTheLeadForAWhile() {
        work();
        Server draining = follower();
        trial.operator.drain(draining, true);
        world.timeline.runFor(SECOND);
        while (!draining.equals(leader())) {
            world.control.depose();
            assertThat(world.timeline.runUntil(() -> world.control.leader().isPresent(), 5 * SECOND))
                    .isTrue();
        }

        assertThat(world.timeline.runUntil(() -> world.control.leader().isEmpty(), SECOND))
                .isFalse();
    }

    @Test
    void theControllersClockAloneDoesNotMoveBatchTime() {
        work();
        long before = batchTimeMillis();

        leader().handicaps.wallStepMillis = Duration.ofDays(1).toMillis();
        world.timeline.runFor(3 * SECOND);

        assertThat(batchTimeMillis() - before).isBetween(2000L, 4000L);
    }

    @Test
    void afterARestartOfAllEveryNodeKeepsItsPlaces() {
        work();
        List<List<String>> before = replicaSets();
        world.servers.forEach(Server::cutPower);
        world.servers.forEach(server -> server.handicaps.firewalled = true);
        start();

        assertThat(replicaSets()).isEqualTo(before);
    }

    @Test
    void aTailThatWasReadFromTheJournalIsHandedOverWithoutItsCommittedUpdates() {
        work();
        quieten();
        List<Tail> tails = new ArrayList<>();
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToLog.Fenced fenced) tails.addAll(EncodedTails.read(fenced.tails()));
            }
        });
        restartAll();

        assertThat(tails).isNotEmpty().allMatch(tail -> tail.entries().isEmpty());
    }

    @Test
    void aDiskThatIsSlowButNeverStuckIsSetAside() {
        work();
        Server slow = follower();
        Peer before =
                Objects.requireNonNull(trial.epochs.state().member(slow.name)).peer();

        slow.handicaps.diskSlowdown = 1500;

        within(
                8,
                () -> state.nodes().wasRemoved(before)
                        || replicaSets().stream().noneMatch(replicaSet -> replicaSet.contains(slow.name)));
        slow.handicaps.diskSlowdown = 1;
    }

    @Test
    void whenAllDisksAreSlowNoneIsSetAsideForIt() {
        work();

        world.servers.forEach(server -> server.handicaps.diskSlowdown = 1500);

        assertThat(world.timeline.runUntil(
                        () -> state.members().size() < world.servers.size()
                                || !state.nodes().fenced().isEmpty(),
                        300 * SECOND))
                .isFalse();
        world.servers.forEach(server -> server.handicaps.diskSlowdown = 1);
    }

    @Test
    void aDiskThatHangsIsSetAsideEvenWhileAllAreSlow() {
        work();
        world.servers.forEach(server -> server.handicaps.diskSlowdown = 1500);
        world.timeline.runFor(5 * SECOND);
        Server hung = follower();
        hung.handicaps.diskSlowdown = 1_000_000;
        within(30, () -> state.nodes().fenced().contains(hung.name));
        world.servers.forEach(server -> server.handicaps.diskSlowdown = 1);
        hung.cutPower();
        hung.start();
    }

    private List<List<String>> replicaSets() {
        return IntStream.range(0, state.partitions())
                .mapToObj(p -> state.placement(p).assigned().names())
                .toList();
    }

    private long batchTimeMillis() {
        return trial.epochs.state().recent(1).getFirst().timeMillis();
    }

    private void delayLineage(long nanos) {
        for (Server server : world.servers)
            server.handicaps.trafficClassDelayNanos[TrafficClass.EPOCH.ordinal()] = nanos;
    }

    /** Only the leader's own node asks to join, for now. */
    private void leaderFirst() {
        world.servers.forEach(Server::start);
        assertThat(world.timeline.runUntil(() -> world.control.leader().isPresent(), 5 * SECOND))
                .isTrue();
        for (Server server : world.servers) {
            if (!server.equals(leader()))
                Objects.requireNonNull(server.incarnation()).holdUp(SECOND);
        }
    }

    private Optional<Placement> warmingUp() {
        return IntStream.range(0, state.partitions())
                .mapToObj(state::placement)
                .filter(Placement::hasTransferTarget)
                .findFirst();
    }
}
