package io.tidetable.cli.data;

import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.client.json.EventJson;
import io.tidetable.client.json.ExportJson;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Deadlines;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description = {
            "Loads a backup into an empty cluster of any size: its job, tables and stream offsets.",
            "Start producers and services only afterwards. If it is interrupted, run it again."
        })
public final class RestoreCommand extends DataCommand {
    private static final String KAFKA_PARAMETERS = "kafka.";
    private static final String SINK_PARAMETERS = "kafka.output-";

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

    @Override
    void run(Tidetable client) throws IOException {
        BackupManifest manifest = BackupManifest.read(folder);
        JobSpec job = manifest.job(folder);
        Catalog catalog = BackupCatalog.read(folder, manifest);
        var checksums = BackupStreams.readChecksums(folder);
        if (manifest.hasDeadlinesAndKeys()) BackupKeys.check(folder);
        boolean dated = manifest.hasDeadlinesAndKeys() && !restartLifetimes;
        boolean begun = client.withSnapshot(snapshot -> requireEmpty(snapshot, manifest));
        // Kafka must not be read before the rows and offsets are back. Nor may a timer write a row that is yet to be
        // loaded.
        if (!begun) replaceJob(client, atRest(job, catalog), catalog, manifest);
        var sources = new RestoredSources(catalog.sources(), client.map().catalog());
        List<Spool> spools = new ArrayList<>();
        try {
            for (int i = 0; i < manifest.tables().size(); i++)
                check(client, manifest.tables().get(i), BackupManifest.tableFile(folder, i), dated, sources, spools);
            for (Spool spool : spools) spool.sendRows(client, ownStream(manifest), false);
        } finally {
            for (Spool spool : spools) spool.close();
        }
        if (manifest.hasDeadlinesAndKeys()) BackupKeys.restore(client, folder);
        BackupStreams.restore(client, manifest.streams(), checksums, sources);
        deploy(client, job);
        if (job.parameters().stream().anyMatch(parameter -> parameter.name().startsWith(SINK_PARAMETERS)))
            remark(
                    "the job writes to Kafka. A sink whose topic has had records waits, since this cluster will make again"
                            + " what the first one made after the backup. See status for how to go on");
        report("restored " + manifest.summary(), manifest.summaryJson());
    }

    /** A row that was written since the cluster was found empty may now lie in a replaced table, where nobody would see it. */
    static void replaceJob(Tidetable client, JobSpec job, Catalog catalog, BackupManifest manifest) {
        client.admin().restoreJob(job, catalog);
        awaitJob(client);
        client.withSnapshot(snapshot -> requireEmpty(snapshot, manifest));
    }

    private static String ownStream(BackupManifest manifest) {
        return "restore-" + manifest.id();
    }

    /** Only what an earlier run of this same restore left may be there. Returns whether there was one. */
    private static boolean requireEmpty(Snapshot snapshot, BackupManifest manifest) {
        Set<BackupManifest.Offset> restored = new HashSet<>(manifest.streams());
        boolean begun = false;
        for (Reply.StreamOffset stream : snapshot.streams()) {
            String source = RestoredSources.role(
                    snapshot.catalog().sources().get(stream.source()).name());
            if (stream.stream().startsWith(ownStream(manifest))) begun = true;
            else if (!restored.contains(new BackupManifest.Offset(source, stream.stream(), stream.nextOffset())))
                throw notEmpty("it has taken events from stream '" + printable(stream.stream()) + "'");
        }
        if (begun) return true;
        for (Catalog.Table table : snapshot.catalog().tables())
            snapshot.scan(table.name(), 8, page -> {
                throw notEmpty("table '" + table.name() + "' has rows");
            });
        return false;
    }

    private static JobSpec atRest(JobSpec job, Catalog catalog) {
        List<JobSpec.Parameter> parameters = new ArrayList<>(job.parameters());
        parameters.removeIf(parameter -> parameter.name().startsWith(KAFKA_PARAMETERS)
                || parameter.name().equals(JobSpec.TIMERS_PAUSED));
        if (catalog.hasTimers()) parameters.add(new JobSpec.Parameter(JobSpec.TIMERS_PAUSED, "true"));
        return new JobSpec(job.jar(), parameters);
    }

    private static void deploy(Tidetable client, JobSpec job) {
        JobSpec running = client.admin().job().job();
        if (Arrays.equals(running.jar(), job.jar()) && running.parameters().equals(job.parameters())) return;
        client.admin().deploy(job, Set.of("*"));
        awaitJob(client);
    }

    private static void awaitJob(Tidetable client) {
        client.session().sync();
        Futures.await(client.refresh());
    }

    private void check(
            Tidetable client,
            BackupManifest.Table table,
            Path file,
            boolean dated,
            RestoredSources sources,
            List<Spool> spools)
            throws IOException {
        if (table.rows() == 0) return;
        Remarks remarks = new Remarks(this::remark, false);
        var lines = new ExportJson(client.table(table.name()), EventJson.strict());
        JsonLinesReader.LineFormat letters = (text, from, to, batch) -> {
            byte[] letter = sources.redirect(text, from, to);
            lines.add(letter, 0, letter.length, batch);
        };
        JsonLinesReader.LineFormat format = table.name().equals(Catalog.DEAD_LETTERS) ? letters : lines::add;
        Schema source = client.source(Catalog.IMPORT_PREFIX + table.name());
        Spool spool = new Spool(
                dated ? new Schema(source.name(), source.number(), Deadlines.insert(source.fields(), 1)) : source);
        spools.add(spool);
        new InputOptions().read(file.toString(), input -> new JsonLinesReader(format, spool, remarks).read(input));
        if (spool.records() != table.rows())
            throw new IOException(file + " is damaged: it has " + spool.records() + " rows, not " + table.rows()
                    + ". Nothing was sent.");
        if (dated) remarkOnExpired(table.name(), spool);
    }

    private void remarkOnExpired(String table, Spool rows) throws IOException {
        long now = System.currentTimeMillis();
        LongAdder expired = new LongAdder();
        rows.forEach(rows.records(), (bytes, from, length) -> {
            PackedReader row = new PackedReader(bytes, from, from + length);
            row.skip(row.length());
            long deadline = Packed.unzigzag(row.varint());
            if (deadline != Deadlines.NEVER && deadline <= now) expired.increment();
        });
        if (expired.sum() > 0)
            remark(expired + " rows of '" + table
                    + "' have expired since the backup. To have them back, restore into a new"
                    + " cluster with --restart-lifetimes");
    }

    private static IllegalStateException notEmpty(String why) {
        return new IllegalStateException("a backup is restored only into an empty cluster, but " + why);
    }
}
