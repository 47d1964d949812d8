package io.tidetable.control.seats;

import java.util.Comparator;

/** A place in the cluster's history. Each regroup starts a generation, with terms and indexes of its own. */
public record Position(long generation, long term, long index) implements Comparable<Position> {
    private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::generation)
            .thenComparingLong(Position::term)
            .thenComparingLong(Position::index);

    /** Where a generation's first snapshot stands. Ratis ignores the vote of a log that ends in term 0. */
    public static Position base(long generation) {
        return new Position(generation, 1, 1);
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
