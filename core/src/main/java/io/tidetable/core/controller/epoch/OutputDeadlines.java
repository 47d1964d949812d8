package io.tidetable.core.controller.epoch;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.engine.OutputDeadline;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For how long the outputs keep their committed records, by the owners' reports on the last epoch. */
final class OutputDeadlines {
    private final ClusterState state;

    /** Null until this controller has made a commit. */
    private @Nullable List<OutputDeadline> reported;

    OutputDeadlines(ClusterState state) {
        this.state = state;
    }

    void committed(Collection<ToController.Prepared> reports) {
        reported = reports.stream()
                .flatMap(report -> report.outputDeadlines().stream())
                .toList();
    }

    /** When the newest committed record of the output with that table number is dropped, at the latest. */
    long last(int table) {
        if (reported != null) return OutputDeadline.last(reported, table);
        if (state.committed() == 0) return 0;
        long keptMillis = state.job().catalog().tables().get(table).expiryMillis();
        return state.committedMillis() + Math.min(keptMillis, Long.MAX_VALUE - state.committedMillis());
    }
}
