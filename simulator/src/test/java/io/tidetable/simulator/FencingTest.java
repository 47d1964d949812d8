package io.tidetable.simulator;

import static io.tidetable.simulator.time.Timeline.MILLI;
import static io.tidetable.simulator.time.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.message.Message;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.simulator.world.Server;
import io.tidetable.simulator.world.Watcher;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom the controller blames, how soon, and what that costs, under load and with the default limit of silence. */
class FencingTest extends SettlingScript {
    private final List<Decision> decisions = new ArrayList<>();
    private List<Member> members;
    private Server node;

    FencingTest() {
        super(Mode.FAULTS, withRareCheckpoints(7, 21));
    }

    @BeforeEach
    void begin() {
        work();
        world.timeline.runFor(8 * SECOND);
        node = follower();
        members = List.copyOf(state.members());
        world.watch(new Watcher() {
            @Override
            public void committed(byte[] record) {
                decisions.addAll(Proposal.CODEC.decode(record).decisions());
            }
        });
    }

    @Test
    void aSilentNodeIsFencedWithinASecondAndReturnsInSyncWithNoRepair() {
        long places = places();
        List<Integer> held = partitions()
                .filter(p -> state.placement(p).assigned().names().contains(node.name))
                .boxed()
                .toList();
        node.setPaused(true);
        within(1, () -> places() == 0 && state.layout().settled());
        world.timeline.runFor(2 * SECOND);
        node.setPaused(false);

        within(15, () -> {
            return state.nodes().fenced().isEmpty() || partitions().anyMatch(state::needsRepair);
        });
        assertThat(state.nodes().fenced()).isEmpty();
        // Its nine places return four in a second.
        long returned = world.now();
        within(1, () -> places() >= 4);
        within(3, () -> places() == places && state.layout().settled());
        assertThat(world.now() - returned).isLessThan(3 * SECOND);
        assertThat(held).allMatch(p -> state.placement(p).fullyCopied());
        // A temporary replica that happens to be in sync keeps its place, and the node gets another. Nothing else may
        // be copied.
        assertThat(partitions().filter(p -> !state.placement(p).fullyCopied()))
                .allMatch(p -> state.placement(p).assigned().names().stream()
                        .allMatch(name -> name.equals(node.name)
                                || state.placement(p).inSync().contains(name)));
        assertThat(state.members()).containsExactlyElementsOf(members);
    }

    @Test
    void aNodeThatStaysSilentIsRemovedAndItsHistoryReplaced() {
        Peer silent = state.member(node.name).peer();
        node.cutPower();
        world.timeline.runFor(8 * SECOND);
        assertThat(state.isMember(silent)).isTrue();
        assertThat(status().lagMillis()).isLessThan(1000);

        within(3, () -> !state.isMember(silent));
        trial.awaitWhole();
        node.start();
    }

    @Test
    void twoSilentNodesAreFencedAsSoonAsOne() {
        List<Server> two = followers(2);
        two.forEach(server -> server.setPaused(true));
        within(1, () -> state.nodes().fenced().size() == 2 && state.layout().settled());
        two.forEach(server -> server.setPaused(false));
    }

    @Test
    void aNodeThatIsBusyWithAFailoverIsNotTheNextToBeFenced() {
        node.kill();
        within(1, () -> state.member(node.name) == null);
        followers(2).getLast().incarnation().holdUp(1500 * MILLI);
        world.timeline.runFor(10 * SECOND);
        assertThat(decisions).noneMatch(Decision.FenceKeepingHistory.class::isInstance);
        node.start();
    }

    @Test
    void clientsAreNotToldOfANodeThatIsFenced() {
        node.setPaused(true);
        within(1, () -> places() == 0 && state.layout().settled());
        var map = (Reply.ClusterMap) answer(leader(), new Request.GetMap(0));
        node.setPaused(false);

        assertThat(map.nodes())
                .hasSize(6)
                .noneMatch(endpoint -> endpoint.address().equals(node.name));
        assertThat(partitions())
                .allMatch(p -> map.nodes().get(map.owners().get(p)).address().equals(owner(p).name));
    }

