package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.simulator.fault.Sickness;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.AdminRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Machines that work badly, but work on. Each is fenced once, is named with its cause, and stays out until it is well. */
class SickMachinesTest extends SettlingScript {
    private final List<Decision> decisions = new ArrayList<>();
    private final Sickness sickness = new Sickness(world);
    private Server node;
    private Server peer;

    SickMachinesTest() {
        super(Mode.FAULTS, withRareCheckpoints(7, 42));
    }

    @BeforeEach
    void begin() {
        work();
        world.timeline.runFor(5 * SECOND);
        node = follower();
        peer = partnerBut(leader());
        world.watch(new Watcher() {
            @Override
            public void committed(byte[] record) {
                decisions.addAll(Proposal.CODEC.decode(record).decisions());
            }
        });
    }

    @Test
    void aNodeThatLosesPackets() {
        assertKeptOut(sickness.losePackets(node, 0.1), List.of(node), "its network is slow, or loses packets");
    }

    @Test
    void aDiskThatStutters() {
        assertKeptOut(sickness.stutterDisk(node, 4, 400 * MILLI), List.of(node), "its disk is slow");
    }

    @Test
    void aControllerWithSlowLinksAlsoGivesUpTheLead() {
        Server controller = leader();
        assertKeptOut(sickness.slowLinks(controller, 200 * MILLI), List.of(controller), "its network is slow");
        assertThat(leader()).isNotEqualTo(controller);
    }

    @Test
    void oneEndOfASlowLink() {
        assertKeptOut(sickness.slowLink(node, peer, 100 * MILLI), List.of(node, peer), "its link with n");
    }

    @Test
    void aSlowLinkOfTheControllerIsHeldAgainstItsOtherEnd() {
        node = leader();
        peer = partnerBut(node);
        assertKeptOut(sickness.slowLink(peer, node, 100 * MILLI), List.of(peer), "its link with " + node.name);
    }

    @Test
    void aDeadLinkStopsTheClusterOnlyOnce() {
        assertKeptOut(sickness.deadLink(node, peer), List.of(node, peer), "its links have stalled");
    }

    @Test
    void whenMostDisksAreSlowNobodyIsFenced() {
        List<Server> slow = world.servers.subList(0, 4);
        slow.forEach(server -> server.handicaps.diskDelayNanos = 60 * MILLI);
        world.timeline.runFor(20 * SECOND);
        assertThat(fencings()).isEmpty();
        slow.forEach(server -> server.handicaps.diskDelayNanos = 0);
    }

    @Test
    void aNodeWhoseBusyCoresDelayItsAnswersIsNotFenced() {
        for (int turn = 0; turn < 60; turn++) {
            node.incarnation().waitForCore(100 * MILLI);
            world.timeline.runFor(250 * MILLI);
        }
        assertThat(fencings()).isEmpty();
    }

    @Test
    void aStarvedNodeIsFencedBeforeItsEpochsHaveBeenTimed() {
        Runnable cure = sickness.starve(node, 3);
        node.handicaps.workSlowdown = 2000;

        within(3, () -> !fencings().isEmpty());

        assertThat(fencings()).containsExactly(node.name);
        assertThat(status().problems())
                .anyMatch(line -> line.contains(node.name) && line.contains("it is short of processor time"));
        cure.run();
    }

    @Test
    void aStarvedNodeThatMakesNoEpochLateIsNot() {
        Runnable cure = sickness.starve(node, 3);

        world.timeline.runFor(15 * SECOND);

        assertThat(fencings()).isEmpty();
        cure.run();
    }

    @Test
    void norIsOneThatWaitsForCoresBehindItsOwnWork() {
        Runnable cure = sickness.starve(node, 3);
        node.handicaps.processorUse = 2;

        assertThatAnOverloadFencesNobody();
        cure.run();
    }

    @Test
    void norIsOneThatUsesAllItsCoresAsTheOthersDo() {
        world.servers.forEach(server -> server.handicaps.cores = 1);
        Runnable cure = sickness.starve(node, 3);

        assertThatAnOverloadFencesNobody();
        cure.run();
    }

    @Test
    void norAreMostNodes() {
        List<Runnable> cures = world.servers.subList(0, 4).stream()
                .map(server -> sickness.starve(server, 3))
                .toList();

        assertThatAnOverloadFencesNobody();
        cures.forEach(Runnable::run);
    }

    private void assertThatAnOverloadFencesNobody() {
        world.dice.endLongDelays();
        world.servers.forEach(server -> server.handicaps.workSlowdown = 500);
        world.timeline.runFor(15 * SECOND);
        assertThat(fencings()).isEmpty();
        world.servers.forEach(server -> server.handicaps.workSlowdown = 1);
    }

    @Test
    void aControllerWhoseDiskHangsHandsOverBeforeItIsFenced() {
        Server controller = leader();
        controller.handicaps.diskDelayNanos = 8 * SECOND;
        long takeovers = state.takeovers();
        within(2, () -> state.takeovers() > takeovers);
        assertThat(fencings()).isEmpty();
        // A simulated handover is an election, which the same node may win.
        within(4, () -> !state.controller().name().equals(controller.name));
        controller.handicaps.diskDelayNanos = 0;
    }

