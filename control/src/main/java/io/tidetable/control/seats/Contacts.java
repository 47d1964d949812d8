package io.tidetable.control.seats;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The seats that a node has heard of since it last saw a leader, and where their machines may be found. */
final class Contacts {
    private final Set<Seat> seats = new LinkedHashSet<>();

    /** By name, as each node last called this one. */
    private final Map<String, Seat> callers = new TreeMap<>();

    /** Where other nodes have met these contacts. Two nodes that have both moved can find each other only through a third. */
    private final Set<String> reportedAddresses = new TreeSet<>();

    void add(List<Seat> more) {
        seats.addAll(more);
    }

    void keepOnly(Roster roster) {
        seats.clear();
        seats.addAll(roster.all());
        callers.keySet().removeIf(node -> !roster.names(node));
        reportedAddresses.clear();
    }

    /** Notes where a node is. Returns whether it is one of the contacts, under another id than before. */
    boolean met(Seat caller) {
        List<Seat> own = named(caller.node());
        callers.put(caller.node(), caller);
        return !own.isEmpty() && !own.contains(caller);
    }

    List<Seat> callers() {
        return List.copyOf(callers.values());
    }

    /** Takes another node's {@link #callers}. */
    void reported(List<Seat> theirs) {
        addressesOfContacts(theirs).forEach(reportedAddresses::add);
    }

    List<Seat> named(String node) {
        return seats.stream().filter(seat -> seat.node().equals(node)).toList();
    }

    List<String> addresses() {
        return Stream.of(seats.stream().map(Seat::address), addressesOfContacts(callers()), reportedAddresses.stream())
                .flatMap(addresses -> addresses)
                .distinct()
                .toList();
    }

    private Stream<String> addressesOfContacts(List<Seat> met) {
        return met.stream().filter(seat -> !named(seat.node()).isEmpty()).map(Seat::address);
    }
}
