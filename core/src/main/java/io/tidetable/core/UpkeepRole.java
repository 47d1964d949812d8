package io.tidetable.core;

import io.tidetable.core.history.CatchUp;
import io.tidetable.core.history.DiskPurge;
import io.tidetable.core.history.HistoryReplicator;
import io.tidetable.core.history.Scrub;
import io.tidetable.core.member.Context;

/** Drops the history that this disk no longer needs, fetches what it has missed, and checks the rest. Nothing waits for it. */
final class UpkeepRole implements Role {
    final Scrub scrub;
    private final HistoryReplicator replicator;
    private final DiskPurge purge;
    private final CatchUp catchUp;

    UpkeepRole(Context context, ReplicaRole rows, UpdateRole log) {
        replicator = rows.replicator;
        scrub = new Scrub(context, rows.audit, log.copies::snapshot, rows.replicas::loadsAreAwaited);
        catchUp = new CatchUp(context, replicator, rows.replicas::hasRows, rows.replicas::isLevel);
        purge = new DiskPurge(context, replicator, log.copies::purge);
    }

    @Override
    public void reconcile() {
        replicator.reconcile();
        catchUp.reconcile();
    }

    @Override
    public void beat() {
        scrub.beat();
        purge.beat();
        catchUp.beat();
    }
}
