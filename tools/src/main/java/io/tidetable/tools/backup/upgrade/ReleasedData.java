package io.tidetable.tools.backup.upgrade;

import io.tidetable.backup.ExpiredRows;
import io.tidetable.backup.store.BackupStore;
import io.tidetable.client.Tidetable;
import io.tidetable.tools.backup.BackupData;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupSinks;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.backup.RestoreTarget;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.kind.TableKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A backup of 0.6.0 or an earlier release. It has no parts, and the command reads and sends all of it. */
public final class ReleasedData implements BackupData {
    private final Path folder;
    private final BackupManifest manifest;
    private final Catalog catalog;
    private final ReleasedRows rows;
    private final boolean dated;
    private final Consumer<String> remark;

    /** @param dated whether rows keep their deadlines */
    public ReleasedData(JobBackup backup, boolean dated, Consumer<String> remark) throws IOException {
        folder = backup.folder()
                .localPath()
                .orElseThrow(() -> new IOException("an earlier release wrote " + backup.folder()
                        + ". Copy it to a folder, and restore it from there"));
        manifest = backup.manifest();
        catalog = backup.catalog();
        rows = new ReleasedRows(folder, manifest, catalog, dated, remark);
        this.dated = dated;
        this.remark = remark;
    }

    @Override
    public void check(Tidetable cluster) throws IOException {
        if (manifest.hasDeadlinesAndKeys()) ReleasedKeys.check(folder);
        rows.readAll();
    }

    @Override
    public Catalog catalog() throws IOException {
        return ReleasedSinks.read(folder).withLogs(catalog);
    }

    @Override
    public UnaryOperator<String> sourceNames(Tidetable job) throws IOException {
        if (manifest.isExact()) return UnaryOperator.identity();
        var sources = new RestoredSources(catalog.sources(), job.map().catalog());
        rows.redirectLetters(sources);
        return sources::name;
    }

    @Override
    public BackupSinks sinks(Tidetable job) throws IOException {
        BackupSinks sinks = ReleasedSinks.read(folder);
        return sinks.sinks().isEmpty()
                ? ReleasedSinks.ofOutputFiles(folder, manifest, manifest.job(BackupStore.of(folder)), job, remark)
                : sinks;
    }

    @Override
    public Map<String, Long> loadRows(RestoreTarget target, boolean resumes) throws IOException {
        Map<String, Long> expired = new TreeMap<>();
        for (var table : rows.spools().entrySet()) {
            ExpiredRows gone = manifest.expiredByNow(catalog, table.getKey());
            if (dated)
                rows.forEach(table.getKey(), (_, deadline, row) -> {
                    if (gone.hasPassed(deadline, row)) expired.merge(table.getKey(), 1L, Long::sum);
                });
            table.getValue().sendRows(target.client(), target.streamPrefix(), false);
        }
        return expired;
    }

    @Override
    public void loadKeys(Tidetable job) throws IOException {
        if (manifest.hasDeadlinesAndKeys()) ReleasedKeys.restore(job, folder);
    }

    @Override
    public void forEachRow(String table, RowVisitor visitor) throws IOException {
        rows.forEach(table, visitor);
    }

    @Override
    public void loadOutputs(RestoreTarget target) throws IOException {
        Tidetable job = target.client();
        for (Catalog.Table log : job.map().catalog().tables()) {
            if (!(log.kind() instanceof TableKind.Log(String output)) || !ReleasedSinks.hasRecords(folder, output))
                continue;
            byte[] gap = new Outputs.Chunk(0, job.session().sync(), 0, 0, 0, new byte[0]).toRow();
            BackupSinks.load(
                    job,
                    log,
                    target.streamPrefix(),
                    target::batchMillis,
                    (writer, deadline) -> BackupSinks.add(writer, Outputs.GAP_KEY, deadline, gap));
        }
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }
}
