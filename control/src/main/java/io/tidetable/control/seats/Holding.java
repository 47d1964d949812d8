package io.tidetable.control.seats;

/**
 * What a disk keeps of a seat that its machine once accepted.
 *
 * @param under the group at the time: its founding, or the committed configuration of the invitation
 * @param log where the readable log ends; none if there never was one
 * @param intact false if something is known to be lost, so that it cannot vouch for the seat
 */
public record Holding(long seat, View under, View log, boolean intact) {
    /** Whether a later committed configuration has done without the seat, so that no regroup can ask for it. */
    boolean supersededBy(View committed) {
        return committed.generation() > under.generation()
                || (committed.newerThan(under) && !committed.roster().has(seat));
    }
}
