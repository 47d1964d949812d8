package io.tidetable.consensus.voters;

/**
 * What a disk keeps of a voter that its machine once accepted.
 *
 * @param under the group at the time: its founding, or the committed configuration of the invitation
 * @param log where the readable log ends; none if there never was one
 * @param intact false if something is known to be lost, so that it cannot vouch for the voter
 */
public record Holding(long voter, View under, View log, boolean intact) {
    /** Whether a later committed configuration has done without the voter, so that no quorum recovery can ask for it. */
    boolean supersededBy(View committed) {
        return committed.quorumId() > under.quorumId()
                || (committed.newerThan(under) && !committed.voterSet().has(voter));
    }
}
