package io.tidetable.core;

import io.tidetable.core.epoch.EpochExecutor;
import io.tidetable.core.ingest.IngestService;
import io.tidetable.core.ingest.SourcePlanner;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Workers;

/** Takes events in, and runs epochs over this node's partitions. */
final class EpochRole implements Role {
    final IngestService ingest;
    final EpochExecutor executor;
    private final ClusterState state;
    private final Workers workers;
    private final SourcePlanner sources;
    private long tickedIn;
    private long lastTick;
    private long openedEpoch;
    private boolean bulkAlone;

    /** @param changed asks for all roles to be reconciled */
    EpochRole(Context context, Lease lease, ReplicaRole rows, UpdateRole log, Runnable changed) {
        state = context.state();
        workers = context.workers();
        ingest = new IngestService(
                context,
                lease,
                rows.programs,
                () -> log.updates.anyPending()
                        || !log.logs.allOpen()
                        || rows.checkpointer.awaitsEpochs()
                        || rows.replicas.spilling().awaitsEpochs(),
                log.updates::outOfRoom,
                log.updates::leavesRoomForSlowStreams);
        sources = new SourcePlanner(context);
        executor = new EpochExecutor(
                context, rows.programs, rows.replicas, log.updates, log.logs::allOpen, rows.replicator, changed);
    }

    @Override
    public void reconcile() {
        if (state.nextEpoch() > openedEpoch) workers.holdBackground(0);
        sources.reconcile();
        ingest.reconcile();
        executor.advance();
    }

    @Override
    public void beat() {
        ingest.review();
        executor.advance();
    }

    void receive(Peer from, ToExecutor message) {
        switch (message) {
            case ToExecutor.ForRow _ -> throw new IllegalArgumentException("not for a role: " + message);
            case ToExecutor.Tick tick -> {
                // Ticks come through different relays, so one that was given up may follow the next.
                if (tickedIn == state.routingVersion() && tick.tick() - lastTick < 0) return;
                tickedIn = state.routingVersion();
                lastTick = tick.tick();
                bulkAlone = tick.quotas().bulkAlone();
                ingest.gatedTables().ticked(tick.version());
                ingest.tick(tick);
            }
            case ToExecutor.Opening opening -> {
                // Bulk input that is alone is routed while an epoch runs, and has no live input to give way to.
                if (!bulkAlone) workers.holdBackground(state.intervalNanos());
                openedEpoch = opening.epoch().epoch();
                ingest.gatedTables().close(opening.closing());
                executor.open(opening.unpack(state.layout().owners()));
            }
            case ToExecutor.Records records -> executor.stage(from, records);
            case ToExecutor.FetchBlock fetch -> executor.answer(from, fetch);
            case ToExecutor.FetchedBlock fetched -> executor.fetched(from, fetched);
        }
    }
}
