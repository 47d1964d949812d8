package io.tidetable.control.seats;

import io.tidetable.core.port.VoterCandidates;
import io.tidetable.core.port.VoterCandidates.Candidate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The leader's duty: it swaps dead and restarted seats for fresh ones, so that there are always five. While all five are
 * well, it moves one at a time out of a crowded failure domain, as {@link VoterCandidates} asks.
 */
final class Reseating {
    /** Long enough for a quick restart, and for the candidates to fill up after a change of controller. */
    private static final long GRACE_MILLIS = 3000;
    /** Ratis refuses to change a majority at once. */
    private static final int CHANGES_AT_ONCE = 2;

    private final SeatHost host;
    private final RandomGenerator random;
    private final Map<Seat, Long> unfitSinceMillis = new HashMap<>();
    private final Map<String, Call.Request> nextRequests = new TreeMap<>();
    private VoterCandidates candidates = VoterCandidates.NONE;

    Reseating(SeatHost host, RandomGenerator random) {
        this.host = host;
        this.random = random;
    }

    void candidates(VoterCandidates nodes) {
        candidates = nodes;
    }

    /** What to send beside the probes of the voters. */
    Map<String, Call.Request> requests() {
        return nextRequests;
    }

    void reset() {
        unfitSinceMillis.clear();
        nextRequests.clear();
    }

    /** Acts on a census taken under this committed configuration. Returns whether invitations wait to be sent. */
    boolean review(Census census, View known, Seat self, long nowMillis) {
        Roster roster = known.roster();
        nextRequests.clear();
        unfitSinceMillis.keySet().retainAll(roster.seats());
        List<Report> spares = census.reports().stream()
                .filter(report -> !roster.names(report.self().node())
                        && candidates.contains(report.self().node())
                        && (report.offersSeat() || invited(report, known)))
                .collect(Collectors.toCollection(ArrayList::new));

        Map<Seat, Report> successors = new LinkedHashMap<>();
        List<Seat> leaving = new ArrayList<>();
        for (Seat seat : roster.seats()) {
            Optional<Report> restarted = census.of(seat)
                    .filter(report -> census.gone(seat) && (report.offersSeat() || invited(report, known)));
            boolean overdue = overdue(seat, census, nowMillis);
            if (restarted.isPresent()) successors.put(seat, restarted.get());
            else if (overdue) leaving.add(seat);
        }
        List<String> voters = roster.seats().stream()
                .filter(seat -> !leaving.contains(seat))
                .map(Seat::node)
                .collect(Collectors.toCollection(ArrayList::new));
        for (Seat seat : leaving) {
            Optional<Report> spare = pickSpare(spares, roster, voters, Roster.SEATS);
            if (spare.isEmpty()) continue;
            if (seat.equals(self)) host.resign();
            else {
                successors.put(seat, spare.get());
                spares.remove(spare.get());
                voters.add(spare.get().self().node());
            }
        }
        if (unfitSinceMillis.isEmpty()) successors.putAll(spread(spares, roster, voters, self));
        return replace(successors, known);
    }

    /** The move, if any, that spreads five sound voters better over the failure domains. */
    private Map<Seat, Report> spread(List<Report> spares, Roster roster, List<String> voters, Seat self) {
        Candidate surplus = candidates.surplus(voters, self.node()).orElse(null);
        if (surplus == null) return Map.of();
        Seat seat = roster.seats().get(voters.indexOf(surplus.name()));
        return pickSpare(spares, roster, voters, candidates.neighbours(surplus, voters))
                .map(spare -> Map.of(seat, spare))
                .orElse(Map.of());
    }

    /**
     * Of the spares that have answered, one in the domain with the fewest voters. A spare that has taken its invitation goes
     * first. If none will do, the next round asks others.
     *
     * @param crowd a spare's domain must have fewer voters than this
     */
    private Optional<Report> pickSpare(List<Report> spares, Roster roster, List<String> voters, int crowd) {
        Optional<Report> best = spares.stream()
                .filter(spare -> candidates.neighbours(spare.self().node(), voters) < crowd)
                .min(Comparator.comparing(Report::offersSeat)
                        .thenComparingInt(
                                spare -> candidates.neighbours(spare.self().node(), voters)));
        if (best.isEmpty() && nextRequests.isEmpty()) probeSpares(roster, voters, crowd);
        return best;
    }

    /** Asks a few from each degree of crowding, since those in the emptiest domains may not answer. */
    private void probeSpares(Roster roster, List<String> voters, int crowd) {
        List<Candidate> free = new ArrayList<>(
                candidates.free(roster.seats().stream().map(Seat::node).toList()));
        Collections.shuffle(free, random);
        int[] asked = new int[crowd];
        for (Candidate node : free) {
            int neighbours = candidates.neighbours(node, voters);
            if (neighbours < crowd && asked[neighbours]++ < CHANGES_AT_ONCE)
                nextRequests.put(node.address(), new Call.Probe());
        }
    }

    /** Invites the successors, and seats those that have taken their invitations. Returns whether invitations wait to be sent. */
    private boolean replace(Map<Seat, Report> successors, View known) {
        List<Seat> seats = new ArrayList<>(known.roster().seats());
        boolean inviting = false;
        for (var change : successors.entrySet().stream().limit(CHANGES_AT_ONCE).toList()) {
            Seat successor = change.getValue().self();
            if (change.getValue().offersSeat()) {
                nextRequests.put(successor.address(), new Call.Invite(successor.id(), known));
                inviting = true;
            } else if (!seats.contains(successor)) seats.set(seats.indexOf(change.getKey()), successor);
        }
        if (seats.equals(known.roster().seats())) return inviting;
        // The change supersedes this configuration, and with it any invitation made under it.
        nextRequests.clear();
        host.reconfigure(seats);
        return false;
    }

    private boolean overdue(Seat seat, Census census, long nowMillis) {
        if (census.of(seat).isPresent() && !census.gone(seat) && candidates.contains(seat.node())) {
            unfitSinceMillis.remove(seat);
            return false;
        }
        return nowMillis - unfitSinceMillis.computeIfAbsent(seat, unfit -> nowMillis) >= GRACE_MILLIS;
    }

    private static boolean invited(Report report, View known) {
        return report.phase() == Phase.VOTING
                && report.holding(report.self().id())
                        .filter(held -> held.under().equals(known))
                        .isPresent();
    }
}
