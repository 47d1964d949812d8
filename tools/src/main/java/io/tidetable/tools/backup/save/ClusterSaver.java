package io.tidetable.tools.backup.save;

import io.tidetable.backup.TaskRunner;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.backup.BackupJobs;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupParts;
import io.tidetable.tools.backup.BackupSeries;
import io.tidetable.tools.backup.Crew;
import io.tidetable.tools.backup.DamagedBackupException;
import io.tidetable.tools.backup.FinishedBackup;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.backup.UnfedRecords;
import io.tidetable.tools.text.Printable;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Adds a backup of some jobs to a place.
 *
 * @param storesSecret whether the backup holds the secret parameter of that name
 */
public record ClusterSaver(ClientOptions options, Crew crew, Predicate<String> storesSecret) {
    /**
     * @param named by the job's name
     * @param writtenBytes the size of the layers that this backup wrote
     * @param reusedBytes the size of those that it shares with earlier backups
     */
    public record Result(
            String name,
            long cluster,
            BackupManifest top,
            Map<String, BackupManifest> named,
            long writtenBytes,
            long reusedBytes) {}

    /**
     * @param top the job main, or the only one that is saved
     * @param alone the top job, if it is a named one
     * @param full whether all rows are written, also those that the last backup has
     */
    public Result save(Tidetable top, Optional<NamedJob> alone, List<NamedJob> named, boolean full) throws IOException {
        BackupStore store = crew.store();
        store.requireReachable();
        var series = new BackupSeries(store);
        Optional<FinishedBackup> earlier = lastBackup(series);
        if (earlier.isPresent()) requireSameJobs(earlier.get(), top, named);
        Map<String, BackupParts> last = earlier.isPresent() ? earlier.get().jobs() : Map.of();
        String name = series.begin();
        BackupStore folder = store.folder(name);
        Map<Tidetable, BackupStore> folders = new LinkedHashMap<>(Map.of(top, folder));
        for (NamedJob job : named) folders.put(top.job(job.name()), BackupJobs.folderOf(folder, job.name()));

        Map<UnfedRecords, Optional<FeedPosition>> feeds = new LinkedHashMap<>();
        Map<String, BackupManifest> manifests = new TreeMap<>();
        List<BackupPart> parts = new ArrayList<>();
        // A follower must hold nothing that its upstream's backup lacks.
        for (var each : JobDirectory.upstreamFirst(
                        folders.entrySet(),
                        entry -> entry.getKey().map().catalog().names())
                .reversed()) {
            Tidetable job = each.getKey();
            JobSaver.Saved saved = new JobSaver(
                            job, options, crew, each.getValue(), BackupSeries.dataFolder(name), feeds)
                    .save(last.values().stream()
                            .filter(old -> !full && old.cluster() == job.map().cluster())
                            .findFirst());
            manifests.put(job.jobId().name(), withoutSecrets(job, saved.manifest()));
            saved.parts().all().forEach(parts::add);
        }
        feeds.values().removeIf(Optional::isEmpty);
        remarkOnLostRecords(feeds.keySet());
        series.requireFilesOf(parts);

        BackupManifest manifest =
                Objects.requireNonNull(manifests.remove(top.jobId().name()));
        List<BackupJobs.Entry> entries = new ArrayList<>();
        for (NamedJob job : named) {
            BackupManifest own = Objects.requireNonNull(manifests.get(job.name()));
            own.write(BackupJobs.folderOf(folder, job.name()));
            entries.add(new BackupJobs.Entry(job.name(), job.resources(), own.id()));
        }
        new BackupJobs(entries).write(folder);
        if (alone.isPresent()) JobBackup.writeResources(folder, alone.get().resources());
        series.finish(name, manifest);
        Predicate<BackupPart.Layer> isOwn = layer -> layer.name().startsWith(BackupSeries.dataFolder(name));
        return new Result(
                name, top.map().cluster(), manifest, manifests, bytes(parts, isOwn), bytes(parts, isOwn.negate()));
    }