    @Test
    void historySurvivesTheLossOfBothWholeCopiesWhileTheThirdIsFenced() {
        node.setPaused(true);
        within(1, () -> places() == 0 && state.layout().settled());
        world.timeline.runFor(SECOND);
        int partition = partitions()
                .filter(p -> !state.temporaryReplicas(p).isEmpty())
                .findFirst()
                .orElseThrow();
        List<Server> whole = state.placement(partition).inSync().stream()
                .map(world::serverAt)
                .toList();
        whole.forEach(server -> server.swapDrive(server.drive().blank()));
        node.setPaused(false);
        whole.forEach(Server::start);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 550, 900})
    void falseAlarmsCostNoRemovalAndEveryNodeReturns(int millis) {
        for (int turn = 0; turn < 28; turn++) {
            pause(List.of(world.servers.get(turn % 7)), millis * MILLI);
            world.timeline.runFor(1700 * MILLI);
        }
        within(
                30,
                () -> state.nodes().fenced().isEmpty() && world.servers.stream().allMatch(server -> owned(server) > 0));
        assertThat(state.members()).containsExactlyElementsOf(members);
    }

    @Test
    void aFencedNodeKeepsItsRowsAndReturnsToItsVeryPlaces() {
        List<List<String>> before = partitions()
                .mapToObj(p -> state.placement(p).assigned().names())
                .toList();
        pause(List.of(node), 900 * MILLI);
        assertThat(state.nodes().fenced()).containsExactly(node.name);
        within(
                10,
                () -> partitions()
                        .allMatch(p ->
                                state.placement(p).assigned().names().equals(before.get(p)) || state.head(p) == 0));
        assertThat(decisions).noneMatch(Decision.PrepareTransfer.class::isInstance);
    }

    /** Silence counts from the heartbeat before the pause, so one of 600 ms can reach the limit. */
    @ParameterizedTest
    @ValueSource(ints = {300, 550})
    void shortPausesAreWaitedOutOnEveryNode(int millis) {
        for (int turn = 0; turn < 28; turn++) {
            pause(List.of(world.servers.get(turn % 7)), millis * MILLI);
            world.timeline.runFor(1700 * MILLI);
        }
        assertNobodyBlamed();
    }

    @ParameterizedTest
    @CsvSource({"100, 1000", "45, 50"})
    void aNodeThatStuttersIsFencedWithinSixSecondsAndStaysOut(int pauseMillis, int periodMillis) {
        stutter(pauseMillis, periodMillis, 6);
        assertThat(state.nodes().fenced()).containsExactly(node.name);

        stutter(pauseMillis, periodMillis, 60);
        assertThat(decisions)
                .filteredOn(Decision.FenceKeepingHistory.class::isInstance)
                .hasSize(1);
        assertThat(decisions).doesNotContain(new Decision.Fence(node.name, false));
        assertThat(partitions()).allMatch(p -> state.placement(p).fullyCopied());
        assertThat(state.members()).containsExactlyElementsOf(members);
    }

    @Test
    void aControllerThatStuttersPassesItselfOverAndHandsOn() {
        node = leader();
        stutter(100, 1000, 10);
        assertThat(state.nodes().fenced()).containsExactly(node.name);
        assertThat(leader()).isNotEqualTo(node);
    }

    @Test
    void whenAllPauseTogetherNobodyIsBlamed() {
        for (long millis : new long[] {200, 2000, 400, 8000, 1000}) {
            pause(world.servers, millis * MILLI);
            world.timeline.runFor(500 * MILLI);
        }
        assertNobodyBlamed();
    }

    @Test
    void whileAllAreShortOfProcessorTimeOneMayBeSilentForLonger() {
        for (int turn = 0; turn < 50; turn++) {
            pause(world.servers, 40 * MILLI);
            world.timeline.runFor(60 * MILLI);
        }
        node.incarnation().holdUp(SECOND);
        world.timeline.runFor(5 * SECOND);
        assertNobodyBlamed();
    }

    @Test
    void whileAllHaveTooMuchWorkOneThatCollectsGarbageIsNotFenced() {
        world.dice.endLongDelays();
        world.servers.forEach(server -> server.handicaps.workSlowdown = 500);
        world.timeline.runFor(5 * SECOND);
        stutter(100, 1000, 10);
        pause(List.of(node), 1500 * MILLI);
        world.timeline.runFor(SECOND);
        assertNobodyBlamed();
        world.servers.forEach(server -> server.handicaps.workSlowdown = 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {21, 50})
    void aDiskThatIsTooSlowForUpdatesIsFencedWithinTenSeconds(int millis) {
        node.handicaps.diskDelayNanos = millis * MILLI;
        within(9, () -> places() == 0 && state.layout().settled());
        node.handicaps.diskDelayNanos = 0;
    }

    @Test
    void aControllerThatHearsNobodyBlamesNobody() {
        followers(6).forEach(server -> server.incarnation().holdUp(20 * SECOND));
        world.timeline.runFor(30 * SECOND);
        assertNobodyBlamed();
    }

    @Test
    void whenMostNodesAreLostTheyAreRemovedInTheEnd() {
        List<Server> voters = world.control.voters();
        List<Server> lost = followers(6).stream()
                .sorted(Comparator.comparing(voters::contains))
                .limit(4)
                .toList();
        lost.forEach(Server::cutPower);
        within(60, () -> state.members().size() == 3);
        lost.forEach(Server::start);
    }

    @Test
    void aFencedControllerIsNotBlamedForItsLinkToASilentNode() {
        world.servers.stream()
                .filter(server -> !server.equals(node))
                .forEach(server -> server.drive().setFull(true));
        within(20, () -> state.nodes().fenced().size() == 6 && state.members().size() == 7);
        node.cutPower();
        world.servers.forEach(server -> server.drive().setFull(false));
        within(20, () -> state.member(node.name) == null);
        node.start();
    }

    @Test
    void aControllerThatIsHeldUpBlamesNobody() {
        leader().incarnation().holdUp(2 * SECOND);
        world.timeline.runFor(20 * SECOND);
        assertNobodyBlamed();
    }

    @Test
    void oneThatIsHeldUpForLongIsReplacedAndIsAloneBlamed() {
        Server held = leader();
        held.incarnation().holdUp(8 * SECOND);
        world.timeline.runFor(20 * SECOND);
        assertThat(decisions)
                .noneMatch(Decision.Remove.class::isInstance)
                .filteredOn(Decision.FenceKeepingHistory.class::isInstance)
                .containsExactly(new Decision.FenceKeepingHistory(held.name, true));
    }

    @Test
    void underAnOverloadThatSilencesAllByTurnsNobodyIsRemoved() {
        for (int turn = 0; turn < 200; turn++) {
            world.dice.pick(world.servers).incarnation().holdUp(world.dice.spread(100 * MILLI, 2500 * MILLI));
            world.timeline.runFor(200 * MILLI);
        }
        assertThat(state.members()).containsExactlyElementsOf(members);
    }

    /** The owner finishes its epoch, but nobody hears of it in time. The model then finds each event applied once. */
    @Test
    void ofTwoAttemptsThatFinishOneCounts() {
        node = followerWithoutProducers();
        Server controller = leader();
        Map<Server, ToController.Prepared> finished = new LinkedHashMap<>();
        long[] redone = new long[state.partitions()];
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (!(message instanceof ToController.Prepared prepared)) return;
                if (!finished.isEmpty() && prepared.epoch() > finished.get(node).epoch()) {
                    finished.putIfAbsent(from, prepared);
                    if (!from.equals(node)) prepared.touched().forEach(t -> redone[t.partition()] += t.records());
                } else if (from.equals(node) && prepared.touched().stream().anyMatch(t -> t.records() > 0)) {
                    finished.put(node, prepared);
                    world.network.cut(node, controller);
                }
            }
        });
        within(10, () -> !finished.isEmpty());
        ToController.Prepared first = finished.get(node);
        within(3, () -> state.committed() >= first.epoch());
        for (ToController.Touched touched : first.touched()) {
            assertThat(owner(touched.partition())).isNotEqualTo(node);
            if (touched.records() == 0)
                assertThat(finished.get(owner(touched.partition())).touched())
                        .as("updates are in the very next epoch")
                        .anyMatch(t -> t.partition() == touched.partition());
        }
        world.network.mend(node, controller);

        int partition = first.touched().stream()
                .filter(t -> t.records() > 0)
                .findFirst()
                .orElseThrow()
                .partition();
        assertThat(finished.get(owner(partition)).touched()).anyMatch(t -> t.partition() == partition);
        within(1, () -> first.touched().stream().allMatch(t -> t.records() == 0 || redone[t.partition()] > 0));
        assertThat(state.recentlyCommitted(first.epoch())).isFalse();
        assertThat(state.members()).containsExactlyElementsOf(members);
    }

    /** Events that come through a node that is cut off are folded only once their producer has given that node up. */
    private Server followerWithoutProducers() {
        List<Server> idle = new ArrayList<>(followers(6));
        world.watch(new Watcher() {
            @Override
            public void sent(Server from, Server to, Message message) {
                if (message instanceof ToController.Report report
                        && !report.input().ranges().isEmpty()) idle.remove(from);
            }
        });
        world.timeline.runFor(2 * SECOND);
        return idle.getFirst();
    }

    private void stutter(int pauseMillis, int periodMillis, int seconds) {
        for (int at = 0; at < seconds * 1000; at += periodMillis) {
            pause(List.of(node), pauseMillis * MILLI);
            world.timeline.runFor((periodMillis - pauseMillis) * MILLI);
        }
    }

    private void pause(List<Server> servers, long nanos) {
        servers.forEach(server -> server.setPaused(true));
        world.timeline.runFor(nanos);
        servers.forEach(server -> server.setPaused(false));
    }

    private void assertNobodyBlamed() {
        assertThat(decisions).noneMatch(d -> d instanceof Decision.FenceKeepingHistory || d instanceof Decision.Remove);
    }

    private List<Server> followers(int count) {
        return world.servers.stream()
                .filter(server -> !server.equals(leader()))
                .limit(count)
                .toList();
    }

    private IntStream partitions() {
        return IntStream.range(0, state.partitions());
    }

    private long places() {
        return partitions()
                .filter(p -> state.placement(p).assigned().names().contains(node.name))
                .count();
    }
}
