package io.tidetable.consensus.voters;

import java.util.List;
import java.util.Optional;

/**
 * A node's answer to every call.
 *
 * @param self its current voter id, in whatever phase; every other id that it ever had is gone for good
 * @param cluster 0 if its disk belongs to none
 * @param blank whether it has no trace of ever having been in a cluster
 * @param callers where other nodes were when they last called this one
 * @param founding the quorum that it is founding, or 0
 * @param diskFault why its disk cannot be used; empty if it can
 */
public record Report(
        Voter self,
        Phase phase,
        boolean leading,
        long cluster,
        boolean blank,
        Ledger ledger,
        List<Holding> holdings,
        List<Voter> callers,
        long founding,
        String diskFault,
        String problem) {
    Optional<Holding> holding(long voterId) {
        return holdings.stream().filter(held -> held.voter() == voterId).findAny();
    }

    boolean offersToVote() {
        return phase == Phase.FREE && diskFault.isEmpty();
    }
}
