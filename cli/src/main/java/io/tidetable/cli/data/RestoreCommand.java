package io.tidetable.cli.data;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.client.Tidetable;
import io.tidetable.node.jobs.FirstJob;
import io.tidetable.tools.backup.BackupCatalog;
import io.tidetable.tools.backup.BackupJobs;
import io.tidetable.tools.backup.BackupKeys;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupOutputs;
import io.tidetable.tools.backup.BackupRows;
import io.tidetable.tools.backup.BackupSinks;
import io.tidetable.tools.backup.BackupStreams;
import io.tidetable.tools.backup.RestoreTarget;
import io.tidetable.tools.backup.UnfedRecords;
import io.tidetable.tools.backup.upgrade.RestoredSources;
import io.tidetable.tools.input.Spool;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.JobDirectory;
import io.tidetable.wire.jobs.JobResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Loads a backup into an empty cluster of any size: its jobs, tables and stream offsets.",
            "Start producers and services only afterwards. If it is interrupted, run it again."
        })
public final class RestoreCommand extends DataCommand {

    private record Part(String job, JobResources resources, Path folder, BackupManifest manifest) {}

    @Parameters(paramLabel = "FOLDER")
    private Path folder = Path.of("");

    /** Scripts for earlier releases pass it. No table or field of a backup is unknown any more. */
    @Option(names = "--ignore-unknown", hidden = true)
    boolean ignoreUnknown;

    @Option(
            names = "--restart-lifetimes",
            description =
                    "Count expiry from the restore. By default a row expires when it would have, which may be past.")
    private boolean restartLifetimes;

    @Option(
            names = "--job",
            paramLabel = "NAME",
            description = "Restore only this job, which must be new or empty. The others may be in use.")
    private @Nullable String onlyJob;

    @Override
    public void run(Tidetable client) throws IOException {
        BackupManifest top = BackupManifest.read(folder);
        List<BackupJobs.Entry> named = BackupJobs.read(folder).jobs();
        List<Part> parts = new ArrayList<>(List.of(new Part(
                onlyJob != null && named.isEmpty() ? onlyJob : JobDirectory.MAIN, JobResources.DEFAULTS, folder, top)));
        for (BackupJobs.Entry job : named)
            parts.add(new Part(
                    job.name(), job.resources(), BackupJobs.folderOf(folder, job.name()), job.manifest(folder)));
        if (onlyJob != null) parts.removeIf(part -> !part.job.equals(onlyJob));
        if (parts.isEmpty()) throw new IOException("the backup has no job '" + onlyJob + "'");
        List<Part> left =
                parts.stream().filter(part -> !hasFinished(client, part)).toList();
        // Jobs that an interrupted run has let go may have changed since, and that must not keep the others from
        // finishing.
        if (left.isEmpty() && dueFeeds(client, parts).isEmpty()) left = parts;
        prepare(client, left);
        // No job runs before all are loaded, so a run that is interrupted leaves none that has changed.
        List<Runnable> finishes = new ArrayList<>();
        for (Part part : left) finishes.add(load(client.job(part.job), part.folder, part.manifest));
        finishes.forEach(Runnable::run);
        for (UnfedRecords unfed : dueFeeds(client, parts)) unfed.restore();
        Map<String, BackupManifest> others = new TreeMap<>();
        parts.stream().skip(1).forEach(part -> others.put(part.job, part.manifest));
        var summary = new BackupSummary(parts.getFirst().manifest, others);
        report("restored " + summary.text(), summary.json());
    }

    private static boolean exists(Tidetable cluster, Part part) {
        return part.job.equals(JobDirectory.MAIN)
                || cluster.map()
                        .jobs()
                        .named(part.job)
                        .filter(job -> !job.isStarting())
                        .isPresent();
    }

    private static boolean hasFinished(Tidetable cluster, Part part) {
        return exists(cluster, part) && new RestoreTarget(cluster.job(part.job), part.manifest).hasFinished();
    }