    @Test
    void aNodeThatKeepsCrashingStaysOutForLongerEachTime() {
        crash();
        crash();
        assertThat(state.nodes().fenced()).isEmpty();
        crash();
        assertThat(status().problems()).anyMatch(line -> line.contains(node.name + " was fenced: it keeps crashing"));
        long firstNanos = nanosUntilItReturns();
        crash();
        assertThat(nanosUntilItReturns()).isGreaterThan(firstNanos * 3 / 2);
    }

    @Test
    void aSilenceDoesNotDoubleTheSentenceForPauses() {
        node.setPaused(true);
        within(2, () -> state.nodes().fenced().contains(node.name));
        node.setPaused(false);
        nanosUntilItReturns();

        pauseUntilFenced();

        assertThat(nanosUntilItReturns() / world.setup.tuning().stallAfter().toNanos())
                .isBetween(19L, 21L);
    }

    @Test
    void aNodeThatPausesJustAfterARestartIsKeptOutBriefly() {
        answer(node, new AdminRequest.HandOver(0, node.name, true));
        within(10, () -> !state.holdsUpStop(state.member(node.name).peer()));
        crash();

        pauseUntilFenced();

        assertThat(nanosUntilItReturns() / world.setup.tuning().stallAfter().toNanos())
                .isLessThan(6);
    }

    private void pauseUntilFenced() {
        for (int turn = 0; turn < 30 && state.nodes().fenced().isEmpty(); turn++) {
            node.setPaused(true);
            world.timeline.runFor(100 * MILLI);
            node.setPaused(false);
            world.timeline.runFor(400 * MILLI);
        }
        assertThat(status().problems()).anyMatch(line -> line.contains("it keeps pausing"));
    }

    @Test
    void whenManyNodesKeepCrashingNoneIsKeptOut() {
        List<Server> three = world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .limit(3)
                .toList();
        for (int turn = 0; turn < 12; turn++) {
            node = three.get(turn % 3);
            crash();
            assertThat(state.nodes().fenced()).isEmpty();
        }
    }

    @Test
    void aSomewhatSlowOwnerGetsLessWorkUntilItHasRecovered() {
        world.dice.endLongDelays();
        world.servers.forEach(server -> server.handicaps.workSlowdown = server.equals(node) ? 700 : 300);
        within(
                30,
                () -> owned(node) < 5
                        && status().problems().stream().anyMatch(line -> line.contains(node.name + " has been slow")));
        assertThat(fencings()).isEmpty();

        world.servers.forEach(server -> server.handicaps.workSlowdown = 1);
        world.timeline.runFor(150 * SECOND);
        assertThat(status().problems()).isEmpty();
        assertThat(owned(node)).isGreaterThanOrEqualTo(5);
    }

    @Test
    void newControllersNeitherRestartNorEndAProbation() {
        Runnable cure = sickness.slowLinks(node, 100 * MILLI);
        within(10, () -> state.nodes().fenced().contains(node.name));
        cure.run();
        long sentenceNanos = 4 * world.setup.tuning().stallAfter().toNanos();
        long fencedAt = world.now();
        while (!state.nodes().fenced().isEmpty() && world.now() - fencedAt < 3 * sentenceNanos) {
            world.control.depose();
            world.timeline.runUntil(() -> state.nodes().fenced().isEmpty(), 3 * SECOND);
        }
        assertThat(world.now() - fencedAt).isBetween(sentenceNanos - SECOND, sentenceNanos + 3 * SECOND);
    }

    /** A follower of one of the node's partitions. */
    private Server partnerBut(Server other) {
        return IntStream.range(0, state.partitions())
                .filter(partition -> owner(partition).equals(node))
                .boxed()
                .flatMap(partition -> state.placement(partition).assigned().names().stream())
                .map(world::serverAt)
                .filter(server -> !server.equals(node) && !server.equals(other))
                .findFirst()
                .orElseThrow();
    }

    private void crash() {
        node.kill();
        within(2, () -> state.member(node.name) == null);
        node.start();
        within(5, () -> state.member(node.name) != null);
        world.timeline.runFor(SECOND);
    }

    private long nanosUntilItReturns() {
        long since = world.now();
        within(60, () -> state.nodes().fenced().isEmpty());
        return world.now() - since;
    }

    private void assertKeptOut(Runnable cure, List<Server> suspects, String cause) {
        within(10, () -> !fencings().isEmpty());
        world.timeline.runFor(60 * SECOND);
        assertThat(fencings()).hasSize(1);
        String fenced = fencings().getFirst();
        assertThat(suspects).anyMatch(server -> server.name.equals(fenced));
        assertThat(state.nodes().fenced()).containsExactly(fenced);
        assertThat(status().problems()).anyMatch(line -> line.contains(fenced) && line.contains(cause));
        assertThat(decisions).noneMatch(Decision.Remove.class::isInstance);
        cure.run();
        within(15, () -> state.nodes().fenced().isEmpty());
    }

    private List<String> fencings() {
        return decisions.stream()
                .filter(Decision.FenceKeepingHistory.class::isInstance)
                .map(decision -> ((Decision.FenceKeepingHistory) decision).node())
                .toList();
    }
}
