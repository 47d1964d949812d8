package io.tidetable.tools.backup.save;

import io.tidetable.backup.ExpiredRows;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Futures;
import io.tidetable.client.Operator;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.backup.BackupCatalog;
import io.tidetable.tools.backup.BackupChecksums;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupParts;
import io.tidetable.tools.backup.BackupStreams;
import io.tidetable.tools.backup.Crew;
import io.tidetable.tools.backup.UnfedRecords;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.backup.TaskState;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Saves one job at one epoch, but for its manifest. */
public final class JobSaver {
    private static final Duration FILL_PATIENCE = Duration.ofMinutes(1);
    private static final Duration FILL_PAUSE = Duration.ofSeconds(1);

    private final Tidetable job;
    private final ClientOptions options;
    private final Crew crew;
    private final BackupStore folder;
    private final String dataFolder;
    private final Map<UnfedRecords, Optional<FeedPosition>> feeds;

    record Saved(BackupManifest manifest, BackupParts parts) {}

    /** @param feeds those of the followers that have been saved so far. This job's own are added. */
    JobSaver(
            Tidetable job,
            ClientOptions options,
            Crew crew,
            BackupStore folder,
            String dataFolder,
            Map<UnfedRecords, Optional<FeedPosition>> feeds) {
        this.job = job;
        this.options = options;
        this.crew = crew;
        this.folder = folder;
        this.dataFolder = dataFolder;
        this.feeds = feeds;
    }

    /** Without expiry and timers an idle cluster commits no epochs, so the time of its last says nothing. */
    public static BackupManifest.Clock clock(Snapshot snapshot, ClientOptions cluster, String job) {
        Catalog catalog = snapshot.catalog();
        if (!catalog.hasTimers() && !catalog.rowsMayExpire()) return BackupManifest.Clock.UNKNOWN;
        try (Operator operator = Operator.of(cluster)) {
            // A controller that has just taken over knows only the epochs that it has committed itself.
            List<Status.EpochTiming> epochs =
                    Futures.await(operator.status(job)).recentEpochs();
            if (epochs.stream().noneMatch(each -> each.epoch() <= snapshot.epoch()))
                throw new RefusedException(Refusal.EPOCH_GONE, "the cluster has just changed its controller");
            long newest = epochs.stream()
                    .mapToLong(Status.EpochTiming::timeMillis)
                    .max()
                    .orElseThrow();
            // Rows that are live in the snapshot may have expired since, so the time is that of its epoch.
            long batchMillis = epochs.stream()
                    .filter(each -> each.epoch() >= snapshot.epoch())
                    .mapToLong(Status.EpochTiming::timeMillis)
                    .min()
                    .orElse(newest);
            return new BackupManifest.Clock(batchMillis, System.currentTimeMillis() - (newest - batchMillis));
        }
    }

    /** @param last the job's parts in the backup whose layers may be reused */
    Saved save(Optional<BackupParts> last) throws IOException {
        ExpiredRows.requireKnown(job.map().catalog());
        int versionBefore = job.admin().job().version();
        long deadline = System.nanoTime() + FILL_PATIENCE.toNanos();
        while (true) {
            Optional<Saved> saved = job.withSnapshot(snapshot ->
                    isFilled(snapshot, deadline) ? Optional.of(save(snapshot, versionBefore, last)) : Optional.empty());
            if (saved.isPresent()) return saved.get();
            LockSupport.parkNanos(FILL_PAUSE.toNanos());
        }
    }

    /** A walk's place in each partition would mean nothing in a cluster with other partitions. */
    private static boolean isFilled(Snapshot snapshot, long deadlineNanos) throws IOException {
        Map<String, Integer> unfinished = snapshot.unfinishedFills();
        if (unfinished.isEmpty() || System.nanoTime() - deadlineNanos < 0) return unfinished.isEmpty();
        throw new IOException(
                "the job is still taking existing rows into a new index or derived table, and has reached these percentages: "
                        + unfinished + ". Run this again when it has finished");
    }

