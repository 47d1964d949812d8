package io.tidetable.control.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The cases that are too rare for the simulation to be relied on. Machine "a" once had seat 'a', and so on. */
final class RegroupRulesTest {
    private static final long CLUSTER = 7;
    private static final Roster FIVE = Roster.of(seats("abcde"));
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
        View joint = view(1, 2, 9, new Roster(seats("abcdf"), seats("abcde")));
        report("abcd", joint);
        assertThat(waiting("")).contains("e (e), which does not answer", "f (f), which does not answer");

        report("ef", joint);
        assertThat(found("").roster().seats()).extracting(Seat::node).containsExactly("a", "b", "c", "d", "f");
        assertThat(found("").witnesses()).hasSize(6);
    }

    @Test
    void aChangeUnderWayNeedsAMajorityOfBothSidesToVouch() {
        report("abfg", view(1, 2, 9, new Roster(seats("abcfg"), seats("abcde"))));
        assertThat(waiting("cde")).contains("committed records may be lost");
    }

    @Test
    void aPromiseLeadsToFoundersThatNoReportedLogNames() {
        report("abcde", view(1, 2, 8, FIVE));
        report(
                "b",
                List.of(
                        held('b', view(1, 2, 8, FIVE)),
                        new Holding(1, view(2, 1, 1, Roster.of(seats("abcfg"))), View.NONE, true)));
        assertThat(waiting("")).contains("f (f)", "g (g)");

        report("fg", List.of());
        assertThat(found("").generation()).isEqualTo(3);
    }

    @Test
    void logsOlderThanAKnownCommitAreRefused() {
        report("abcde", view(1, 2, 8, FIVE));
        known = view(1, 3, 9, FIVE);
        assertThat(waiting("")).contains("older than what is known to have been committed");
    }

    @Test
    void aRetiredMachineKeepsAnEmptySeatSoThatThereAreFive() {
        report("abc", view(1, 2, 8, FIVE));
        assertThat(found("de").roster().seats()).hasSize(5).containsAll(seats("de"));
        assertThat(found("de").witnesses()).hasSize(3);
    }

    @Test
    void aRetiredMachineThatAnswersNeitherFoundsNorGetsASeat() {
        report("abcde", view(1, 2, 8, FIVE));
        assertThat(found("a").founder().node()).isEqualTo("b");
        assertThat(found("a").roster().seats()).containsAll(seats("a"));
    }

    @Test
    void aMachineWhoseDiskFailsIsAwaitedOrElseLeftOut() {
        failing = "af";
        report("abcde", view(1, 2, 8, FIVE));
        report("f", view(1, 2, 9, FIVE));
        assertThat(waiting("")).contains("a (a), whose disk fails");
        assertThat(found("a").witnesses()).extracting(Seat::node).containsExactly("b", "c", "d", "e");
    }

    @Test
    void aChangeThatALedgerKnowsToHaveEndedNeedsOnlyItsNewSide() {
        report("abcdf", view(1, 3, 9, new Roster(seats("abcdf"), seats("abcde"))));
        known = view(1, 3, 9, Roster.of(seats("abcdf")));
        assertThat(found("").witnesses()).hasSize(5);
    }

    @Test
    void anyTraceOfAClusterRulesOutANewOne() {
        List<String> founders = List.of("a", "b", "c", "d", "e");
        report("abcde", List.of());
        assertThat(Regroup.ofNewCluster(new Census(answers), founders)).isInstanceOf(Verdict.Found.class);
        report("e", FOUNDING);
        assertThat(Regroup.ofNewCluster(new Census(answers), founders)).isInstanceOf(Verdict.Wait.class);
    }

    private Verdict.Found found(String retired) {
        return (Verdict.Found) verdict(retired);
    }

    private String waiting(String retired) {
        return ((Verdict.Wait) verdict(retired)).why();
    }

    private Verdict verdict(String retired) {
        return Regroup.ofSurvivors(new Census(answers), CLUSTER, known, seat -> retired.contains(seat.node()));
    }

    private void report(String nodes, View log) {
        seats(nodes).forEach(seat -> report(seat.node(), List.of(held(seat.id(), log))));
    }

    private void report(String nodes, List<Holding> holdings) {
        boolean blank = holdings.isEmpty();
        for (Seat old : seats(nodes)) {
            Seat offer = new Seat(old.node(), old.address(), -old.id());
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

    private static Holding held(long seat, View log) {
        return new Holding(seat, FOUNDING, log, true);
    }

    private static View view(long generation, long term, long index, Roster roster) {
        return new View(CLUSTER, new Position(generation, term, index), roster);
    }

    private static List<Seat> seats(String nodes) {
        return nodes.chars()
                .mapToObj(name -> new Seat(Character.toString(name), Character.toString(name), name))
                .toList();
    }
}
