package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.jobs.JobResources;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * The named jobs of a cluster's backup. Each has a whole backup of its own in {@code jobs/NAME}. The list is among the files
 * of main's backup, whose manifest is written last, so a backup that lacks a job is never taken for a finished one.
 */
public record BackupJobs(List<Entry> jobs) {
    private static final String FILE = "jobs.json";

    /** @param backup the {@link BackupManifest#id} of the job's own backup */
    public record Entry(String name, JobResources resources, String backup) {
        /** @throws IOException if the job's folder is missing, damaged or of another backup */
        public BackupManifest manifest(BackupStore clusterBackup) throws IOException {
            BackupStore folder = folderOf(clusterBackup, name);
            BackupManifest manifest = BackupManifest.read(folder);
            if (!manifest.id().equals(backup)) throw new DamagedBackupException(folder + " belongs to another backup");
            return manifest;
        }
    }

    public static BackupStore folderOf(BackupStore clusterBackup, String job) {
        return clusterBackup.folder("jobs/" + job);
    }

    /** Call once main's manifest has been read, which checks this file too. */
    public static BackupJobs read(BackupStore dir) throws IOException {
        return dir.has(FILE)
                ? JsonMapper.shared().readValue(dir.read(FILE), BackupJobs.class)
                : new BackupJobs(List.of());
    }

    public void write(BackupStore dir) throws IOException {
        if (!jobs.isEmpty()) dir.write(FILE, JsonMapper.shared().writeValueAsBytes(this));
    }
}
