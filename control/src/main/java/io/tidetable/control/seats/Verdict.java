package io.tidetable.control.seats;

import java.util.List;
import java.util.Optional;

/** Whether a new group may be founded, judged from one census. */
sealed interface Verdict {
    /** @param needed the seats whose machines must answer */
    record Wait(String why, List<Seat> needed) implements Verdict {}

    /**
     * @param founder the one node that acts, because it holds the winning log
     * @param source that log; absent for a new cluster
     * @param witnesses the offers that must all be spent on this group before it starts
     */
    record Found(Seat founder, Optional<Holding> source, long generation, Roster roster, List<Seat> witnesses)
            implements Verdict {}
}
