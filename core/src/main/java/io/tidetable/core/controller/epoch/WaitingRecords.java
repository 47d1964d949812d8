package io.tidetable.core.controller.epoch;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which stages in event time had records waiting for them when the last epoch committed. */
public final class WaitingRecords {
    private final ClusterState state;

    /** The numbers of the tables in which records wait. Null until this controller has committed an epoch. */
    private @Nullable Set<Integer> tables;

    WaitingRecords(ClusterState state) {
        this.state = state;
    }

    void committed(Collection<ToController.Prepared> reports) {
        tables = reports.stream()
                .flatMap(report -> report.timers().heldTables().stream())
                .collect(Collectors.toSet());
    }

    /** A controller that does not know yet says that there may be some. */
    public boolean mayBeIn(String heldTable) {
        return tables == null || tables.contains(state.job().catalog().tableIndex(heldTable));
    }
}
