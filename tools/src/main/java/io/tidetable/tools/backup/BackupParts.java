package io.tidetable.tools.backup;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.backup.BackupPart;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Where a backup has one job's rows and idempotency keys.
 *
 * @param job the job's name, or null in format 6
 * @param cluster the job's id in the cluster that was backed up
 * @param keysMillis when the keys were saved, by the calendar
 * @param outputs their logs are among the tables, but not in the {@link BackupCatalog}
 * @param tables by name
 */
public record BackupParts(
        @Nullable String job,
        long cluster,
        int partitions,
        long keysMillis,
        List<BackupPart> keys,
        List<Catalog.Table> outputs,
        Map<String, List<BackupPart>> tables) {
    private static final String FILE = "parts.json";

    /** Call once the manifest has been read, which checks this file too. */
    public static BackupParts read(BackupStore dir) throws IOException {
        return JsonMapper.shared().readValue(dir.read(FILE), BackupParts.class);
    }

    public void write(BackupStore dir) throws IOException {
        dir.write(FILE, JsonMapper.shared().writeValueAsBytes(this));
    }

    public List<BackupPart> of(String table) {
        return tables.getOrDefault(table, List.of());
    }

    public Stream<BackupPart> all() {
        return Stream.concat(keys.stream(), tables.values().stream().flatMap(List::stream));
    }
}
