package io.tidetable.cli.data;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.cli.command.LocalPaths;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.Futures;
import io.tidetable.client.Operator;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.ExportJson;
import io.tidetable.node.DataFolder;
import io.tidetable.storage.io.Durably;
import io.tidetable.tools.backup.BackupCatalog;
import io.tidetable.tools.backup.BackupChecksums;
import io.tidetable.tools.backup.BackupJobs;
import io.tidetable.tools.backup.BackupKeys;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupOutputs;
import io.tidetable.tools.backup.BackupSinks;
import io.tidetable.tools.backup.BackupStreams;
import io.tidetable.tools.backup.ExpiredRows;
import io.tidetable.tools.backup.UnfedRecords;
import io.tidetable.tools.export.TableExport;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Outputs;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Status;
import io.tidetable.wire.jobs.FeedPosition;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description =
                "Copies a live cluster's jobs to a folder: for each its tables, jar, stream offsets and idempotency keys, all at one epoch.")
public final class BackupCommand extends DataCommand {
    @Parameters(paramLabel = "FOLDER", description = "A new or empty folder. Only its owner may read it.")
    private Path folder = Path.of("");

    @Option(names = "--job", paramLabel = "NAME", description = "Back up this job alone. Default: all jobs.")
    private @Nullable String onlyJob;

    /** Of the followers that have been copied so far. */
    private final Map<UnfedRecords, Optional<FeedPosition>> feeds = new LinkedHashMap<>();

    @Override
    public void run(Tidetable client) throws IOException {
        if (!Files.isDirectory(folder)
                && (LocalPaths.foreignEnding(folder).isPresent()
                        || folder.toString().endsWith(".gz")))
            throw new IOException(folder + " is named as a file, and a backup is a folder. Leave the ending out.");
        if (Files.exists(folder) && !(Files.isDirectory(folder) && PathUtils.isEmptyDirectory(folder)))
            throw new IOException(folder + " is not an empty folder");
        Tidetable top = onlyJob == null ? client : client.job(onlyJob);
        Futures.await(client.refresh());
        List<NamedJob> named = onlyJob == null
                ? client.map().jobs().jobs().stream()
                        .filter(job -> !job.isStarting())
                        .toList()
                : List.of();
        Map<Tidetable, Path> folders = new LinkedHashMap<>(Map.of(top, folder));
        for (NamedJob job : named) folders.put(client.job(job.name()), BackupJobs.folderOf(folder, job.name()));
        Map<String, BackupManifest> manifests = new TreeMap<>();
        // A follower must hold nothing that its upstream's backup lacks.
        for (var job : JobDirectory.upstreamFirst(
                        folders.entrySet(),
                        each -> each.getKey().map().catalog().names())
                .reversed()) manifests.put(job.getKey().jobId().name(), copy(job.getKey(), job.getValue()));
        for (UnfedRecords unfed : feeds.keySet())
            if (!unfed.areSaved())
                remark("the backup lacks the records that job '"
                        + unfed.follower().jobId().name() + "' had yet to get, so after a restore "
                        + unfed.feed().describe() + " waits for an operator");
        BackupManifest manifest =
                Objects.requireNonNull(manifests.remove(top.jobId().name()));
        List<BackupJobs.Entry> entries = new ArrayList<>();
        for (NamedJob job : named) {
            BackupManifest own = Objects.requireNonNull(manifests.get(job.name()));
            own.write(BackupJobs.folderOf(folder, job.name()));
            entries.add(new BackupJobs.Entry(job.name(), job.resources(), own.id()));
        }
        new BackupJobs(entries).write(folder);
        manifest.write(folder);
        DataFolder.inMemory(folder).ifPresent(danger -> remark(danger + ": copy the backup to a disk"));
        var summary = new BackupSummary(manifest, manifests);
        report("backed up " + summary.text(), summary.json());
    }

