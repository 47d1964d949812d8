package io.tidetable.core;

import io.tidetable.core.epoch.EpochExecutor;
import io.tidetable.core.ingest.IngestService;
import io.tidetable.core.ingest.SourcePlanner;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToExecutor;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.replica.Checkpointer;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Workers;
import io.tidetable.core.spi.meter.EpochStep;
import io.tidetable.core.wal.Updates;

/** Takes events in, and runs epochs over this node's partitions. */
final class EpochRole implements Role {
    final IngestService ingest;
    final EpochExecutor executor;
    private final Context context;
    private final ClusterState state;
    private final Workers workers;
    private final SourcePlanner sources;
    private final Checkpointer checkpointer;
    private final Updates updates;
    private long openedEpoch;
    private long tickNanos;
    private boolean bulkAlone;
    private boolean holdsBackground;

    /** @param changed asks for all roles to be reconciled */
    EpochRole(Context context, Lease lease, ReplicaRole rows, UpdateRole log, Runnable changed) {
        this.context = context;
        state = context.state();
        workers = context.workers();
        checkpointer = rows.checkpointer;
        updates = log.updates;
        ingest = new IngestService(
                context,
                lease,
                rows.programs,
                () -> log.updates.anyPending()
                        || !log.logs.allOpen()
                        || rows.checkpointer.awaitsEpochs()
                        || rows.replicas.spilling().awaitsEpochs(),
                () -> new ToController.Memory(
                        context.memoryFull(),
                        log.updates.outOfRoom(),
                        log.updates.leavesRoomForSlowStreams(),
                        rows.checkpointer.isBehind()));
        sources = new SourcePlanner(context);
        executor = new EpochExecutor(
                context, rows.programs, rows.replicas, log.updates, log.logs::allOpen, rows.replicator, changed);
    }

    @Override
    public void reconcile() {
        if (holdsBackground && state.nextEpoch() > openedEpoch) releaseBackground();
        sources.reconcile();
        ingest.reconcile();
        executor.advance();
    }

    /** After a late epoch the next tick is due at once, so there is no time between the two. */
    private void releaseBackground() {
        holdsBackground = false;
        boolean late = context.now() - tickNanos > state.intervalNanos();
        workers.holdBackground(late ? state.intervalNanos() : 0);
    }

    @Override
    public void beat() {
        ingest.review();
        executor.advance();
    }

    /** Takes what outlasts the sender's routing version. Call for each message, before {@link #receive}. */
    void keep(Peer from, long routingVersion, ToExecutor message) {
        if (message instanceof ToExecutor.ToKeeper kept) executor.keep(from, routingVersion, kept);
        if (message instanceof ToExecutor.Blocks blocks)
            blocks.large().forEach(block -> executor.keep(from, routingVersion, block));
    }

    void receive(Peer from, ToExecutor message) {
        switch (message) {
            case ToExecutor.Tick tick -> {
                tickNanos = context.now();
                context.host().passed(EpochStep.TICKED, state.nextEpoch(), 0);
                bulkAlone = tick.quotas().bulkAlone();
                ingest.gatedTables().ticked(tick.version());
                checkpointer.follow(tick.backpressure());
                updates.follow(tick.backpressure());
                ingest.tick(tick);
            }
            case ToExecutor.Opening opening -> {
                // Bulk input that is alone is routed while an epoch runs, and has no live input to give way to.
                holdsBackground = !bulkAlone;
                workers.holdBackground(
                        bulkAlone
                                ? 0
                                : Math.max(
                                        state.intervalNanos(),
                                        context.tuning().stallAfter().toNanos()));
                openedEpoch = opening.epoch().epoch();
                context.host().passed(EpochStep.OPENED, openedEpoch, 0);
                ingest.gatedTables().close(opening.closing());
                executor.open(opening.unpack(state.layout().owners()));
            }
            case ToExecutor.ToKeeper _ -> executor.advance();
            case ToExecutor.Records records -> executor.stage(from, records);
            case ToExecutor.FetchBlock fetch -> executor.answer(from, fetch);
            case ToExecutor.FetchedBlock fetched -> executor.fetched(from, fetched);
        }
    }
}
