package io.tidetable.core.controller.input;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.controller.context.Reports;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.FeedGate;
import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.input.Sources;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.jobs.Feed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Finds the copies of other jobs' tables that have fallen behind. A copy lags unless its feed has lately vouched for it, so the reason
 * does not matter: the follower or the upstream may have been down, the feed may be stuck, or the upstream's table may not be whole.
 */
final class LaggingCopies {
    /** However short the interval is, a feed needs a round trip to another job. */
    private static final long LEAST_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LeaderContext context;
    private final ClusterState state;

    /** By source: the committed copy has all changes that its table had by then. */
    private final Map<Integer, Long> coveredNanos = new HashMap<>();

    private long tickNanos;
    private long answeredTickNanos;

    LaggingCopies(LeaderContext context) {
        this.context = context;
        state = context.state();
    }

    void ticked(long nowNanos) {
        tickNanos = nowNanos;
    }

    /** Call with the answers to each tick. */
    void read(Reports reports) {
        answeredTickNanos = tickNanos;
        Catalog catalog = state.job().catalog();
        for (ToController.Report report : reports.byMember().values())
            for (Sources.Sent sent : report.age().outside().lag().sent())
                if (sent.stream().equals(Feed.STREAM) && catalog.fillsCopy(sent.source())) {
                    long next = state.stream(new StreamId(sent.source(), Feed.STREAM))
                            .next();
                    coveredNanos.merge(sent.source(), tickNanos - sent.ageNanosAt(next), Math::max);
                }
    }

    /** The sources of the lagging copies that the job looks up. Only nodes of this release say enough to tell. */
    List<Integer> awaited() {
        if (Format.V9.isAfter(state.format())) return List.of();
        Catalog catalog = state.job().catalog();
        return copies().stream()
                .filter(this::lags)
                .filter(copy -> context.program()
                        .map(program -> program.looksUp(catalog.tableIndex(copy.copy())))
                        .orElse(true))
                .map(copy -> catalog.sourceIndex(copy.source()))
                .toList();
    }

    /** P6: the copies that lag or are partly loaded, and all that the job derives from them. */
    List<Integer> unfinishedTables() {
        Optional<Program> program = context.program();
        return copies().stream()
                .filter(copy -> lags(copy) || FeedGate.isPartial(copy, state))
                .map(copy -> state.job().catalog().tableIndex(copy.copy()))
                .flatMap(table -> program.map(job -> job.downstreamOf(table)).orElse(List.of(table)).stream())
                .toList();
    }

    /** No feed runs during a restore, which closes the job in its own way. */
    private List<Feed> copies() {
        if (state.job().spec().restoring().isPresent()) return List.of();
        return state.job().catalog().feeds().followed().stream()
                .filter(Feed::fillsCopy)
                .toList();
    }

    private boolean lags(Feed copy) {
        Long covered = coveredNanos.get(state.job().catalog().sourceIndex(copy.source()));
        return covered == null || answeredTickNanos - covered > Math.max(LEAST_LAG_NANOS, 2 * state.intervalNanos());
    }
}