    /** Without expiry and timers an idle cluster commits no epochs, so the time of its last says nothing. */
    public static BackupManifest.Clock clock(Snapshot snapshot, ClientOptions cluster, String job) {
        Catalog catalog = snapshot.catalog();
        if (!catalog.hasTimers() && !catalog.rowsMayExpire()) return BackupManifest.Clock.UNKNOWN;
        try (Operator operator = Operator.of(cluster)) {
            // A controller that has just taken over knows only the epochs that it has committed itself.
            List<Status.EpochTiming> epochs =
                    Futures.await(operator.status(job)).recentEpochs();
            long newest = epochs.stream()
                    .mapToLong(Status.EpochTiming::timeMillis)
                    .max()
                    .orElseThrow(() ->
                            new RefusedException(Refusal.UNAVAILABLE, "the cluster has just changed its controller"));
            // Rows that are live in the snapshot may have expired since, so the time is that of its epoch.
            long batchMillis = epochs.stream()
                    .filter(each -> each.epoch() >= snapshot.epoch())
                    .mapToLong(Status.EpochTiming::timeMillis)
                    .min()
                    .orElse(newest);
            return new BackupManifest.Clock(batchMillis, System.currentTimeMillis() - (newest - batchMillis));
        }
    }

    private BackupManifest copy(Tidetable job, Path target) throws IOException {
        ExpiredRows.requireKnown(job.map().catalog());
        int versionBefore = job.admin().job().version();
        return job.withSnapshot(snapshot -> copy(job, snapshot, versionBefore, target));
    }

    private BackupManifest copy(Tidetable client, Snapshot snapshot, int versionBefore, Path folder)
            throws IOException {
        Reply.CurrentJob current = client.admin().job();
        if (current.version() != versionBefore) throw new IOException("a job was being deployed; run this again");
        if (current.job().restoring().isPresent())
            throw new IOException("a restore of this cluster has not finished, so its tables are only partly there");
        Files.setPosixFilePermissions(Durably.createFolder(folder), PosixFilePermissions.fromString("rwx------"));
        // Before the long copy, since a restore tells by this time which rows had expired.
        BackupManifest.Clock clock =
                clock(snapshot, cluster.clientOptions(), client.jobId().name());
        List<BackupManifest.Offset> streams = BackupStreams.write(snapshot, folder);
        for (var feed : feeds.entrySet())
            if (client.hasTable(Outputs.PREFIX + feed.getKey().feed().output()))
                feed.getKey()
                        .write(
                                client,
                                feed.getValue()
                                        .orElseThrow(() -> new IOException(
                                                feed.getKey().feed().describe()
                                                        + " has not started yet; run this again")),
                                snapshot.epoch());
        for (UnfedRecords own : UnfedRecords.of(client, snapshot.catalog(), folder))
            feeds.put(own, snapshot.positionOf(own.feed()));
        BackupKeys.write(client, snapshot.epoch(), folder);
        List<BackupManifest.Table> tables = new ArrayList<>();
        Catalog catalog = BackupCatalog.of(snapshot.catalog());
        BackupCatalog.write(catalog, folder);
        for (Catalog.Table table : catalog.tables())
            tables.add(new BackupManifest.Table(
                    table.name(),
                    TableExport.toFile(
                            snapshot,
                            table.name(),
                            ExpiredRows.in(catalog, table.name(), clock).orElse(ExportJson.Expiry.NONE),
                            BackupManifest.tableFile(folder, tables.size()))));
        BackupOutputs.write(client, snapshot.catalog(), snapshot.epoch(), folder);
        JobSpec job = current.job();
        BackupSinks.write(client.map().cluster(), snapshot, job, folder);
        BackupManifest.writeDurably(folder.resolve(BackupManifest.JAR), job.jar());
        return new BackupManifest(
                BackupManifest.FORMAT,
                UUID.randomUUID().toString(),
                snapshot.epoch(),
                clock,
                BackupChecksums.of(job.jar()),
                job.parameters(),
                tables,
                catalog.sources().stream().filter(Catalog.Source::live).toList(),
                streams);
    }
}
