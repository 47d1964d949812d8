package io.tidetable.core.spi.cluster;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The nodes that may vote in the control log, and the rule that spreads the voters over their failure domains: no domain
 * has two voters more than a domain that still has a free candidate.
 */
public final class VoterCandidates {
    public static final VoterCandidates NONE = new VoterCandidates(List.of());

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

    /** How many of those voters are in the node's failure domain, apart from the node itself. */
    public int neighbours(String node, Collection<String> voters) {
        Candidate candidate = byName.get(node);
        return candidate == null ? 0 : neighbours(candidate, voters);
    }

    public int neighbours(Candidate node, Collection<String> voters) {
        if (node.domain.isEmpty()) return 0;
        return (int) voters.stream()
                .map(byName::get)
                .filter(other -> other != null && other.domain.equals(node.domain) && !other.equals(node))
                .count();
    }

    /**
     * A voter of the most crowded domain, if the voters would be spread better with a free candidate in its place.
     *
     * @param kept a voter that is never chosen, such as the leader
     */
    public Optional<Candidate> surplus(Collection<String> voters, String kept) {
        return byName.values().stream()
                .filter(node -> voters.contains(node.name) && !node.name.equals(kept))
                .max(Comparator.comparingInt(node -> neighbours(node, voters)))
                .filter(voter -> {
                    int crowd = neighbours(voter, voters);
                    return crowd > 0 && free(voters).stream().anyMatch(node -> neighbours(node, voters) < crowd);
                });
    }

    /** The failure domain that has a majority of those voters, if they could be spread better. */
    public Optional<String> needlessMajority(Collection<String> voters) {
        return surplus(voters, "")
                .filter(voter -> neighbours(voter, voters) + 1 > ControlLog.VOTERS / 2)
                .map(Candidate::domain);
    }
}
