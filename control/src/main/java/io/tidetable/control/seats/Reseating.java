package io.tidetable.control.seats;

import io.tidetable.core.port.Peer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The leader's duty: it swaps dead and restarted seats for fresh ones, so that there are always five. */
final class Reseating {
    /** Long enough for a quick restart, and for the candidates to fill up after a change of controller. */
    private static final long GRACE_MILLIS = 3000;
    /** Ratis refuses to change a majority at once. */
    private static final int CHANGES_AT_ONCE = 2;

    private final SeatHost host;
    private final RandomGenerator random;
    private final Map<Seat, Long> unfitSinceMillis = new HashMap<>();
    private final Map<String, Call.Request> nextRequests = new TreeMap<>();
    private List<Peer> candidates = List.of();

    Reseating(SeatHost host, RandomGenerator random) {
        this.host = host;
        this.random = random;
    }

    void candidates(List<Peer> nodes) {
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
        Deque<Report> spares = census.reports().stream()
                .filter(report -> !roster.names(report.self().node())
                        && candidate(report.self())
                        && (report.offersSeat() || invited(report, known)))
                .sorted(Comparator.comparing(Report::offersSeat))
                .collect(Collectors.toCollection(ArrayDeque::new));

        Map<Seat, Report> successors = new LinkedHashMap<>();
        for (Seat seat : roster.seats()) {
            Optional<Report> restarted = census.of(seat)
                    .filter(report -> census.gone(seat) && (report.offersSeat() || invited(report, known)));
            boolean overdue = overdue(seat, census, nowMillis);
            if (restarted.isPresent()) successors.put(seat, restarted.get());
            else if (overdue) {
                if (spares.isEmpty()) probeSpare(roster);
                else if (seat.equals(self)) host.resign();
                else successors.put(seat, spares.remove());
            }
        }

        List<Seat> seats = new ArrayList<>(roster.seats());
        boolean inviting = false;
        for (var change : successors.entrySet().stream().limit(CHANGES_AT_ONCE).toList()) {
            Seat successor = change.getValue().self();
            if (change.getValue().offersSeat()) {
                nextRequests.put(successor.address(), new Call.Invite(successor.id(), known));
                inviting = true;
            } else if (!seats.contains(successor)) seats.set(seats.indexOf(change.getKey()), successor);
        }
        if (seats.equals(roster.seats())) return inviting;
        // The change supersedes this configuration, and with it any invitation made under it.
        nextRequests.clear();
        host.reconfigure(seats);
        return false;
    }

    private boolean overdue(Seat seat, Census census, long nowMillis) {
        if (census.of(seat).isPresent() && !census.gone(seat) && candidate(seat)) {
            unfitSinceMillis.remove(seat);
            return false;
        }
        return nowMillis - unfitSinceMillis.computeIfAbsent(seat, unfit -> nowMillis) >= GRACE_MILLIS;
    }

    private void probeSpare(Roster roster) {
        List<Peer> unseated =
                candidates.stream().filter(peer -> !roster.names(peer.name())).toList();
        if (!unseated.isEmpty())
            nextRequests.putIfAbsent(
                    unseated.get(random.nextInt(unseated.size())).address(), new Call.Probe());
    }

    private boolean candidate(Seat seat) {
        return candidates.stream().anyMatch(peer -> peer.name().equals(seat.node()));
    }

    private static boolean invited(Report report, View known) {
        return report.phase() == Phase.VOTING
                && report.holding(report.self().id())
                        .filter(held -> held.under().equals(known))
                        .isPresent();
    }
}
