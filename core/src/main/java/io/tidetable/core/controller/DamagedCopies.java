package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Trio;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Gives a new term, on the same trio, to each partition whose copy a member has found damaged. The owner then repairs it. */
final class DamagedCopies {
    private final ClusterState state;
    private final Set<ToController.DamagedCopy> reported = new LinkedHashSet<>();

    DamagedCopies(ClusterState state) {
        this.state = state;
    }

    void reported(ToController.CopiesDamaged report) {
        reported.addAll(report.copies());
    }

    /** A partition that has lost a member gets its new term from the {@link Planner}. */
    List<Decision> newTerms() {
        List<Decision> decisions = new ArrayList<>();
        for (ToController.DamagedCopy copy : reported) {
            Trio trio = state.placement(copy.partition()).assigned();
            if (trio.term() == copy.term() && state.settled(copy.partition()))
                decisions.add(new Decision.Assign(copy.partition(), trio.names()));
        }
        reported.clear();
        return decisions;
    }
}
