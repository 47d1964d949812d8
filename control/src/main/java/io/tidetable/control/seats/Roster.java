package io.tidetable.control.seats;

import io.tidetable.core.port.ControlLog;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A Raft configuration.
 *
 * @param former the seats before a change that is under way, which need a majority of their own; otherwise empty
 */
public record Roster(List<Seat> seats, List<Seat> former) {
    public static final int SEATS = ControlLog.SEATS;
    public static final int MAJORITY = 3;
    public static final Roster NONE = of(List.of());

    public Roster {
        seats = sorted(seats);
        former = sorted(former);
    }

    public static Roster of(List<Seat> seats) {
        return new Roster(seats, List.of());
    }

    public List<Seat> all() {
        return Stream.concat(seats.stream(), former.stream()).distinct().toList();
    }

    public boolean has(long seatId) {
        return all().stream().anyMatch(seat -> seat.id() == seatId);
    }

    public boolean names(String node) {
        return all().stream().anyMatch(seat -> seat.node().equals(node));
    }

    public boolean stable() {
        return former.isEmpty();
    }

    public boolean majority(Predicate<Seat> counts) {
        return seats.stream().filter(counts).count() >= MAJORITY
                && (stable() || former.stream().filter(counts).count() >= MAJORITY);
    }

    private static List<Seat> sorted(List<Seat> seats) {
        return seats.stream()
                .sorted(Comparator.comparing(Seat::node).thenComparingLong(Seat::id))
                .toList();
    }
}
