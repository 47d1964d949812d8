package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.backup.BackupPart;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * What later backups in the same place need to know of an earlier one.
 *
 * @param jobs by name, as {@link JobBackup#allIn} gives them. Empty if the backup's format has no parts.
 */
public record FinishedBackup(SequencedMap<String, BackupParts> jobs) {
    public static FinishedBackup read(BackupStore folder) throws IOException {
        SequencedMap<String, BackupParts> jobs = new LinkedHashMap<>();
        for (JobBackup job : JobBackup.allIn(folder))
            if (job.manifest().hasParts()) jobs.put(job.name(), BackupParts.read(job.folder()));
        return new FinishedBackup(jobs);
    }

    public boolean isOf(long cluster) {
        return !jobs.isEmpty() && jobs.firstEntry().getValue().cluster() == cluster;
    }

    public List<String> dataFiles() {
        return jobs.values().stream()
                .flatMap(BackupParts::all)
                .flatMap(BackupPart::files)
                .toList();
    }
}
