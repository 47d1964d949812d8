package io.tidetable.core.replica;

import io.tidetable.core.member.Programs;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.CommittedEpoch;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import java.util.Optional;

/**
 * The rows that had expired by the newest readable epoch. Sweeping is not in lineage, so each replica must free them by itself.
 *
 * @param program the job that ran that epoch. A later one may lack a timer that keeps a row for the epoch's readers.
 */
record Expired(CommittedEpoch asOf, Program program) {

    /** Empty if that job has just been replaced, and is not loaded here. */
    static Optional<Expired> now(ClusterState state, Programs programs) {
        CommittedEpoch whole = state.readable(1).getLast();
        return state.jobs().reversed().stream()
                .filter(job -> job.firstEpoch() <= whole.epoch())
                .findFirst()
                .map(job -> programs.all().get(job.number()))
                .map(program -> new Expired(whole, program));
    }

    /** For a load, as {@link Program#sweep}. A later epoch's checkpoint may be a later job's, and so is left as it is. */
    void free(Replica replica) {
        if (replica.restoredAt <= asOf.epoch()) program.sweep(replica.rows, asOf.timeMillis());
    }

    void sweepQuiet(Rows rows) {
        program.sweepQuiet(rows, asOf.epoch(), asOf.timeMillis());
    }

    void leaveOutOfBase(Replica replica) {
        program.noteExpired(replica.rows, asOf.epoch(), asOf.timeMillis());
    }
}
