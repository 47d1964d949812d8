package io.tidetable.tools.backup.save;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupParts;
import io.tidetable.tools.backup.BackupSeries;
import io.tidetable.tools.backup.DamagedBackupException;
import io.tidetable.tools.backup.FinishedBackup;
import io.tidetable.tools.backup.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import tools.jackson.core.JacksonException;

/**
 * Deletes a place's unfinished backups, all but the newest finished ones of one cluster, and the data that no backup needs any more.
 * It looks at every backup first, and deletes none if it cannot tell what one of them needs. For one use, on a place whose data
 * folder no other place shares.
 */
final class Pruner {
    private static final int DELETES_AT_ONCE = 16;

    private final BackupSeries series;
    private final BackupStore store;
    private final long cluster;
    private final Set<String> dropped = new HashSet<>();
    private final Set<String> needed = new HashSet<>();
    private int leftToKeep;

    Pruner(BackupSeries series, long cluster, int keep) {
        this.series = series;
        this.cluster = cluster;
        store = series.store();
        leftToKeep = keep;
    }

    /** Does nothing once a later backup than the given one has begun, since that one may be reusing any file. */
    void pruneAfter(String newest) throws IOException {
        NavigableSet<String> begun = series.begun();
        if (begun.higher(newest) != null) return;
        var kept = new KeptBackups(store);
        needed.addAll(kept.dataFiles());
        for (String name : begun.reversed()) {
            if (series.stopUnlessFinished(name)) dropped.add(name);
            else keepOrDrop(name, kept);
        }

        List<String> data = new ArrayList<>();
        for (String name : begun) for (String file : series.dataFiles(name)) if (!needed.contains(file)) data.add(file);
        // Manifests go first, so that no backup looks finished without its data.
        for (String name : dropped) store.delete(name + "/" + BackupManifest.FILE);
        Parallel.forEach(data, DELETES_AT_ONCE, store::delete);
        for (String name : dropped) Parallel.forEach(series.ownFiles(name), DELETES_AT_ONCE, store::delete);
    }

    private void keepOrDrop(String name, KeptBackups kept) throws IOException {
        FinishedBackup backup;
        try {
            backup = FinishedBackup.read(store.folder(name));
        } catch (DamagedBackupException e) {
            if (leftToKeep > 0 || !namesThisCluster(name))
                throw new IOException(e.getMessage() + ". Mend or delete " + store.describe(name), e);
            dropped.add(name);
            return;
        }
        if (backup.isOf(cluster) && leftToKeep-- <= 0 && !kept.isLinked(store.folder(name))) dropped.add(name);
        else needed.addAll(backup.dataFiles());
    }

    /** Damage does not make up a cluster's id, so an unchecked file is proof enough. */
    private boolean namesThisCluster(String damaged) throws IOException {
        try {
            return BackupParts.read(store.folder(damaged)).cluster() == cluster;
        } catch (JacksonException _) {
            return false;
        }
    }
}
