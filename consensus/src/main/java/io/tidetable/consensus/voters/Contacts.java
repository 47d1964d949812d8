package io.tidetable.consensus.voters;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The voters that a node has heard of since it last saw a leader, and where their machines may be found. */
final class Contacts {
    private final Set<Voter> voters = new LinkedHashSet<>();

    /** By name, as each node last called this one. */
    private final Map<String, Voter> callers = new TreeMap<>();

    /** Where other nodes have met these contacts. Two nodes that have both moved can find each other only through a third. */
    private final Set<String> reportedAddresses = new TreeSet<>();

    void add(List<Voter> more) {
        voters.addAll(more);
    }

    void keepOnly(VoterSet voterSet) {
        voters.clear();
        voters.addAll(voterSet.all());
        callers.keySet().removeIf(node -> !voterSet.names(node));
        reportedAddresses.clear();
    }

    /** Notes where a node is. Returns whether it is one of the contacts, under another id than before. */
    boolean met(Voter caller) {
        List<Voter> own = named(caller.node());
        callers.put(caller.node(), caller);
        return !own.isEmpty() && !own.contains(caller);
    }

    List<Voter> callers() {
        return List.copyOf(callers.values());
    }

    /** Takes another node's {@link #callers}. */
    void reported(List<Voter> theirs) {
        addressesOfContacts(theirs).forEach(reportedAddresses::add);
    }

    List<Voter> named(String node) {
        return voters.stream().filter(voter -> voter.node().equals(node)).toList();
    }

    List<String> addresses() {
        return Stream.of(
                        voters.stream().map(Voter::address), addressesOfContacts(callers()), reportedAddresses.stream())
                .flatMap(addresses -> addresses)
                .distinct()
                .toList();
    }

    private Stream<String> addressesOfContacts(List<Voter> met) {
        return met.stream().filter(voter -> !named(voter.node()).isEmpty()).map(Voter::address);
    }
}
