package io.tidetable.consensus.voters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The cases that are too rare for the simulation to be relied on. Machine "a" once had voter 'a', and so on. */
final class QuorumRecoveryRulesTest {
    private static final long CLUSTER = 7;
    private static final VoterSet FIVE = VoterSet.of(voters("abcde"));
    private static final View FOUNDING = view(1, 1, 1, FIVE);

    private final Map<String, Report> answers = new TreeMap<>();
    private View known = View.NONE;
    private String failing = "";

    @Test
    void theHighestTermWinsOverALongerLog() {
        report("abcd", view(1, 2, 90, FIVE));
        report("e", view(1, 3, 10, FIVE));
        assertThat(found("").founder().node()).isEqualTo("e");
    }

    @Test
    void aChangeUnderWayNeedsTheMachinesOfBothSides() {
        View joint = view(1, 2, 9, new VoterSet(voters("abcdf"), voters("abcde")));
        report("abcd", joint);
        assertThat(waiting("")).contains("e (e), which does not answer", "f (f), which does not answer");

        report("ef", joint);
        assertThat(found("").voterSet().voters()).extracting(Voter::node).containsExactly("a", "b", "c", "d", "f");
        assertThat(found("").witnesses()).hasSize(6);
    }

    @Test
    void aChangeUnderWayNeedsAMajorityOfBothSidesToVouch() {
        report("abfg", view(1, 2, 9, new VoterSet(voters("abcfg"), voters("abcde"))));
        assertThat(waiting("cde")).contains("committed records may be lost");
    }

    @Test
    void aPromiseLeadsToFoundersThatNoReportedLogNames() {
        report("abcde", view(1, 2, 8, FIVE));
        report(
                "b",
                List.of(
                        held('b', view(1, 2, 8, FIVE)),
                        new Holding(1, view(2, 1, 1, VoterSet.of(voters("abcfg"))), View.NONE, true)));
        assertThat(waiting("")).contains("f (f)", "g (g)");

        report("fg", List.of());
        assertThat(found("").quorumId()).isEqualTo(3);
    }

    @Test
    void logsOlderThanAKnownCommitAreRefused() {
        report("abcde", view(1, 2, 8, FIVE));
        known = view(1, 3, 9, FIVE);
        assertThat(waiting("")).contains("older than what is known to have been committed");
    }

    @Test
    void aRetiredMachineKeepsAnEmptyVoterSoThatThereAreFive() {
        report("abc", view(1, 2, 8, FIVE));
        assertThat(found("de").voterSet().voters()).hasSize(5).containsAll(voters("de"));
        assertThat(found("de").witnesses()).hasSize(3);
    }

    @Test
    void aRetiredMachineThatAnswersNeitherFoundsNorVotes() {
        report("abcde", view(1, 2, 8, FIVE));
        assertThat(found("a").founder().node()).isEqualTo("b");
        assertThat(found("a").voterSet().voters()).containsAll(voters("a"));
    }

    @Test
    void aMachineWhoseDiskFailsIsAwaitedOrElseLeftOut() {
        failing = "af";
        report("abcde", view(1, 2, 8, FIVE));
        report("f", view(1, 2, 9, FIVE));
        assertThat(waiting("")).contains("a (a), whose disk fails");
        assertThat(found("a").witnesses()).extracting(Voter::node).containsExactly("b", "c", "d", "e");
    }

    @Test
    void aChangeThatALedgerKnowsToHaveEndedNeedsOnlyItsNewSide() {
        report("abcdf", view(1, 3, 9, new VoterSet(voters("abcdf"), voters("abcde"))));
        known = view(1, 3, 9, VoterSet.of(voters("abcdf")));
        assertThat(found("").witnesses()).hasSize(5);
    }

    @Test
    void anyTraceOfAClusterRulesOutANewOne() {
        List<String> founders = List.of("a", "b", "c", "d", "e");
        report("abcde", List.of());
        assertThat(QuorumRecovery.ofNewCluster(new Census(answers), founders, Map.of()))
                .isInstanceOf(Verdict.Found.class);
        report("e", FOUNDING);
        assertThat(QuorumRecovery.ofNewCluster(new Census(answers), founders, Map.of()))
                .isInstanceOf(Verdict.Wait.class);
    }

    private Verdict.Found found(String retired) {
        return (Verdict.Found) verdict(retired);
    }

    private String waiting(String retired) {
        return ((Verdict.Wait) verdict(retired)).why();
    }

    private Verdict verdict(String retired) {
        return QuorumRecovery.ofSurvivors(new Census(answers), CLUSTER, known, voter -> retired.contains(voter.node()));
    }

    private void report(String nodes, View log) {
        voters(nodes).forEach(voter -> report(voter.node(), List.of(held(voter.id(), log))));
    }

    private void report(String nodes, List<Holding> holdings) {
        boolean blank = holdings.isEmpty();
        for (Voter old : voters(nodes)) {
            Voter offer = new Voter(old.node(), old.address(), -old.id());
            answers.put(
                    old.address(),
                    new Report(
                            offer,
                            Phase.FREE,
                            false,
                            blank ? 0 : CLUSTER,
                            blank,
                            Ledger.EMPTY,
                            holdings,
                            List.of(),
                            0,
                            failing.contains(old.node()) ? "full" : "",
                            ""));
        }
    }

    private static Holding held(long voter, View log) {
        return new Holding(voter, FOUNDING, log, true);
    }

    private static View view(long quorumId, long term, long index, VoterSet voterSet) {
        return new View(CLUSTER, new Position(quorumId, term, index), voterSet);
    }

    private static List<Voter> voters(String nodes) {
        return nodes.chars()
                .mapToObj(name -> new Voter(Character.toString(name), Character.toString(name), name))
                .toList();
    }
}
