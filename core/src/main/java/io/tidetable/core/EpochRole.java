package io.tidetable.core;

import io.tidetable.core.epoch.Intake;
import io.tidetable.core.epoch.Runner;
import io.tidetable.core.epoch.SourcePlanner;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToRunner;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;

/** Takes events in, and runs epochs over this node's partitions. */
final class EpochRole implements Role {
    final Intake intake;
    final Runner runner;
    private final ClusterState state;
    private final SourcePlanner sources;

    /** @param changed asks for all roles to be reconciled */
    EpochRole(Context context, Lease lease, ReplicaRole rows, UpdateRole log, Runnable changed) {
        state = context.state();
        intake = new Intake(
                context,
                lease,
                rows.programs,
                () -> log.updates.anyPending() || !log.logs.allOpen(),
                log.updates::outOfRoom,
                log.updates::leavesRoomForSlowStreams);
        sources = new SourcePlanner(context);
        runner =
                new Runner(context, rows.programs, rows.replicas, log.updates, log.logs::allOpen, rows.keeper, changed);
    }

    @Override
    public void reconcile() {
        sources.reconcile();
        intake.reconcile();
        runner.advance();
    }

    @Override
    public void beat() {
        intake.review();
        runner.advance();
    }

    void receive(Peer from, ToRunner message) {
        switch (message) {
            case ToRunner.Tick tick -> intake.tick(tick);
            case ToRunner.Opening opening ->
                runner.open(opening.unpack(state.layout().owners()));
            case ToRunner.Records records -> runner.stage(from, records);
        }
    }
}
