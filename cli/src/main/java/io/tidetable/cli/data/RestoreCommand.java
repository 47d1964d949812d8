package io.tidetable.cli.data;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Tidetable;
import io.tidetable.node.jobs.FirstJob;
import io.tidetable.tools.backup.BackupAddress;
import io.tidetable.tools.backup.BackupData;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupParts;
import io.tidetable.tools.backup.BackupSinks;
import io.tidetable.tools.backup.BackupStreams;
import io.tidetable.tools.backup.FollowersAhead;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.backup.PartData;
import io.tidetable.tools.backup.RestoreTarget;
import io.tidetable.tools.backup.UnfedRecords;
import io.tidetable.tools.backup.UpstreamsBehind;
import io.tidetable.tools.backup.upgrade.ReleasedData;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deployment;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.SinkState;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "restore",
        description = {
            "Loads a backup into an empty cluster of any size: its jobs, tables and stream offsets.",
            "Start producers and services only afterwards. If it is interrupted, run it again.",
            BackupLocation.BUCKET_HELP
        })
public final class RestoreCommand extends DataCommand {
    @Parameters(
            paramLabel = "PLACE",
            converter = BackupLocation.Converter.class,
            description = BackupLocation.READ_HELP)
    private BackupAddress address = BackupAddress.ofFolder(Path.of(""));

    @Option(names = "--shared", description = BackupLocation.SHARED_HELP)
    private boolean shared;

    @Option(
            names = "--restart-lifetimes",
            description =
                    "Count expiry from the restore. By default a row expires when it would have, which may be past.")
    private boolean restartLifetimes;

    @Option(
            names = "--job",
            paramLabel = "NAME",
            description =
                    "Restore only this job, which must be new or empty. The others may be in use. Repeat it for several jobs.")
    private List<String> onlyJobs = new ArrayList<>();

    @Option(
            names = "--accept-repeats",
            paramLabel = "FOLLOWER",
            description = "Restore although this job may get some records of its upstream a second time.")
    private List<String> repeatsAccepted = new ArrayList<>();

    @Option(
            names = "--accept-lost-updates",
            description =
                    "Restore a paused job into another number of partitions, although it went on taking updates after the backup.")
    private boolean acceptsLostUpdates;

    @Mixin
    private RestoredSecrets secrets = new RestoredSecrets();

    @Override
    public void run(Tidetable client) throws IOException {
        address = address.resolved();
        List<JobBackup> all = address.read();
        List<JobBackup> backups = secrets.addedTo(chosenOf(all));
        List<JobBackup> left =
                backups.stream().filter(backup -> !hasFinished(client, backup)).toList();
        // Jobs that an interrupted run has let go may have changed since, and that must not keep the others from
        // finishing.
        if (left.isEmpty() && dueFeeds(client, backups).isEmpty()) left = backups;
        restore(client, left, backups, all);
        UnfedRecords.restoreAll(dueFeeds(client, backups));
        Map<String, BackupManifest> others = new TreeMap<>();
        backups.stream().skip(1).forEach(backup -> others.put(backup.name(), backup.manifest()));
        var summary = new BackupSummary(backups.getFirst().manifest(), others);
        ObjectNode json = summary.json();
        address.backup().ifPresent(name -> json.put("backup", name));
        report("restored " + summary.text() + "\nfrom " + all.getFirst().folder(), json);
    }

    private List<JobBackup> chosenOf(List<JobBackup> all) throws IOException {
        List<JobBackup> chosen = new ArrayList<>();
        for (String name : onlyJobs.isEmpty() ? List.of(JobDirectory.MAIN) : new LinkedHashSet<>(onlyJobs))
            chosen.add(JobBackup.named(name, all));
        return onlyJobs.isEmpty() ? all : chosen;
    }

    /**
     * @param together those, and the jobs that an earlier run has finished
     * @param all the backup's jobs
     */
    private void restore(Tidetable cluster, List<JobBackup> backups, List<JobBackup> together, List<JobBackup> all)
            throws IOException {
        List<BackupData> data = new ArrayList<>();
        try {
            for (JobBackup backup : backups) {
                data.add(
                        backup.manifest().hasParts()
                                ? new PartData(
                                        backup,
                                        BackupLocation.crew(address, shared, this::remark),
                                        keepsDeadlines(backup))
                                : new ReleasedData(backup, keepsDeadlines(backup), this::remark));
                data.getLast().check(cluster);
                BackupStreams.readChecksums(backup.folder(), backup.manifest()); // Damage must show before any change.
            }
            Map<String, RestoreTarget.State> states = new HashMap<>();
            for (JobBackup backup : backups)
                if (exists(cluster, backup))
                    states.put(backup.name(), new RestoreTarget(cluster.job(backup.name()), backup.manifest()).state());
            for (JobBackup backup : backups) {
                if (states.getOrDefault(backup.name(), RestoreTarget.State.EMPTY) != RestoreTarget.State.EMPTY)
                    continue;
                if (!acceptsLostUpdates && exists(cluster, backup)) refuseOpenMove(cluster.job(backup.name()), backup);
                new FollowersAhead(cluster, backup).refuseUnless(together, repeatsAccepted);
                new UpstreamsBehind(cluster, backup).refuseUnless(all, together, repeatsAccepted);
            }
            for (JobBackup backup : backups)
                if (!exists(cluster, backup))
                    cluster.jobs()
                            .deploy(
                                    backup.name(),
                                    Deployment.of(new JobSpec(FirstJob.emptyJar(), List.of())),
                                    backup.resources());
            // A follower that still ran would take its upstream's restored records for new ones.
            for (int i = 0; i < backups.size(); i++) {
                JobBackup backup = backups.get(i);
                var target = new RestoreTarget(cluster.job(backup.name()), backup.manifest());
                if (states.getOrDefault(backup.name(), RestoreTarget.State.EMPTY) == RestoreTarget.State.EMPTY)
                    target.begin(backup.spec(), data.get(i).catalog());
                else target.requireTtls(keepsDeadlines(backup));
            }
            // No job runs before all are loaded, so a run that is interrupted leaves none that has changed.
            List<Runnable> finishes = new ArrayList<>();
            for (int i = 0; i < backups.size(); i++) {
                String name = backups.get(i).name();
                finishes.add(load(
                        cluster.job(name),
                        states.getOrDefault(name, RestoreTarget.State.EMPTY),
                        backups.get(i),
                        data.get(i)));
            }
            for (UnfedRecords unfed : dueFeeds(cluster, together)) unfed.announce();
            runAll(finishes);
        } finally {
            for (BackupData each : data) each.close();
        }
    }

