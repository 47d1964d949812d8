package io.tidetable.consensus.voters;

import java.util.List;
import java.util.Optional;

/** Whether a new group may be founded, judged from one census. */
sealed interface Verdict {
    /** @param needed the voters whose machines must answer */
    record Wait(String why, List<Voter> needed) implements Verdict {}

    /**
     * @param founder the one node that acts, because it holds the winning log
     * @param source that log; absent for a new cluster
     * @param witnesses the offers that must all be spent on this group before it starts
     */
    record Found(Voter founder, Optional<Holding> source, long quorumId, VoterSet voterSet, List<Voter> witnesses)
            implements Verdict {}
}