    /** A job that is restored alone does not meet the upstream of its backup. */
    private List<UnfedRecords> dueFeeds(Tidetable cluster, List<Part> parts) {
        List<UnfedRecords> all = new ArrayList<>();
        for (Part part : onlyJob == null ? parts : List.<Part>of()) {
            Tidetable job = cluster.job(part.job);
            all.addAll(UnfedRecords.of(job, job.map().catalog(), part.folder));
        }
        return all.stream().filter(UnfedRecords::areDue).toList();
    }

    /** Starts the jobs that the cluster lacks, without tables, once those that it has are known to be empty. */
    private static void prepare(Tidetable cluster, List<Part> parts) {
        List<Part> missing = new ArrayList<>();
        for (Part part : parts) {
            if (exists(cluster, part)) new RestoreTarget(cluster.job(part.job), part.manifest).state();
            else missing.add(part);
        }
        for (Part part : missing)
            cluster.jobs().deploy(part.job, Deployment.of(new JobSpec(FirstJob.emptyJar(), List.of())), part.resources);
    }

    /** Loads one job's backup, and returns the step that lets the job run. */
    private Runnable load(Tidetable client, Path folder, BackupManifest manifest) throws IOException {
        JobSpec job = manifest.job(folder);
        Catalog catalog = BackupCatalog.read(folder, manifest);
        var checksums = BackupStreams.readChecksums(folder, manifest);
        if (manifest.hasDeadlinesAndKeys()) BackupKeys.check(folder);
        var sinks = BackupSinks.read(folder);
        boolean dated = manifest.hasDeadlinesAndKeys() && !restartLifetimes;
        var target = new RestoreTarget(client, manifest);
        Runnable finish = () -> {};
        try (var rows = new BackupRows(folder, manifest, catalog, dated, this::remark)) {
            rows.readAll();
            RestoreTarget.State state = target.state();
            if (state == RestoreTarget.State.EMPTY) target.begin(job, sinks.withLogs(catalog));
            if (sinks.sinks().isEmpty()) sinks = BackupSinks.ofOutputFiles(folder, manifest, job, client, this::remark);
            UnaryOperator<String> sourceHere = UnaryOperator.identity();
            if (!manifest.isExact()) {
                var sources =
                        new RestoredSources(catalog.sources(), client.map().catalog());
                rows.redirectLetters(sources);
                sourceHere = sources::name;
            }
            if (state == RestoreTarget.State.ENDED) {
                target.requireTtls(dated);
                target.requireUnchanged(job, rows);
                remark("an earlier run had finished this restore, so nothing was sent");
            } else {
                target.fixTtls(dated);
                if (dated)
                    for (String table : rows.spools().keySet()) remarkOnExpired(table, rows, target.batchMillis());
                for (Spool spool : rows.spools().values()) spool.sendRows(client, target.streamPrefix(), false);
                if (manifest.hasDeadlinesAndKeys()) BackupKeys.restore(client, folder);
                sinks.restore(client, target.streamPrefix(), target::batchMillis);
                BackupOutputs.markGaps(client, folder, target.streamPrefix(), target::batchMillis);
                target.markLoaded();
                BackupStreams.restore(client, manifest.streams(), checksums, sourceHere);
                finish = () -> target.finish(job);
            }
        }
        if (job.parameters().stream().anyMatch(parameter -> parameter.name().startsWith(SinkState.PARAMETER_PREFIX)))
            remarkOnSinks(sinks);
        return finish;
    }

    private void remarkOnSinks(BackupSinks sinks) {
        remark("the job writes to Kafka. A sink whose topic has had records waits, since this cluster will make again"
                + " what the first one made after the backup. See status for how to go on");
        if (sinks.sinks().isEmpty())
            remark(
                    "an earlier release wrote this backup, and its job no longer has the sink's output, so records that the sink had"
                            + " yet to write will not reach Kafka. They are in the backup's files output-NAME.jsonl.gz");
    }

    private void remarkOnExpired(String table, BackupRows rows, long now) throws IOException {
        LongAdder expired = new LongAdder();
        rows.forEach(table, (_, deadline, _) -> {
            if (deadline <= now) expired.increment();
        });
        if (expired.sum() > 0)
            remark(expired + " rows of '" + table
                    + "' have expired since the backup. To have them back, restore into a new"
                    + " cluster with --restart-lifetimes");
    }
}
