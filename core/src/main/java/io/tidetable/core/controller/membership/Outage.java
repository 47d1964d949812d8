package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Proposal;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator where a recovery's time went, from the first removal or fencing until an epoch commits again. */
public final class Outage {
    private static final Logger LOG = LoggerFactory.getLogger(Outage.class);

    private enum Phase {
        NONE,
        ASSIGNING,
        LOADING,
        RESUMING
    }

    private final LeaderContext context;
    private final ClusterState state;
    private final long[] millis = new long[Phase.values().length];
    private final LongConsumer timed;
    private Phase phase = Phase.NONE;
    private long sinceNanos;

    /** @param timed gets the time from each loss to the next commit */
    public Outage(LeaderContext context, LongConsumer timed) {
        this.timed = timed;
        this.context = context;
        state = context.state();
    }

    public void proposed(Proposal proposal) {
        if (phase == Phase.NONE
                && (has(proposal, Decision.Remove.class) || has(proposal, Decision.FenceKeepingHistory.class)))
            enter(Phase.ASSIGNING);
    }

    public void decided(Proposal proposal) {
        if (phase == Phase.ASSIGNING && state.layout().routable()) enter(Phase.LOADING);
        if (phase == Phase.LOADING && state.layout().settled()) enter(Phase.RESUMING);
        if (phase != Phase.RESUMING || !has(proposal, Decision.Commit.class)) return;
        enter(Phase.NONE);
        timed.accept(TimeUnit.MILLISECONDS.toNanos(LongStream.of(millis).skip(1).sum()));
        LOG.info(
                "recovered: {} ms to name new owners, {} ms to load and start logs, {} ms to the first commit",
                millis[Phase.ASSIGNING.ordinal()],
                millis[Phase.LOADING.ordinal()],
                millis[Phase.RESUMING.ordinal()]);
    }

    private void enter(Phase next) {
        long now = context.now();
        millis[phase.ordinal()] = TimeUnit.NANOSECONDS.toMillis(now - sinceNanos);
        sinceNanos = now;
        phase = next;
    }

    private static boolean has(Proposal proposal, Class<? extends Decision> kind) {
        return proposal.decisions().stream().anyMatch(kind::isInstance);
    }
}
