package io.tidetable.consensus.voters;

import io.tidetable.core.spi.cluster.ControlLog;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A Raft configuration.
 *
 * @param former the voters before a change that is under way, which need a majority of their own; otherwise empty
 */
public record VoterSet(List<Voter> voters, List<Voter> former) {
    public static final int VOTERS = ControlLog.VOTERS;
    public static final int MAJORITY = 3;
    public static final VoterSet NONE = of(List.of());

    public VoterSet {
        voters = sorted(voters);
        former = sorted(former);
    }

    public static VoterSet of(List<Voter> voters) {
        return new VoterSet(voters, List.of());
    }

    public List<Voter> all() {
        return Stream.concat(voters.stream(), former.stream()).distinct().toList();
    }

    public boolean has(long voterId) {
        return all().stream().anyMatch(voter -> voter.id() == voterId);
    }

    public boolean names(String node) {
        return all().stream().anyMatch(voter -> voter.node().equals(node));
    }

    public boolean stable() {
        return former.isEmpty();
    }

    public boolean majority(Predicate<Voter> counts) {
        return voters.stream().filter(counts).count() >= MAJORITY
                && (stable() || former.stream().filter(counts).count() >= MAJORITY);
    }

    private static List<Voter> sorted(List<Voter> voters) {
        return voters.stream()
                .sorted(Comparator.comparing(Voter::node).thenComparingLong(Voter::id))
                .toList();
    }
}
