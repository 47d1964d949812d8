package io.tidetable.consensus.voters;

/** A position in one cluster's log, and the configuration in force there. */
public record View(long cluster, Position at, VoterSet voterSet) {
    public static final View NONE = new View(0, new Position(0, 0, 0), VoterSet.NONE);

    public boolean exists() {
        return cluster != 0;
    }

    public long quorumId() {
        return at.quorumId();
    }

    public boolean newerThan(View other) {
        return at.compareTo(other.at) > 0;
    }
}
