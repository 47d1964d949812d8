package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.core.state.Proposal;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator where a recovery's time went, from the first expulsion or passing over until an epoch commits again. */
final class Outage {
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
    private Phase phase = Phase.NONE;
    private long sinceNanos;

    Outage(LeaderContext context) {
        this.context = context;
        state = context.state();
    }

    void proposed(Proposal proposal) {
        if (phase == Phase.NONE && (has(proposal, Decision.Expel.class) || has(proposal, Decision.PassOver.class)))
            enter(Phase.ASSIGNING);
    }

    void decided(Proposal proposal) {
        if (phase == Phase.ASSIGNING && state.layout().routable()) enter(Phase.LOADING);
        if (phase == Phase.LOADING && state.layout().settled()) enter(Phase.RESUMING);
        if (phase != Phase.RESUMING || !has(proposal, Decision.Commit.class)) return;
        enter(Phase.NONE);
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
