package io.tidetable.tools.backup;

import io.tidetable.backup.ExpiredRows;
import io.tidetable.backup.Renewal;
import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.backup.BackupPart;
import io.tidetable.wire.backup.BackupTask;
import io.tidetable.wire.backup.TaskState;
import io.tidetable.wire.catalog.Deadlines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A backup whose parts a {@link Crew} checks and loads. */
public final class PartData implements BackupData {
    private final BackupManifest manifest;
    private final Catalog catalog;
    private final BackupParts parts;
    private final BackupSinks sinks;
    private final Crew crew;
    private final boolean dated;

    /** @param dated whether rows keep their deadlines */
    public PartData(JobBackup backup, Crew crew, boolean dated) throws IOException {
        manifest = backup.manifest();
        catalog = backup.catalog();
        parts = BackupParts.read(backup.folder());
        this.crew = crew;
        this.dated = dated;
        sinks = new BackupSinks(
                BackupSinks.named(backup.spec(), parts.outputs(), parts.cluster(), manifest.epoch()),
                (sink, keyAndRow) -> rows(sink.log().name()).forEach((key, _, row) -> keyAndRow.accept(key, row)));
    }

    @Override
    public void check(Tidetable cluster) throws IOException {
        List<BackupTask> tasks = parts.all()
                .filter(part -> part.entries() > 0)
                .<BackupTask>map(BackupTask.Check::new)
                .toList();
        crew.read(cluster, "Checking", tasks);
    }

    @Override
    public Catalog catalog() {
        return catalog.withSchemas(
                Stream.concat(catalog.tables().stream(), parts.outputs().stream())
                        .toList(),
                catalog.sources());
    }

    @Override
    public UnaryOperator<String> sourceNames(Tidetable job) {
        return UnaryOperator.identity();
    }

    @Override
    public BackupSinks sinks(Tidetable job) {
        return sinks;
    }

    @Override
    public Map<String, Long> loadRows(RestoreTarget target, boolean resumes) throws IOException {
        List<BackupTask.LoadRows> tasks = new ArrayList<>();
        for (Catalog.Table table : catalog.tables()) {
            ExpiredRows gone = manifest.expiredByNow(catalog, table.name());
            BackupTask.Lifetimes lifetimes = dated
                    ? new BackupTask.KeptLifetimes(gone.timeMillis(), gone.timers())
                    : manifest.renewal(catalog, table.name()).forTask();
            for (BackupPart part : parts.of(table.name()))
                if (part.entries() > 0)
                    tasks.add(new BackupTask.LoadRows(
                            part, table.name(), target.streamPrefix() + "-" + tasks.size(), resumes, lifetimes));
        }
        List<TaskState.Finished> loaded = crew.read(target.client(), "Restoring", tasks);
        Map<String, Long> expired = new TreeMap<>();
        for (int i = 0; i < tasks.size(); i++)
            if (loaded.get(i).expiredRows() > 0)
                expired.merge(tasks.get(i).table(), loaded.get(i).expiredRows(), Long::sum);
        return expired;
    }

    @Override
    public void loadKeys(Tidetable job) throws IOException {
        crew.read(
                job,
                "Restoring keys",
                parts.keys().stream()
                        .map(part -> new BackupTask.LoadKeys(part, parts.keysMillis(), parts.partitions()))
                        .toList());
    }

    @Override
    public void forEachRow(String table, RowVisitor visitor) throws IOException {
        int number = catalog.tableIndex(table);
        if (number < 0) return;
        var schema = new Schema(table, number, catalog.tables().get(number).fields());
        Renewal renewal = manifest.renewal(catalog, table);
        rows(table).forEach((key, deadline, row) -> {
            boolean keeps = dated || renewal.keeps(deadline, row, 0, row.length);
            visitor.row(key, keeps && deadline != Deadlines.NEVER ? deadline : Long.MAX_VALUE, new Row(schema, row));
        });
    }

    @Override
    public void loadOutputs(RestoreTarget target) throws IOException {
        for (Catalog.Table log : parts.outputs()) {
            if (parts.of(log.name()).stream().allMatch(part -> part.entries() == 0)) continue;
            // Records past their time were kept for the sink alone, which gets a copy of its own.
            boolean hasSink = sinks.sinks().stream().anyMatch(sink -> sink.log().equals(log));
            long afterMillis = hasSink ? manifest.clock().batchMillis() - log.expiryMillis() : Long.MIN_VALUE;
            BackupSinks.load(
                    target.client(),
                    log,
                    target.streamPrefix(),
                    target::batchMillis,
                    new RestoredRecords(rows(log.name()), afterMillis));
        }
    }

    private StoredRows rows(String table) {
        return new StoredRows(crew.store(), parts.of(table));
    }

    @Override
    public void close() {}
}
