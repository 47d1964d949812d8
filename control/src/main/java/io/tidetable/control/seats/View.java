package io.tidetable.control.seats;

/** A position in one cluster's log, and the configuration in force there. */
public record View(long cluster, Position at, Roster roster) {
    public static final View NONE = new View(0, new Position(0, 0, 0), Roster.NONE);

    public boolean exists() {
        return cluster != 0;
    }

    public long generation() {
        return at.generation();
    }

    public boolean newerThan(View other) {
        return at.compareTo(other.at) > 0;
    }
}
