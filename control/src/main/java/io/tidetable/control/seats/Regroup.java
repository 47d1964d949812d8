package io.tidetable.control.seats;

import java.util.Comparator;
import java.util.List;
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
final class Regroup {
    private record Copy(Seat holder, Holding holding) {}

    private Regroup() {}

    /** Takes every answer, of whatever cluster: any trace of one rules out a new one. */
    static Verdict ofNewCluster(Census census, List<String> founders) {
        for (Report report : census.reports()) {
            if (report.blank()) continue;
            String theirs = report.cluster() == 0 || report.problem().isEmpty() ? "" : ": " + report.problem();
            return waiting("waiting to be admitted, since " + report.self() + " has been in a cluster" + theirs);
        }
        List<String> missing = founders.stream()
                .filter(address -> Optional.ofNullable(census.answers().get(address))
                        .filter(Report::offersSeat)
                        .isEmpty())
                .toList();
        if (!missing.isEmpty())
            return waiting(
                    "no seed that answers has been in a cluster, and a new one needs its first five seeds; waiting for "
                            + String.join(", ", missing));
        List<Seat> seats =
                founders.stream().map(census.answers()::get).map(Report::self).toList();
        if (seats.stream().map(Seat::node).distinct().count() < Roster.SEATS)
            return waiting("the first five seeds need five different node names, but are " + names(seats));
        return new Verdict.Found(seats.getFirst(), Optional.empty(), nextGeneration(census), Roster.of(seats), seats);
    }

    /**
     * Takes the answers from within one cluster. A retired machine may stop or fail at any time, so its log and its offer are used
     * only if the others cannot do without them.
     */
    static Verdict ofSurvivors(Census census, long cluster, View known, Predicate<Seat> retired) {
        // The holder of the winning log must write a promise, so a disk that fails counts as one that did not answer.
        Census sound = census.without(report -> !report.diskFault().isEmpty());
        Function<Seat, Optional<String>> obstacle = seat -> obstacle(seat, census, retired);
        Verdict verdict = judge(sound.without(report -> retired.test(report.self())), cluster, known, obstacle);
        return verdict instanceof Verdict.Found ? verdict : judge(sound, cluster, known, obstacle);
    }

    /** @param obstacle why a seat's machine must be waited for, if it must */
    private static Verdict judge(Census census, long cluster, View known, Function<Seat, Optional<String>> obstacle) {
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
                .filter(under -> under.cluster() == cluster && under.generation() > newest.generation());
        List<Seat> needed = Stream.concat(Stream.of(newest), promised)
                .flatMap(view -> view.roster().all().stream())
                .distinct()
                .toList();
        List<String> awaited = needed.stream()
                .flatMap(seat -> obstacle.apply(seat).stream())
                .distinct()
                .toList();
        if (!awaited.isEmpty())
            return new Verdict.Wait(
                    "the control group has no leader; waiting for " + String.join("; ", awaited), needed);

        Predicate<Seat> vouches = seat -> census.of(seat)
                .flatMap(report -> report.holding(seat.id()))
                .filter(held -> held.intact() && held.under().generation() == newest.generation())
                .isPresent();
        if (best.isEmpty() || known.newerThan(log) || !newest.roster().majority(vouches))
            return new Verdict.Wait(refusal(newest.roster(), vouches), needed);

        Seat founder = best.get().holder();
        // A retired machine's seat stays, empty, until the leader can fill it.
        List<Seat> seats = log.roster().seats().stream()
                .map(seat -> offer(seat, census).orElse(seat))
                .toList();
        List<Seat> witnesses = Stream.concat(
                        Stream.of(founder), needed.stream().flatMap(seat -> offer(seat, census).stream()))
                .distinct()
                .toList();
        return new Verdict.Found(founder, best.map(Copy::holding), nextGeneration(census), Roster.of(seats), witnesses);
    }

    static String names(List<Seat> seats) {
        return seats.stream().map(Seat::toString).distinct().collect(Collectors.joining(", "));
    }

    private static Optional<String> obstacle(Seat seat, Census census, Predicate<Seat> retired) {
        Report report = census.of(seat).orElse(null);
        if (report != null && report.phase() != Phase.FREE) return Optional.of(seat + ", which still holds a seat");
        if (retired.test(seat)) return Optional.empty();
        if (report == null) return Optional.of(seat + ", which does not answer (retire it if it is gone for good)");
        return report.offersSeat()
                ? Optional.empty()
                : Optional.of(seat + ", whose disk fails (" + report.diskFault() + ")");
    }

    private static Optional<Seat> offer(Seat seat, Census census) {
        return census.of(seat).filter(Report::offersSeat).map(Report::self);
    }

    private static String refusal(Roster roster, Predicate<Seat> vouches) {
        List<Seat> lost = roster.all().stream().filter(vouches.negate()).toList();
        String cause = roster.majority(vouches)
                ? "the voters' disks are older than what is known to have been committed"
                : "no majority of voters can vouch for the log; it is lost or damaged on " + names(lost);
        return "refusing to go on, because committed records may be lost: " + cause;
    }

    private static long nextGeneration(Census census) {
        return 1
                + holdings(census)
                        .mapToLong(held -> held.under().generation())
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
