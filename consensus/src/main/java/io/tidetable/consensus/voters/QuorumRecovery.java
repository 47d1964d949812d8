package io.tidetable.consensus.voters;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules for founding a group (R13).
 *
 * <p>A committed entry lies on three disks of a configuration. With all of its machines reporting and at most two disks
 * bad, one true copy is among the reports, and by Raft's election rule the highest term and index holds it too. If that
 * log names a newer configuration, the same is asked of that one.
 */
final class QuorumRecovery {
    private record Copy(Voter holder, Holding holding) {}

    private QuorumRecovery() {}

    /**
     * Takes every answer, of whatever cluster: any trace of one rules out a new one.
     *
     * @param absent by address, the names of founders whose voters stay in the group, unanswered, until the leader replaces them
     */
    static Verdict ofNewCluster(Census census, List<String> founders, Map<String, String> absent) {
        for (Report report : census.reports()) {
            if (report.blank()) continue;
            String theirs = report.cluster() == 0 || report.problem().isEmpty() ? "" : ": " + report.problem();
            return waiting("waiting to be admitted, since " + report.self() + " has been in a cluster" + theirs);
        }
        List<String> present = founders.stream()
                .filter(address -> !absent.containsKey(address))
                .toList();
        List<String> missing = present.stream()
                .filter(address -> Optional.ofNullable(census.answers().get(address))
                        .filter(Report::offersToVote)
                        .isEmpty())
                .toList();
        if (!missing.isEmpty())
            return waiting(
                    "no seed that answers has been in a cluster, and a new one needs its first five seeds; waiting for "
                            + String.join(", ", missing));
        List<Voter> offers =
                present.stream().map(census.answers()::get).map(Report::self).toList();
        List<Voter> voters = new ArrayList<>(offers);
        // Processes draw their ids at random, so none has one of these.
        absent.forEach((address, node) -> voters.add(new Voter(node, address, 1L + founders.indexOf(address))));
        if (voters.stream().map(Voter::node).distinct().count() < VoterSet.VOTERS)
            return waiting("the first five seeds need five different node names, but are " + names(voters));
        return new Verdict.Found(
                voters.getFirst(), Optional.empty(), nextQuorumId(census), VoterSet.of(voters), offers);
    }

    /**
     * Takes the answers from within one cluster. A retired machine may stop or fail at any time, so its log and its offer are used
     * only if the others cannot do without them.
     */
    static Verdict ofSurvivors(Census census, long cluster, View known, Predicate<Voter> retired) {
        // The holder of the winning log must write a promise, so a disk that fails counts as one that did not answer.
        Census sound = census.without(report -> !report.diskFault().isEmpty());
        Function<Voter, Optional<String>> obstacle = voter -> obstacle(voter, census, retired);
        Verdict verdict = judge(sound.without(report -> retired.test(report.self())), cluster, known, obstacle);
        return verdict instanceof Verdict.Found ? verdict : judge(sound, cluster, known, obstacle);
    }

    /** @param obstacle why a voter's machine must be waited for, if it must */
    private static Verdict judge(Census census, long cluster, View known, Function<Voter, Optional<String>> obstacle) {
        Optional<Copy> best = census.reports().stream()
                .flatMap(report -> report.holdings().stream().map(held -> new Copy(report.self(), held)))
                .filter(copy -> copy.holding().log().cluster() == cluster)
                .max(Comparator.comparing((Copy copy) -> copy.holding().log().at())
                        .thenComparing(copy -> copy.holder().node(), Comparator.reverseOrder()));
        View log = best.map(copy -> copy.holding().log()).orElse(View.NONE);
        // At the same position the ledger knows better: a log cannot tell whether the change before its last entry
        // committed.
        View newest = log.newerThan(known) ? log : known;

        // A promise to a later group means that it may have run, so its founders must be heard as well.
        Stream<View> promised = holdings(census)
                .map(Holding::under)
                .filter(under -> under.cluster() == cluster && under.quorumId() > newest.quorumId());
        List<Voter> needed = Stream.concat(Stream.of(newest), promised)
                .flatMap(view -> view.voterSet().all().stream())
                .distinct()
                .toList();
        List<String> awaited = needed.stream()
                .flatMap(voter -> obstacle.apply(voter).stream())
                .distinct()
                .toList();
        if (!awaited.isEmpty())
            return new Verdict.Wait(
                    "the control group has no leader; waiting for " + String.join("; ", awaited), needed);

        Predicate<Voter> vouches = voter -> census.of(voter)
                .flatMap(report -> report.holding(voter.id()))
                .filter(held -> held.intact() && held.under().quorumId() == newest.quorumId())
                .isPresent();
        if (best.isEmpty() || known.newerThan(log) || !newest.voterSet().majority(vouches))
            return new Verdict.Wait(refusal(newest.voterSet(), vouches), needed);

        Voter founder = best.get().holder();
        // A retired machine's voter stays in the group, unanswered, until the leader can replace it.
        List<Voter> voters = log.voterSet().voters().stream()
                .map(voter -> offer(voter, census).orElse(voter))
                .toList();
        List<Voter> witnesses = Stream.concat(
                        Stream.of(founder), needed.stream().flatMap(voter -> offer(voter, census).stream()))
                .distinct()
                .toList();
        return new Verdict.Found(
                founder, best.map(Copy::holding), nextQuorumId(census), VoterSet.of(voters), witnesses);
    }

    static String names(List<Voter> voters) {
        return voters.stream().map(Voter::toString).distinct().collect(Collectors.joining(", "));
    }

    private static Optional<String> obstacle(Voter voter, Census census, Predicate<Voter> retired) {
        Report report = census.of(voter).orElse(null);
        if (report != null && report.phase() != Phase.FREE) return Optional.of(voter + ", which is still a voter");
        if (retired.test(voter)) return Optional.empty();
        if (report == null) return Optional.of(voter + ", which does not answer (retire it if it is gone for good)");
        return report.offersToVote()
                ? Optional.empty()
                : Optional.of(voter + ", whose disk fails (" + report.diskFault() + ")");
    }

    private static Optional<Voter> offer(Voter voter, Census census) {
        return census.of(voter).filter(Report::offersToVote).map(Report::self);
    }

    private static String refusal(VoterSet voterSet, Predicate<Voter> vouches) {
        List<Voter> lost = voterSet.all().stream().filter(vouches.negate()).toList();
        String cause = voterSet.majority(vouches)
                ? "the voters' disks are older than what is known to have been committed"
                : "no majority of voters can vouch for the log; it is lost or damaged on " + names(lost);
        return "refusing to go on, because committed records may be lost: " + cause;
    }

    private static long nextQuorumId(Census census) {
        return 1
                + holdings(census)
                        .mapToLong(held -> held.under().quorumId())
                        .max()
                        .orElse(0);
    }

    private static Stream<Holding> holdings(Census census) {
        return census.reports().stream().flatMap(report -> report.holdings().stream());
    }

    private static Verdict waiting(String why) {
        return new Verdict.Wait(why, List.of());
    }
}
