package io.tidetable.core.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.controller.health.StalledLinks;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Grouping;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    private static final int PARTITIONS = 4096;
    private static final int SPREAD = 12;

    private final ClusterState state = new ClusterState();
    private Planner planner = planner(SPREAD);

    private static Planner planner(int spread) {
        return new Planner(spread, true, members -> members >= 5);
    }

    private void decide(List<? extends Decision> decisions) {
        assertThat(state.apply(new Proposal(state.version(), 0, List.copyOf(decisions))))
                .isTrue();
    }

    private void found(int nodes) {
        found(nodes, node -> "rack" + node % 6);
    }

    private void found(int nodes, IntFunction<String> domain) {
        decide(List.of(new Decision.Found(1, PARTITIONS, 500)));
        decide(IntStream.range(0, nodes)
                .mapToObj(i -> new Decision.Admit(
                        new Member(new Peer("n" + i, i, "n" + i), i == 0 ? 2 : 1, domain.apply(i), false)))
                .toList());
        decide(planner.repairs(state, StalledLinks.NONE));
        decide(IntStream.range(0, PARTITIONS)
                .mapToObj(p -> new Decision.Activate(p, 1, replicaSet(p)))
                .toList());
    }

    private List<String> replicaSet(int partition) {
        return state.placement(partition).assigned().names();
    }

    private List<Integer> ownedBy(String node) {
        return IntStream.range(0, PARTITIONS)
                .filter(p -> replicaSet(p).getFirst().equals(node))
                .boxed()
                .toList();
    }

    private void remove(List<String> nodes) {
        decide(nodes.stream()
                .map(node -> new Decision.Remove(state.member(node).peer()))
                .toList());
    }

    @Test
    void honoursWeightsDomainsAndTheSpreadOfFollowers() {
        found(100);

        assertThat(ownedBy("n0").size()).isBetween(80, 83);
        assertThat(ownedBy("n1").size()).isBetween(40, 41);
        assertThat(ownedBy("n1").stream()
                        .flatMap(p -> replicaSet(p).stream().skip(1))
                        .distinct()
                        .count())
                .isBetween(8L, (long) SPREAD);
        for (int p = 0; p < PARTITIONS; p++)
            assertThat(replicaSet(p).stream().map(node -> state.member(node).domain()))
                    .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aNarrowSpreadIsKeptExactly(int spread) {
        planner = planner(spread);
        found(20, _ -> "");

        assertThat(ownedBy("n1").stream()
                        .flatMap(p -> replicaSet(p).stream().skip(1))
                        .distinct())
                .hasSize(spread);
    }

    @Test
    void aDeadNodesPartitionsGoToManyOfItsFollowers() {
        found(100);
        Map<Integer, List<String>> before = ownedBy("n1").stream().collect(Collectors.toMap(p -> p, this::replicaSet));

        remove(List.of("n1"));
        decide(planner.repairs(state, StalledLinks.NONE));

        before.forEach(
                (partition, old) -> assertThat(replicaSet(partition).getFirst()).isIn(old.subList(1, 3)));
        assertThat(before.keySet().stream()
                        .map(p -> replicaSet(p).getFirst())
                        .distinct()
                        .count())
                .isGreaterThanOrEqualTo(8);
    }

    @Test
    void standbysTakeOverInTheRecordThatRemovesTheirOwner() {
        found(7);
        Map<Integer, List<String>> before = ownedBy("n1").stream().collect(Collectors.toMap(p -> p, this::replicaSet));

        decideWithRepairs(new Decision.Remove(state.member("n1").peer()));

        before.forEach((partition, old) -> assertThat(replicaSet(partition)).startsWith(old.get(1), old.get(2)));
        assertThat(before.keySet()).allMatch(state::needsRepair);
    }

    @Test
    void passingOverNeedsNoRepairAndIsUndoneByOneTerm() {
        found(7);
        List<List<String>> before =
                IntStream.range(0, PARTITIONS).mapToObj(this::replicaSet).toList();

        decideWithRepairs(new Decision.FenceKeepingHistory("n1", true));
        state.restore(state.snapshot());

        assertThat(IntStream.range(0, PARTITIONS)).noneMatch(p -> replicaSet(p).contains("n1") || state.needsRepair(p));
        decideWithRepairs(new Decision.Fence("n1", false));
        var succession = new Succession(state, SPREAD, true, StalledLinks.NONE);
        for (int p = 0; p < PARTITIONS; p++)
            assertThat(succession.replicaSet(p)).hasSameElementsAs(before.get(p));
    }

    @Test
    void replacingANodeOrLosingItsTemporaryReplicaCallsForRepair() {
        found(7);
        int partition = ownedBy("n1").getFirst();
        decideWithRepairs(new Decision.FenceKeepingHistory("n1", true));
        byte[] passedOver = state.snapshot();

        decideWithRepairs(new Decision.Fence("n1", true));
        assertThat(state.needsRepair(partition)).isTrue();

        state.restore(passedOver);
        decideWithRepairs(new Decision.Remove(
                state.temporaryReplicas(partition).getFirst().temporaryReplica()));
        assertThat(state.needsRepair(partition)).isTrue();
    }

    @Test
    void aReplacedNodeDoesNotCountAsACopyAgainWhenItReturnsBeforeTheRepair() {
        found(7);
        int partition = ownedBy("n1").getFirst();
        decideWithRepairs(new Decision.FenceKeepingHistory("n1", true));
        decideWithRepairs(new Decision.Fence("n1", true));
        decideWithRepairs(new Decision.Fence("n1", false));

        assertThat(state.claims(partition)).isEmpty();
        assertThat(state.needsRepair(partition)).isTrue();
    }

    @Test
    void aGroupedFailoverIsAFewDecisionsWithTheSameEffect() {
        found(7);
        List<Decision> record = new ArrayList<>(List.of(new Decision.FenceKeepingHistory("n1", true)));
        List<Decision.Assign> terms = planner.repairs(state.after(record), StalledLinks.NONE);
        record.addAll(terms);
        terms.forEach(term -> record.add(
                new Decision.Activate(term.partition(), 2, term.replicaSet().subList(0, 2))));
        byte[] before = state.snapshot();
        decide(record);
        byte[] after = state.snapshot();

        state.restore(before);
        decide(Grouping.of(record));

        assertThat(state.snapshot()).isEqualTo(after);
        assertThat(Grouping.of(record)).hasSizeLessThan(record.size() / 20);
    }

    private void decideWithRepairs(Decision aboutMember) {
        List<Decision> record = new ArrayList<>(List.of(aboutMember));
        record.addAll(planner.repairs(state.after(record), StalledLinks.NONE));
        decide(record);
    }

    @Test
    void aRestartOfAllEvensOutTheOwners() {
        found(7);
        decide(IntStream.range(0, PARTITIONS)
                .mapToObj(p ->
                        new Decision.Assign(p, replicaSet(p).stream().sorted().toList()))
                .toList());
        decide(IntStream.range(0, PARTITIONS)
                .mapToObj(p -> new Decision.Activate(p, 2, replicaSet(p)))
                .toList());
        assertThat(ownedBy("n0").size()).isGreaterThan(PARTITIONS / 2);
        List<Member> members = List.copyOf(state.members());

        remove(members.stream().map(Member::name).toList());
        decide(members.stream()
                .map(old -> new Decision.Admit(new Member(
                        new Peer(old.name(), old.peer().incarnation() + 100, old.name()), 1, old.domain(), false)))
                .toList());
        decide(planner.repairs(state, StalledLinks.NONE));

        assertThat(members).allMatch(member -> ownedBy(member.name()).size() < PARTITIONS / 5);
    }

    @Test
    void aZoneThatComesBackGetsACopyOfEveryPartitionAgain() {
        found(5, node -> "zone" + node / 2);
        decideWithRepairs(new Decision.Remove(state.member("n4").peer()));
        decide(List.of(new Decision.Admit(new Member(new Peer("n4", 100, "n4"), 1, "zone2", false))));
        Map<Integer, Decision> moves = new TreeMap<>();
        int rounds = 0;
        do {
            decide(List.copyOf(moves.values()));
            decide(IntStream.range(0, PARTITIONS)
                    .mapToObj(p -> new Decision.Activate(
                            p, state.placement(p).assigned().term(), replicaSet(p)))
                    .toList());
            moves.clear();
            new FollowerMoves(state, new Placer(state, SPREAD), state.nodes().fitMembers(), true, true).plan(moves);
            assertThat(++rounds).as("the moves end").isLessThan(100);
        } while (!moves.isEmpty());
        for (int p = 0; p < PARTITIONS; p++)
            assertThat(replicaSet(p).stream().map(node -> state.member(node).domain()))
                    .doesNotHaveDuplicates();
    }

    @Test
    void waitsForAWholeReplicaSetAndNamesIt() {
        found(7);
        List<String> lost = replicaSet(0);

        remove(lost);
        decide(planner.repairs(state, StalledLinks.NONE));

        assertThat(replicaSet(0)).isEqualTo(lost);
        assertThat(planner.awaited()).containsExactlyInAnyOrderElementsOf(lost);
    }
}
