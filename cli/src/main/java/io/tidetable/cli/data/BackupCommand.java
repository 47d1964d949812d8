package io.tidetable.cli.data;

import io.tidetable.cli.command.DataCommand;
import io.tidetable.cli.command.LocalPaths;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.node.DataFolder;
import io.tidetable.tools.backup.BackupAddress;
import io.tidetable.tools.backup.save.ClusterSaver;
import io.tidetable.wire.jobs.NamedJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Adds a backup of a live cluster to a folder or a bucket: each job's tables, outputs, jar, stream offsets and idempotency keys, at one epoch.",
            "It writes only the rows that the last backup in that place lacks.",
            BackupLocation.BUCKET_HELP
        })
public final class BackupCommand extends DataCommand {
    @Parameters(
            paramLabel = "PLACE",
            converter = BackupLocation.Converter.class,
            description = "A folder or s3://BUCKET/PATH that is new, is empty, or holds this cluster's backups.")
    private BackupAddress address = BackupAddress.ofFolder(Path.of(""));

    @Option(names = "--shared", description = BackupLocation.SHARED_HELP)
    private boolean shared;

    @Option(names = "--full", description = "Write all rows, and reuse no file of an earlier backup.")
    private boolean full;

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "Afterwards, delete all but the newest N backups in that place. Default: keep all.")
    private @Nullable Integer keep;

    @Option(
            names = "--with-secrets",
            description =
                    "Store secret parameters too, in clear. By default they are left out, and restore asks for them.")
    private boolean withSecrets;

    @Option(
            names = "--with-param",
            paramLabel = "NAME",
            description = "Store this parameter although it looks like a secret. May be repeated.")
    private List<String> storedParameters = new ArrayList<>();

    @Option(names = "--job", paramLabel = "NAME", description = "Back up this job alone. Default: all jobs.")
    private @Nullable String onlyJob;

    @Override
    public void run(Tidetable client) throws IOException {
        if (keep != null && keep < 1) throw new IllegalArgumentException("--keep is 1 or more");
        if (address.backup().isPresent())
            throw new IOException(address.backup().get() + " is the name of one backup. Name the place that holds it");
        Optional<Path> folder = address.store().localPath();
        if (folder.filter(BackupCommand::isNamedAsFile).isPresent())
            throw new IOException(
                    folder.get() + " is named as a file, and a backup is a folder. Leave the ending out.");
        Futures.await(client.refresh());
        List<NamedJob> named = client.map().jobs().jobs().stream()
                .filter(job -> onlyJob == null && !job.isStarting())
                .toList();
        var saver = new ClusterSaver(
                cluster.clientOptions(),
                BackupLocation.crew(address, shared, this::remark),
                name -> withSecrets || storedParameters.contains(name));
        ClusterSaver.Result backup = saver.save(
                onlyJob == null ? client : client.job(onlyJob),
                Optional.ofNullable(onlyJob).flatMap(client.map().jobs()::named),
                named,
                full);
        saver.prune(backup, keep == null ? OptionalInt.empty() : OptionalInt.of(keep));
        if (folder.isPresent())
            DataFolder.inMemory(folder.get()).ifPresent(danger -> remark(danger + ": copy the backup to a disk"));
        var summary = new BackupSummary(backup.top(), backup.named());
        report(
                String.format(
                        Locale.ROOT,
                        "backed up %s%nas %s, with %,d bytes of new data and %,d bytes of earlier backups",
                        summary.text(),
                        address.store().describe(backup.name()),
                        backup.writtenBytes(),
                        backup.reusedBytes()),
                summary.json()
                        .put("backup", backup.name())
                        .put("written_bytes", backup.writtenBytes())
                        .put("reused_bytes", backup.reusedBytes()));
    }

    private static boolean isNamedAsFile(Path folder) {
        return !Files.isDirectory(folder)
                && (LocalPaths.foreignEnding(folder).isPresent()
                        || folder.toString().endsWith(".gz"));
    }
}
