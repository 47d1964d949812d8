package io.tidetable.control.seats;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The seats that a node has heard of since it last saw a leader, and where their machines may be found. */
final class Contacts {
    private final Set<Seat> seats = new LinkedHashSet<>();
    private final Map<String, String> lastAddresses = new TreeMap<>();

    void add(List<Seat> more) {
        seats.addAll(more);
    }

    void keepOnly(Roster roster) {
        seats.clear();
        seats.addAll(roster.all());
        lastAddresses.keySet().removeIf(node -> !roster.names(node));
    }

    /** Notes where a node is. Returns whether it is one of the contacts, under another id than before. */
    boolean met(Seat caller) {
        List<Seat> own = named(caller.node());
        if (own.isEmpty()) return false;
        lastAddresses.put(caller.node(), caller.address());
        return !own.contains(caller);
    }

    List<Seat> seats() {
        return List.copyOf(seats);
    }

    List<Seat> named(String node) {
        return seats.stream().filter(seat -> seat.node().equals(node)).toList();
    }

    List<String> addresses() {
        return Stream.concat(seats.stream().map(Seat::address), lastAddresses.values().stream())
                .distinct()
                .toList();
    }
}
