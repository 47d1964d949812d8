package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobResources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/**
 * One job's share of a finished backup.
 *
 * @param folder has the job's manifest, and the files that the manifest checks
 */
public record JobBackup(String name, JobResources resources, BackupStore folder, BackupManifest manifest) {
    /** Only the backup of one named job has it. {@link BackupJobs} has the resources in a cluster's backup. */
    private static final String RESOURCES = "resources.json";

    public static void writeResources(BackupStore backup, JobResources resources) throws IOException {
        backup.write(RESOURCES, JsonMapper.shared().writeValueAsBytes(resources));
    }

    private static JobResources readResources(BackupStore backup) throws IOException {
        return backup.has(RESOURCES)
                ? JsonMapper.shared().readValue(backup.read(RESOURCES), JobResources.class)
                : JobResources.DEFAULTS;
    }

    /**
     * The jobs of the backup in that folder. The first is called main, also in a backup of one named job.
     *
     * @throws IOException if a manifest, or a file that one checks, is missing or damaged
     */
    public static List<JobBackup> allIn(BackupStore backup) throws IOException {
        List<JobBackup> jobs = new ArrayList<>();
        BackupManifest top = BackupManifest.read(backup);
        jobs.add(new JobBackup(JobDirectory.MAIN, readResources(backup), backup, top));
        for (BackupJobs.Entry job : BackupJobs.read(backup).jobs())
            jobs.add(new JobBackup(
                    job.name(), job.resources(), BackupJobs.folderOf(backup, job.name()), job.manifest(backup)));
        return jobs;
    }

    /** The job of that name. If a backup has one job and does not name it, that job goes by any name. */
    public static JobBackup named(String name, List<JobBackup> all) throws IOException {
        JobBackup first = all.getFirst();
        if (all.size() == 1) {
            String saved =
                    first.manifest.hasParts() ? BackupParts.read(first.folder).job() : null;
            if (saved != null && !saved.equals(name))
                throw new IOException("the backup has no job '" + name + "'. For its only job, give --job " + saved);
            return new JobBackup(name, first.resources, first.folder, first.manifest);
        }
        return all.stream()
                .filter(job -> job.name.equals(name))
                .findFirst()
                .orElseThrow(() -> new IOException("the backup has no job '" + name + "'"));
    }

    public Catalog catalog() throws IOException {
        return BackupCatalog.read(folder, manifest);
    }

    public List<String> outputs() throws IOException {
        return catalog().sources().stream()
                .map(Catalog.Source::name)
                .filter(Outputs::isLog)
                .map(Outputs::nameOf)
                .toList();
    }

    public JobSpec spec() throws IOException {
        return manifest.job(folder);
    }
}
