package io.tidetable.consensus.voters;

import io.tidetable.core.spi.cluster.VoterCandidates;
import io.tidetable.core.spi.cluster.VoterCandidates.Candidate;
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
 * The leader's duty: it swaps dead and restarted voters for fresh ones, so that there are always five. While all five are
 * well, it moves one at a time out of a crowded failure domain, as {@link VoterCandidates} asks.
 */
final class VoterReplacement {
    /** Long enough for a quick restart, and for the candidates to fill up after a change of controller. */
    private static final long GRACE_MILLIS = 3000;
    /** Ratis refuses to change a majority at once. */
    private static final int CHANGES_AT_ONCE = 2;

    private final VoterHost host;
    private final RandomGenerator random;
    private final Map<Voter, Long> unfitSinceMillis = new HashMap<>();
    private final Map<String, Call.Request> nextRequests = new TreeMap<>();
    private VoterCandidates candidates = VoterCandidates.NONE;

    VoterReplacement(VoterHost host, RandomGenerator random) {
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
    boolean review(Census census, View known, Voter self, long nowMillis) {
        VoterSet voterSet = known.voterSet();
        nextRequests.clear();
        unfitSinceMillis.keySet().retainAll(voterSet.voters());
        List<Report> spares = census.reports().stream()
                .filter(report -> !voterSet.names(report.self().node())
                        && candidates.contains(report.self().node())
                        && (report.offersToVote() || invited(report, known)))
                .collect(Collectors.toCollection(ArrayList::new));

        Map<Voter, Report> successors = new LinkedHashMap<>();
        List<Voter> leaving = new ArrayList<>();
        for (Voter voter : voterSet.voters()) {
            Optional<Report> restarted = census.of(voter)
                    .filter(report -> census.gone(voter) && (report.offersToVote() || invited(report, known)));
            boolean overdue = overdue(voter, census, nowMillis);
            if (restarted.isPresent()) successors.put(voter, restarted.get());
            else if (overdue) leaving.add(voter);
        }
        List<String> voters = voterSet.voters().stream()
                .filter(voter -> !leaving.contains(voter))
                .map(Voter::node)
                .collect(Collectors.toCollection(ArrayList::new));
        for (Voter voter : leaving) {
            Optional<Report> spare = pickSpare(spares, voterSet, voters, VoterCandidates.ANY_CROWDING);
            if (spare.isEmpty()) continue;
            if (voter.equals(self)) host.resign();
            else {
                successors.put(voter, spare.get());
                spares.remove(spare.get());
                voters.add(spare.get().self().node());
            }
        }
        if (unfitSinceMillis.isEmpty()) successors.putAll(spread(spares, voterSet, voters, self));
        return replace(successors, known);
    }

    /** The move, if any, that spreads five sound voters better over the failure domains. */
    private Map<Voter, Report> spread(List<Report> spares, VoterSet voterSet, List<String> voters, Voter self) {
        Candidate surplus = candidates.surplus(voters, self.node()).orElse(null);
        if (surplus == null) return Map.of();
        Voter voter = voterSet.voters().get(voters.indexOf(surplus.name()));
        List<String> others =
                voters.stream().filter(name -> !name.equals(surplus.name())).toList();
        return pickSpare(spares, voterSet, others, candidates.crowding(surplus, voters))
                .map(spare -> Map.of(voter, spare))
                .orElse(Map.of());
    }

    /**
     * Of the spares that have answered, the least crowded one. A spare that has taken its invitation goes
     * first. If none will do, the next round asks others.
     *
     * @param crowd a spare's {@link VoterCandidates#crowding} must be less than this
     */
    private Optional<Report> pickSpare(List<Report> spares, VoterSet voterSet, List<String> voters, int crowd) {
        Optional<Report> best = spares.stream()
                .filter(spare -> candidates.crowding(spare.self().node(), voters) < crowd)
                .min(Comparator.comparing(Report::offersToVote)
                        .thenComparingInt(
                                spare -> candidates.crowding(spare.self().node(), voters)));
        if (best.isEmpty() && nextRequests.isEmpty()) probeSpares(voterSet, voters, crowd);
        return best;
    }

    /** Asks a few from each degree of crowding, since those in the emptiest domains may not answer. */
    private void probeSpares(VoterSet voterSet, List<String> voters, int crowd) {
        List<Candidate> free = new ArrayList<>(
                candidates.free(voterSet.voters().stream().map(Voter::node).toList()));
        Collections.shuffle(free, random);
        int[] asked = new int[crowd];
        for (Candidate node : free) {
            int crowding = candidates.crowding(node, voters);
            if (crowding < crowd && asked[crowding]++ < CHANGES_AT_ONCE)
                nextRequests.put(node.address(), new Call.Probe());
        }
    }

    /** Invites the successors, and adds those that have taken their invitations. Returns whether invitations wait to be sent. */
    private boolean replace(Map<Voter, Report> successors, View known) {
        List<Voter> voters = new ArrayList<>(known.voterSet().voters());
        boolean inviting = false;
        for (var change : successors.entrySet().stream().limit(CHANGES_AT_ONCE).toList()) {
            Voter successor = change.getValue().self();
            if (change.getValue().offersToVote()) {
                nextRequests.put(successor.address(), new Call.Invite(successor.id(), known));
                inviting = true;
            } else if (!voters.contains(successor)) voters.set(voters.indexOf(change.getKey()), successor);
        }
        if (voters.equals(known.voterSet().voters())) return inviting;
        // The change supersedes this configuration, and with it any invitation made under it.
        nextRequests.clear();
        host.reconfigure(voters);
        return false;
    }

    private boolean overdue(Voter voter, Census census, long nowMillis) {
        if (census.of(voter).isPresent() && !census.gone(voter) && candidates.contains(voter.node())) {
            unfitSinceMillis.remove(voter);
            return false;
        }
        return nowMillis - unfitSinceMillis.computeIfAbsent(voter, unfit -> nowMillis) >= GRACE_MILLIS;
    }

    private static boolean invited(Report report, View known) {
        return report.phase() == Phase.VOTING
                && report.holding(report.self().id())
                        .filter(held -> held.under().equals(known))
                        .isPresent();
    }
}
