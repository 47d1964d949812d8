package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.Row;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.ClicksJob;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(240)
class JoinOnClusterTest {
    private static final LocalCluster.Options SMALL = LocalCluster.Options.DEFAULTS.with("partitions", 8);
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @TempDir
    Path folder;

    @Test
    void keptRecordsOutliveAKillAndARestoreAndHoldUpAnErasure() throws IOException {
        Path jar = LedgerJob.writeJar(ClicksJob.class, folder.resolve("clicks.jar"));
        Path backup = folder.resolve("backup");
        try (LocalCluster first = LocalCluster.start(folder.resolve("first"), SMALL.with("job", jar));
                Tidetable client = first.connect()) {
            var impressions = new StringBuilder("id,viewer,at\nlone,bob,1000\n");
            for (int n = 0; n < 40; n++) impressions.append("i%d,ann,%d\n".formatted(n, 1000 + n));
            ingest(first, "impressions", impressions + "later,cleo,9000\n");
            ingest(first, "clicks", "id,at\ni0,2000\nnone,9000\n");
            await().atMost(PATIENCE).until(() -> counts(client, "ann").equals(List.of(1L, 0L)));
            Run.on(first, "backup", backup).json();

            first.nodes().getLast().kill();
            ingest(first, "clicks", "id,at\ni1,10000\ni2,10001\n");
            first.revive();
            JsonNode erasure =
                    Run.on(first, "erase", "viewers", "bob", "--no-wait").json();
            assertThat(erasure.get("waits_for").toString()).contains("recent");
            finish(first, 700_000);
            await().atMost(PATIENCE).until(() -> counts(client, "ann").equals(List.of(3L, 37L)));
            Run.on(first, "erase", "viewers", "bob", "--resume", erasure.get("erasure"))
                    .json();
            assertThat(counts(client, "bob")).isEmpty();
        }
        try (LocalCluster second = LocalCluster.start(folder.resolve("second"), SMALL);
                Tidetable client = second.connect()) {
            Run.on(second, "restore", backup).json();
            Futures.await(client.refresh());
            ingest(second, "clicks", "id,at\ni5,11000\n");
            finish(second, 710_000);
            await().atMost(PATIENCE).until(() -> counts(client, "ann").equals(List.of(2L, 38L)));
            assertThat(counts(client, "bob")).containsExactly(0L, 1L);
        }
    }

    private void finish(LocalCluster cluster, long millis) throws IOException {
        ingest(cluster, "impressions", "id,viewer,at\nlast,cleo," + millis + "\n");
        ingest(cluster, "clicks", "id,at\nnone," + millis + "\n");
    }

    private void ingest(LocalCluster cluster, String source, String lines) throws IOException {
        Path file = Files.writeString(Files.createTempFile(folder, source, ".csv"), lines);
        Run.on(cluster, "ingest", file, "--source", source).json();
    }

    /** The clicked and the ignored impressions, or nothing without a row. */
    private static List<Long> counts(Tidetable client, String viewer) {
        var session = client.session();
        session.sync();
        Row row = session.get("viewers", viewer).row();
        return row == null ? List.of() : List.of(row.getLong("clicked"), row.getLong("ignored"));
    }
}