    private Saved save(Snapshot snapshot, int versionBefore, Optional<BackupParts> last) throws IOException {
        Reply.CurrentJob current = job.admin().job();
        if (current.version() != versionBefore) throw new IOException("a job was being deployed; run this again");
        JobSpec spec = current.job();
        if (spec.restoring().isPresent())
            throw new IOException("a restore of this cluster has not finished, so its tables are only partly there");
        // Before the long copy, since a restore tells by this time which rows had expired.
        BackupManifest.Clock clock = clock(snapshot, options, job.jobId().name());
        List<BackupManifest.Offset> streams = BackupStreams.write(snapshot, folder);
        saveFeeds(snapshot);
        long erased = job.admin().lastErasureEpoch();
        BackupParts parts = saveParts(snapshot, last, layer -> layer.epoch() >= erased);
        parts.write(folder);
        Catalog catalog = BackupCatalog.of(snapshot.catalog());
        BackupCatalog.write(catalog, folder);
        folder.write(BackupManifest.JAR, spec.jar());
        var manifest = new BackupManifest(
                BackupManifest.FORMAT,
                UUID.randomUUID().toString(),
                snapshot.epoch(),
                clock,
                BackupChecksums.of(spec.jar()),
                spec.parameters(),
                List.of(),
                catalog.tables().stream()
                        .map(table -> new BackupManifest.Table(
                                table.name(),
                                parts.of(table.name()).stream()
                                        .mapToLong(BackupPart::entries)
                                        .sum()))
                        .toList(),
                catalog.sources().stream().filter(Catalog.Source::live).toList(),
                streams);
        return new Saved(manifest, parts);
    }

    private void saveFeeds(Snapshot snapshot) throws IOException {
        for (var entry : feeds.entrySet()) {
            Feed feed = entry.getKey().feed();
            if (!job.hasTable(Outputs.PREFIX + feed.output())) continue;
            // A feed that has not started will begin at the upstream's restored records.
            if (entry.getValue().isPresent())
                entry.getKey().write(job, entry.getValue().get(), snapshot.epoch());
        }
        for (UnfedRecords own : UnfedRecords.of(job, snapshot.catalog(), folder))
            feeds.put(own, snapshot.positionOf(own.feed()));
    }

    private BackupParts saveParts(Snapshot snapshot, Optional<BackupParts> last, Predicate<BackupPart.Layer> mayReuse)
            throws IOException {
        List<Integer> owners = job.map().owners();
        Map<String, Status.TableSize> sizes = Futures.await(
                        job.status(job.jobId().name()))
                .tables()
                .stream()
                .collect(Collectors.toMap(Status.TableSize::name, size -> size));
        List<Catalog.Table> all = snapshot.catalog().tables();
        List<BackupTask.SaveRows> ofRows = new ArrayList<>();
        for (int table = 0; table < all.size(); table++) {
            String name = all.get(table).name();
            if (Catalog.isReplaced(name)) continue;
            Status.TableSize size = sizes.getOrDefault(name, new Status.TableSize(name, 0, 0));
            List<BackupPart> before = last.map(parts -> parts.of(name)).orElse(List.of());
            for (BackupPart part : PartPlan.after(before, PartPlan.fresh(owners, size.rows(), size.bytes()), mayReuse))
                ofRows.add(new BackupTask.SaveRows(part, dataFolder, snapshot.epoch(), snapshot.lease(), table));
        }
        // All tables of a partition are saved at about the same time, so that the partition is released early.
        ofRows.sort(Comparator.comparing(task -> task.part().partitions().getFirst()));
        long rows = sizes.values().stream().mapToLong(Status.TableSize::rows).sum();
        // Keys come first, since a snapshot does not keep them from ageing.
        List<BackupTask> tasks = new ArrayList<>();
        for (BackupPart part : PartPlan.fresh(owners, 0, 0))
            tasks.add(new BackupTask.SaveKeys(part, dataFolder, snapshot.epoch()));
        int ofKeys = tasks.size();
        tasks.addAll(ofRows);
        long keysMillis = System.currentTimeMillis();
        List<BackupPart> saved =
                crew
                        .save(job, "Saving", rows, tasks, new UnsavedPartitions(tasks, snapshot::release)::finished)
                        .stream()
                        .map(TaskState.Finished::part)
                        .toList();
        Map<String, List<BackupPart>> tables = new LinkedHashMap<>();
        for (int i = 0; i < ofRows.size(); i++)
            tables.computeIfAbsent(all.get(ofRows.get(i).table()).name(), _ -> new ArrayList<>())
                    .add(saved.get(ofKeys + i));
        List<Catalog.Table> logs =
                all.stream().filter(table -> Outputs.isLog(table.name())).toList();
        return new BackupParts(
                job.jobId().name(),
                job.map().cluster(),
                owners.size(),
                keysMillis,
                saved.subList(0, ofKeys),
                logs,
                tables);
    }
}