    /**
     * Keeps that many of the place's newest backups, or all. The given one is whole whatever happens here, so a failure that the next
     * run may not meet is only remarked on.
     *
     * @throws IllegalStateException if a number is given, and no run can delete anything in this place
     */
    public void prune(Result newest, OptionalInt keep) {
        var series = new BackupSeries(crew.store());
        try {
            Optional<String> shared = series.signOfSharedData();
            if (shared.isEmpty())
                new Pruner(series, newest.cluster, keep.orElse(Integer.MAX_VALUE)).pruneAfter(newest.name);
            else if (keep.isEmpty()) crew.remark().accept("no run deletes leftovers here: " + shared.get());
            else
                throw new IllegalStateException("the backup " + crew.store().describe(newest.name)
                        + " is complete, but --keep deletes nothing here: " + shared.get());
        } catch (IOException e) {
            crew.remark()
                    .accept("old backups and the files that no backup needs have not been deleted: "
                            + TaskRunner.failure(e).message());
        }
    }

    private BackupManifest withoutSecrets(Tidetable job, BackupManifest whole) {
        BackupManifest manifest = whole.withoutSecrets(storesSecret);
        if (!manifest.secrets().isEmpty())
            crew.remark()
                    .accept(Printable.printable(
                            "the backup leaves out the secret parameters " + manifest.secrets() + " of job '"
                                    + job.jobId().name() + "'. Keep their values, since restore will ask for them."
                                    + " To store one that is no secret, add --with-param NAME"));
        return manifest;
    }

    /** Otherwise a restore would get whichever jobs were saved last, and pruning would delete the backups of the others. */
    private void requireSameJobs(FinishedBackup last, Tidetable top, List<NamedJob> named) throws IOException {
        if (!last.isOf(top.map().cluster()))
            throw new IOException(
                    crew.store() + " holds the backups of another cluster or job. Name a new or empty place");
        Set<String> saved = named.stream().map(NamedJob::name).collect(Collectors.toSet());
        for (NamedJob job : top.map().jobs().jobs())
            if (last.jobs().containsKey(job.name()) && !job.isStarting() && !saved.contains(job.name()))
                throw new IOException(crew.store() + " holds backups of all jobs, and this one would lack '"
                        + job.name() + "'. Name a new or empty place for one job's backups");
    }

    /**
     * The newest backup that can be read. Damage to one backup must not stop the next.
     *
     * @throws IOException if the place may be in other use
     */
    private Optional<FinishedBackup> lastBackup(BackupSeries series) throws IOException {
        boolean anyDamaged = false;
        boolean anyUnread = false;
        for (String name : series.names().reversed()) {
            try {
                if (series.isFinished(name))
                    return Optional.of(FinishedBackup.read(series.store().folder(name)));
            } catch (IOException e) {
                crew.remark()
                        .accept("the backup " + name + " cannot be read: "
                                + TaskRunner.failure(e).message());
                if (e instanceof DamagedBackupException) anyDamaged = true;
                else anyUnread = true;
            }
        }
        if (anyUnread)
            throw new IOException("cannot tell whose backups " + series.store() + " holds, since none can be read");
        if (!anyDamaged) series.requireOnlyLeftovers();
        return Optional.empty();
    }

    private void remarkOnLostRecords(Set<UnfedRecords> feeds) throws IOException {
        for (UnfedRecords unfed : feeds)
            if (!unfed.areSaved())
                crew.remark()
                        .accept("the backup lacks the records that job '"
                                + unfed.follower().jobId().name() + "' had yet to get, so after a restore "
                                + unfed.feed().describe() + " waits for an operator");
    }

    private static long bytes(List<BackupPart> parts, Predicate<BackupPart.Layer> which) {
        return parts.stream()
                .flatMap(part -> part.layers().stream())
                .filter(which)
                .mapToLong(BackupPart.Layer::bytes)
                .sum();
    }
}
