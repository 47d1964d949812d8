package io.tidetable.core.controller.placement;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Gives a new term, on the same replica set, to each partition whose copy a member has found damaged. The owner then repairs it. */
public final class DamagedCopies {
    private final ClusterState state;
    private final Set<ToController.DamagedCopy> reported = new LinkedHashSet<>();

    public DamagedCopies(ClusterState state) {
        this.state = state;
    }

    public void reported(ToController.CopiesDamaged report) {
        reported.addAll(report.copies());
    }

    /** A partition that has lost a member gets its new term from the {@link Planner}. */
    public List<Decision> newTerms() {
        List<Decision> decisions = new ArrayList<>();
        for (ToController.DamagedCopy copy : reported) {
            ReplicaSet replicaSet = state.placement(copy.partition()).assigned();
            if (replicaSet.term() == copy.term() && state.settled(copy.partition()))
                decisions.add(new Decision.Assign(copy.partition(), replicaSet.names()));
        }
        reported.clear();
        return decisions;
    }
}
