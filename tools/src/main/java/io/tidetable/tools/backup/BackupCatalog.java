package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.OutputFields;
import io.tidetable.wire.catalog.Outputs;
import io.tidetable.wire.kind.SourceKind;
import io.tidetable.wire.upgrade.ReleasedCatalog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A backup's tables and sources. Its job alone does not give them, since those that earlier jobs had stay. */
public final class BackupCatalog {
    private static final String FILE = "catalog.json";

    /** Nodes lay out rows by what this file says, so it must not be damaged. */
    private record Checked(int crc32c, JsonNode catalog) {}

    /** All that a catalog had up to 0.6.0. */
    private record Schemas(int version, List<Catalog.Table> tables, List<Catalog.Source> sources) {}

    private BackupCatalog() {}

    /** Leaves out what an earlier restore replaced, and outputs' records, whose epochs would mean nothing in another cluster. */
    public static Catalog of(Catalog cluster) {
        List<Catalog.Table> tables = cluster.tables().stream()
                .filter(table -> !Catalog.isReplaced(table.name()) && !Outputs.isLog(table.name()))
                .toList();
        List<Catalog.Source> sources = cluster.sources().stream()
                .filter(source -> !Catalog.isReplaced(source.name()))
                .toList();
        // A restore takes the duties from the job, and gives the sources other numbers.
        return new Catalog(cluster.version(), tables, sources)
                .withHistoryOf(OutputFields.undated(cluster))
                .withTimes(cluster.times().withOutputFloors(Map.of()))
                .declaring(draft -> draft.sharedRoundsFrom = 0);
    }

    public static void write(Catalog catalog, BackupStore dir) throws IOException {
        JsonNode json = JsonMapper.shared().valueToTree(catalog);
        dir.write(
                FILE,
                JsonMapper.shared()
                        .writerWithDefaultPrettyPrinter()
                        .writeValueAsBytes(new Checked(BackupChecksums.of(json), json)));
    }

    public static Catalog read(BackupStore dir, BackupManifest manifest) throws IOException {
        Catalog catalog =
                manifest.hasDeadlinesAndKeys() ? readFile(dir, manifest) : fromImportSources(manifest.sources());
        // The manifests of formats 1 and 2 have no checksum, so only this shows damage to their names.
        boolean agrees = manifest.tables().stream()
                        .map(BackupManifest.Table::name)
                        .toList()
                        .equals(catalog.tables().stream()
                                .map(Catalog.Table::name)
                                .toList())
                && catalog.sources().containsAll(manifest.sources());
        if (!agrees) throw new IOException(dir + " is damaged: its lists of tables and sources disagree");
        return catalog;
    }

    private static Catalog readFile(BackupStore dir, BackupManifest manifest) throws IOException {
        String file = dir.describe(FILE);
        try {
            Checked checked = JsonMapper.shared().readValue(dir.read(FILE), Checked.class);
            if (BackupChecksums.of(checked.catalog) != checked.crc32c)
                throw new IOException(file + " is damaged: its checksum is wrong");
            if (manifest.hasTypedCatalog()) return JsonMapper.shared().treeToValue(checked.catalog, Catalog.class);
            Schemas old = JsonMapper.shared().treeToValue(checked.catalog, Schemas.class);
            return of(ReleasedCatalog.converted(new Catalog(old.version, old.tables, old.sources)));
        } catch (JacksonException e) {
            throw new IOException(file + " is damaged: " + e.getOriginalMessage(), e);
        }
    }

    /** Format 1 has no such file, but each table's import source has a key and the table's fields. */
    private static Catalog fromImportSources(List<Catalog.Source> sources) {
        List<Catalog.Table> tables = sources.stream()
                .flatMap(source -> source.kind() instanceof SourceKind.Import(String table)
                        ? Stream.of(new Catalog.Table(
                                table,
                                source.fields().subList(1, source.fields().size()),
                                0))
                        : Stream.empty())
                .toList();
        return new Catalog(0, tables, sources);
    }
}
