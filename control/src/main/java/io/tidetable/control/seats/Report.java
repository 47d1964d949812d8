package io.tidetable.control.seats;

import java.util.List;
import java.util.Optional;

/**
 * A node's answer to every call.
 *
 * @param self its current seat id, in whatever phase; every other id that it ever had is gone for good
 * @param cluster 0 if its disk belongs to none
 * @param blank whether it has no trace of ever having been in a cluster
 * @param callers where other nodes were when they last called this one
 * @param founding the generation that it is founding, or 0
 * @param diskFault why its disk cannot be used; empty if it can
 */
public record Report(
        Seat self,
        Phase phase,
        boolean leading,
        long cluster,
        boolean blank,
        Ledger ledger,
        List<Holding> holdings,
        List<Seat> callers,
        long founding,
        String diskFault,
        String problem) {
    Optional<Holding> holding(long seatId) {
        return holdings.stream().filter(held -> held.seat() == seatId).findAny();
    }

    boolean offersSeat() {
        return phase == Phase.FREE && diskFault.isEmpty();
    }
}
