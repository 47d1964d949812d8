package io.tidetable.core.spi.cluster;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The nodes that may vote in the control log, and the rule that spreads the voters over their failure domains: no domain
 * has two voters more than a domain that still has a free candidate. Within that rule, voters share as few hosts as they can.
 */
public final class VoterCandidates {
    public static final VoterCandidates NONE = new VoterCandidates(List.of());

    /** More than any node is crowded by the four other voters. */
    public static final int ANY_CROWDING = ControlLog.VOTERS * ControlLog.VOTERS;

    /** @param domain empty for a node that shares its domain with no other */
    public record Candidate(String name, String address, String domain) {}

    private final Map<String, Candidate> byName = new TreeMap<>();

    public VoterCandidates(List<Candidate> nodes) {
        nodes.forEach(node -> byName.put(node.name, node));
    }

    public boolean contains(String node) {
        return byName.containsKey(node);
    }

    /** The candidates that are not among those voters. */
    public List<Candidate> free(Collection<String> voters) {
        return byName.values().stream()
                .filter(node -> !voters.contains(node.name))
                .toList();
    }

    /** A rank below {@link #ANY_CROWDING}: first by how many other voters are in the node's failure domain, and then on its host. */
    public int crowding(String node, Collection<String> voters) {
        Candidate candidate = byName.get(node);
        return candidate == null ? 0 : crowding(candidate, voters);
    }

    public int crowding(Candidate node, Collection<String> voters) {
        List<Candidate> neighbours = neighbours(node, voters);
        String host = Peer.hostOf(node.address);
        long onHost = neighbours.stream()
                .filter(other -> Peer.hostOf(other.address).equals(host))
                .count();
        return neighbours.size() * ControlLog.VOTERS + (int) onHost;
    }

    /**
     * The most crowded voter that has a free candidate which would be less crowded in its place.
     *
     * @param kept a voter that is never chosen, such as the leader
     */
    public Optional<Candidate> surplus(Collection<String> voters, String kept) {
        return among(voters)
                .filter(voter -> !voter.name.equals(kept))
                .filter(voter -> mayGiveWay(voter, voters, crowding(voter, voters)))
                .max(Comparator.comparingInt(voter -> crowding(voter, voters)));
    }

    /** The failure domain that has a majority of those voters, if they could be spread better. */
    public Optional<String> needlessMajority(Collection<String> voters) {
        return among(voters)
                .filter(voter -> {
                    int neighbours = neighbours(voter, voters).size();
                    return neighbours + 1 > ControlLog.VOTERS / 2
                            && mayGiveWay(voter, voters, neighbours * ControlLog.VOTERS);
                })
                .map(Candidate::domain)
                .findFirst();
    }

    /** Whether a free candidate, in the voter's place, would be less crowded than that. */
    private boolean mayGiveWay(Candidate voter, Collection<String> voters, int crowding) {
        List<String> others =
                voters.stream().filter(name -> !name.equals(voter.name)).toList();
        return crowding > 0 && free(voters).stream().anyMatch(node -> crowding(node, others) < crowding);
    }

    private List<Candidate> neighbours(Candidate node, Collection<String> voters) {
        if (node.domain.isEmpty()) return List.of();
        return voters.stream()
                .map(byName::get)
                .filter(other -> other != null && other.domain.equals(node.domain) && !other.equals(node))
                .toList();
    }

    private Stream<Candidate> among(Collection<String> voters) {
        return byName.values().stream().filter(node -> voters.contains(node.name));
    }
}
