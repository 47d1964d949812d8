package io.tidetable.system.backup;

import static io.tidetable.system.backup.Fixtures.export;
import static io.tidetable.system.backup.Fixtures.rows;
import static io.tidetable.system.backup.Fixtures.unpack;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the nodes' folders that each release stored. {@code src/test/fixtures/make} shows what is in an archive. */
@Timeout(180)
class ReleasedDataTest {
    static final List<String> TABLES = List.of(Catalog.DEAD_LETTERS, "customers", "products", "visits");

    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures");
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theNodesFoldersOpenWholeAndGoOn(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS)) {
            for (String key : List.of("in-base", "in-delta", "in-lineage", "in-journal"))
                Run.on(cluster, "update", "customers", key, "--add", "spent=5", "--id", "once-" + key, "--no-wait")
                        .json();
            assertNothingIsLeftToIngest(cluster, folder);
            for (String table : TABLES)
                assertThat(export(cluster, folder, table))
                        .as(table)
                        .isEqualTo(rows(Files.newInputStream(folder.resolve("rows/" + table + ".jsonl"))));

            Path order = Files.writeString(
                    folder.resolve("order.jsonl"),
                    "{\"customer\": \"in-base\", \"product\": \"new\", \"cents\": 10, \"kind\": \"buy\"}");
            Run.on(cluster, "ingest", order).json();
            // What this version wrote on top of the old files must open too.
            cluster.stop();
            cluster.revive();
            assertThat(Run.on(cluster, "get", "customers", "in-base", "--sync")
                            .json()
                            .at("/rows/0/spent")
                            .asInt())
                    .as("5 from before, and 10 that the second edition of the job doubles")
                    .isEqualTo(25);
            assertThat(export(cluster, folder, "products"))
                    .containsAll(rows(Files.newInputStream(folder.resolve("rows/products.jsonl"))));
        }
    }

    static void assertNothingIsLeftToIngest(LocalCluster cluster, Path folder) {
        Run again = Run.on(cluster, "ingest", folder.resolve("orders.jsonl"), "--stream", "orders");
        assertThat(again.json().get("applied").asInt()).isZero();
    }
}