    /** A paused job that gets other partitions is being moved. Its old cluster may then be running, and acknowledging updates. */
    private static void refuseOpenMove(Tidetable job, JobBackup backup) throws IOException {
        JobSpec saved = backup.spec();
        if (!saved.paused() || saved.pausesUpdates() || !backup.manifest().hasParts()) return;
        int partitions = BackupParts.read(backup.folder()).partitions();
        if (partitions != job.map().owners().size())
            throw new IOException(
                    ("job '%s' would go from %d to %d partitions, but its pause let updates through, so those after the backup would be"
                                    + " lost. Nothing has changed. Run 'job pause %1$s --updates' on the old cluster, and take another"
                                    + " backup. If no update has come since, or that cluster is gone, add --accept-lost-updates")
                            .formatted(
                                    backup.name(),
                                    partitions,
                                    job.map().owners().size()));
    }

    /** A job that is refused must not keep the others closed. */
    private static void runAll(List<Runnable> finishes) {
        List<RefusedException> refusals = new ArrayList<>();
        for (Runnable finish : finishes) {
            try {
                finish.run();
            } catch (RefusedException e) {
                refusals.add(e);
            }
        }
        if (!refusals.isEmpty()) throw refusals.getFirst();
    }

    private boolean keepsDeadlines(JobBackup backup) {
        return backup.manifest().hasDeadlinesAndKeys() && !restartLifetimes;
    }

    private static boolean exists(Tidetable cluster, JobBackup backup) {
        return backup.name().equals(JobDirectory.MAIN)
                || cluster.map()
                        .jobs()
                        .named(backup.name())
                        .filter(job -> !job.isStarting())
                        .isPresent();
    }

    private static boolean hasFinished(Tidetable cluster, JobBackup backup) {
        return exists(cluster, backup)
                && new RestoreTarget(cluster.job(backup.name()), backup.manifest()).hasFinished();
    }

    /** A job that is restored without its upstream does not meet the upstream of its backup. */
    private static List<UnfedRecords> dueFeeds(Tidetable cluster, List<JobBackup> backups) throws IOException {
        List<UnfedRecords> due = new ArrayList<>();
        List<String> outputs = new ArrayList<>();
        for (JobBackup backup : backups) outputs.addAll(backup.outputs());
        for (JobBackup backup : backups) {
            Tidetable job = cluster.job(backup.name());
            for (UnfedRecords unfed : UnfedRecords.of(job, job.map().catalog(), backup.folder()))
                if (outputs.contains(unfed.feed().output()) && unfed.areDue(backup.manifest())) due.add(unfed);
        }
        return due;
    }

    /** Loads one job's backup, and returns the step that lets the job run. */
    private Runnable load(Tidetable client, RestoreTarget.State state, JobBackup backup, BackupData data)
            throws IOException {
        BackupManifest manifest = backup.manifest();
        JobSpec job = backup.spec();
        var checksums = BackupStreams.readChecksums(backup.folder(), manifest);
        var target = new RestoreTarget(client, manifest);

        BackupSinks sinks = data.sinks(client);
        UnaryOperator<String> sourceHere = data.sourceNames(client);
        Runnable finish = () -> {};
        if (state == RestoreTarget.State.ENDED) {
            target.requireUnchanged(job, data);
            remark("an earlier run had finished this restore, so nothing was sent");

        } else {
            if (!target.isLoaded()) {
                target.fixTtls(keepsDeadlines(backup));
                data.loadRows(target, state == RestoreTarget.State.INTERRUPTED).forEach(this::remarkOnExpired);
                data.loadKeys(client);
                sinks.restore(client, target.streamPrefix(), target::batchMillis);
                data.loadOutputs(target);
                target.markLoaded();
            }
            Catalog saved = data.catalog();
            target.setOffsets(offsets -> BackupStreams.restore(client, saved, offsets, checksums, sourceHere));
            finish = () -> target.finish(job);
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

    private void remarkOnExpired(String table, long rows) {
        remark(
                rows + " rows of '" + table
                        + "' have expired since the backup. To have them back, restore into a new cluster with --restart-lifetimes");
    }
}
