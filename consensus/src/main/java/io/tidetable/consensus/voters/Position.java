package io.tidetable.consensus.voters;

import java.util.Comparator;

/** A place in the cluster's history. Each quorum recovery starts a new Raft group, with a quorum id, terms and indexes of its own. */
public record Position(long quorumId, long term, long index) implements Comparable<Position> {
    private static final Comparator<Position> ORDER = Comparator.comparingLong(Position::quorumId)
            .thenComparingLong(Position::term)
            .thenComparingLong(Position::index);

    /** Where a new group's first snapshot stands. Ratis ignores the vote of a log that ends in term 0. */
    public static Position base(long quorumId) {
        return new Position(quorumId, 1, 1);
    }

    @Override
    public int compareTo(Position other) {
        return ORDER.compare(this, other);
    }
}
