package io.tidetable.tools.backup.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidetable.backup.store.BackupStore;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.BackupStreams;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.JobSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a restore makes of a backup's files, before it turns to a cluster. */
class BackupDamageTest {
    private static final Catalog.Field KEY = string("key", 1024);
    private static final Catalog.Field DEVICE = string("device", 4);
    private static final Catalog.Field NOTE = string("note", 4);
    private static final Catalog CATALOG = new Catalog(
            1,
            List.of(new Catalog.Table("users", List.of(DEVICE, NOTE), 0)),
            List.of(new Catalog.Source("import:users", List.of(KEY, DEVICE, NOTE), true)));

    @TempDir
    Path folder;

    @Test
    void noFlippedBitOfAnyFileGoesUnnoticed() throws IOException {
        BackupManifest manifest = manifest(BackupManifest.FORMAT, 5000);
        List<String> files = List.of("checksums.json", "output-bans.jsonl.gz");
        for (String name : files) Files.writeString(folder.resolve(name), "[]");
        manifest.write(BackupStore.of(folder));
        assertThat(BackupManifest.read(BackupStore.of(folder))).isEqualTo(manifest);
        for (String name : List.of("backup.json", files.get(0), files.get(1))) {
            Path file = folder.resolve(name);
            byte[] whole = Files.readAllBytes(file);
            for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
                byte[] damaged = whole.clone();
                damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
                Files.write(file, damaged);
                assertThatIOException()
                        .as("bit %d of %s", bit, name)
                        .isThrownBy(() -> BackupManifest.read(BackupStore.of(folder)));
            }
            Files.write(file, whole);
        }
        Files.delete(folder.resolve("output-bans.jsonl.gz"));
        assertThat(BackupManifest.read(BackupStore.of(folder))).isEqualTo(manifest);
        Files.delete(folder.resolve("checksums.json"));
        assertThatIOException()
                .isThrownBy(() -> BackupManifest.read(BackupStore.of(folder)))
                .withMessageContaining("is missing");
    }

    @Test
    void anOffsetOfFormat2IsComparedWithThatOfItsChecksums() throws IOException {
        Files.writeString(folder.resolve("checksums.json"), """
                [{"offset": {"source": "events", "stream": "feed", "nextOffset": 5000}, "checksums": []}]""");
        assertThat(BackupStreams.readChecksums(BackupStore.of(folder), manifest(2, 5000)))
                .hasSize(1);
        assertThatIOException()
                .isThrownBy(() -> BackupStreams.readChecksums(BackupStore.of(folder), manifest(2, 1000)))
                .withMessageContaining("damaged");
    }

    @Test
    void aStringThatFormat2MadeTooLongIsShortened() throws IOException {
        try (var out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("table-0.jsonl.gz")))) {
            out.write("{\"key\":\"\uFFFD\",\"epoch\":1,\"row\":{\"device\":\"ab\uFFFD\uFFFD\",\"note\":\"\uFFFD\"}}\n"
                    .getBytes(UTF_8));
        }
        List<String> found = new ArrayList<>();
        List<String> remarks = new ArrayList<>();
        try (var rows = new ReleasedRows(folder, manifest(2, 0), CATALOG, true, remarks::add)) {
            rows.readAll();
            rows.forEach("users", (key, _, row) -> found.add(new String(key, UTF_8) + row.values()));
        }
        assertThat(found).containsExactly("\uFFFD[ab??, \uFFFD]");
        assertThat(remarks).singleElement().asString().contains("1 rows of 'users'");
    }

    private static BackupManifest manifest(int format, long offset) {
        return new BackupManifest(
                format,
                "id",
                7,
                new BackupManifest.Clock(8, 9),
                0,
                List.of(new JobSpec.Parameter("limit", "10")),
                List.of(),
                List.of(new BackupManifest.Table("users", 1)),
                List.of(),
                List.of(new BackupManifest.Offset("events", "feed", offset)));
    }

    private static Catalog.Field string(String name, int size) {
        return new Catalog.Field(name, FieldType.STRING, size, List.of(), Long.MIN_VALUE, false);
    }
}
