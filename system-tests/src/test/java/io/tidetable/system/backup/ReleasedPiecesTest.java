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

/** Opens a cluster that was killed while it applied a batch in pieces. {@code src/test/fixtures/pieces/make} shows how. */
@Timeout(180)
class ReleasedPiecesTest {
    @TempDir
    Path folder;

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures/pieces");
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theRestOfTheBatchIsAppliedOnceAndThenTheUpdate(Path archive) throws Exception {
        unpack(archive, folder);
        try (var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS)) {
            Run.on(cluster, "get", "feeds", "r0", "--sync").json();
            for (String table : List.of("feeds", Catalog.DEAD_LETTERS))
                assertThat(export(cluster, folder, table))
                        .as(table)
                        .isEqualTo(rows(Files.newInputStream(folder.resolve("rows/" + table + ".jsonl"))));

            Run again = Run.on(cluster, "ingest", folder.resolve("posts.jsonl"), "--stream", "posts");
            assertThat(again.json().get("applied").asInt()).isZero();
        }
    }
}
