package io.tidetable.core.controller.time;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.view.Problem;
import java.util.Optional;

/** What a restore that is under way means for epochs. */
public record Restore(ClusterState state) {
    /** The restore until its first epoch has committed, if its backup says what the batch time was. */
    Optional<Restoring> beginning() {
        return state.job().firstEpoch() > state.committed()
                ? state.job().spec().restoring().filter(restore -> restore.batchMillis() > 0)
                : Optional.empty();
    }

    public Optional<Problem> problem() {
        return state.job()
                .spec()
                .restoring()
                .map(
                        _ -> Problem.Code.RESTORE.fault(
                                "a restore has not finished, so the cluster takes no events or updates, and reads are marked stale. If it was interrupted, run it again"));
    }
}
