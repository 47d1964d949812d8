package io.tidetable.core;

import io.tidetable.core.history.CopyAudit;
import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.member.Programs;
import io.tidetable.core.replica.Checkpointer;
import io.tidetable.core.replica.Replicas;

/** Has the rows of this node's partitions in memory, and their history on disk. */
final class ReplicaRole implements Role {
    final Programs programs;
    final HistoryReplicator replicator;
    final Replicas replicas;
    final Checkpointer checkpointer;
    final CopyAudit audit;

    /** @param changed asks for all roles to be reconciled */
    ReplicaRole(Context context, Lease lease, Runnable changed) {
        programs = new Programs(context, changed);
        replicator = new HistoryReplicator(context);
        replicas = new Replicas(context, lease, replicator, programs, changed);
        checkpointer = new Checkpointer(context, lease, replicas, replicator);
        audit = new CopyAudit(context, replicator);
    }

    @Override
    public void reconcile() {
        programs.reconcile();
        // The checkpoint of an accepted replay moves a replica's head, which must not pass for a replica that is
        // behind.
        checkpointer.reconcile();
        replicas.reconcile();
    }

    @Override
    public void beat() {
        replicas.tend();
        checkpointer.startDue();
    }
}
