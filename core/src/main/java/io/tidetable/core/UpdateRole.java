package io.tidetable.core;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToLog;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.wal.GroupCommit;
import io.tidetable.core.wal.OwnedLogs;
import io.tidetable.core.wal.Updates;
import io.tidetable.core.wal.copy.HiddenUpdates;
import io.tidetable.core.wal.copy.LogCopies;

/** Logs the updates of the partitions that this node owns, and keeps its copies of its replica sets' logs. */
final class UpdateRole implements Role {
    final LogCopies copies;
    final HiddenUpdates hidden;
    final OwnedLogs logs;
    final Updates updates;
    private final GroupCommit groupCommit;

    UpdateRole(Context context, Lease lease, ReplicaRole rows) {
        copies = new LogCopies(context, rows.audit::countsAsInSync);
        rows.replicator.onLineage(copies::lineageArrived);
        hidden = new HiddenUpdates(context, lease.spread());
        rows.replicator.onLineage(hidden::arrived);
        logs = new OwnedLogs(context, lease.spread(), rows.replicas);
        groupCommit = new GroupCommit(context);
        updates = new Updates(context, lease, rows.programs, rows.replicas, logs, groupCommit);
    }

    @Override
    public void reconcile() {
        logs.reconcile();
        groupCommit.reconcile();
        // Those that wait for a segment can go on only once their log has it.
        updates.reconcile();
        copies.reconcile();
        hidden.reconcile();
    }

    @Override
    public void beat() {
        logs.advance();
        updates.reconcile();
    }

    void receive(Peer from, long routingVersion, ToLog message) {
        switch (message) {
            case ToLog.ToCopy toCopy -> copies.receive(from, routingVersion, toCopy);
            case ToLog.Synced synced -> groupCommit.synced(from, synced);
            case ToLog.Fenced fenced -> {
                logs.fenced(from, fenced);
                updates.reconcile();
            }
            case ToLog.Started started -> logs.started(from, started);
        }
    }
}
