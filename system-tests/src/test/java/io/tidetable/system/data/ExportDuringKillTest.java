package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A Parquet file holds one epoch whole, though a node dies while it is written and the rows keep changing. */
class ExportDuringKillTest extends LedgerCluster {
    private static final int USERS = 300_000;
    private static final int BUSY_USERS = 1000;

    @Test
    void duckDbFindsEachRowOnceAndAllAtOneEpoch() throws IOException, SQLException {
        Path out = Files.createDirectory(folder.resolve("out"));
        Path file = out.resolve("totals.parquet");
        var done = new AtomicBoolean();
        JsonNode exported;
        try (Tidetable client = Tidetable.connect(cluster.clientOptions().withTimeout(Duration.ofMinutes(1)))) {
            for (int from = 0; from < USERS; from += 50_000) pay(client, from, 50_000);
            CompletableFuture<Void> load = CompletableFuture.runAsync(
                    () -> {
                        while (!done.get()) pay(client, 0, BUSY_USERS);
                    },
                    Thread::startVirtualThread);
            CompletableFuture<Run> export = CompletableFuture.supplyAsync(
                    () -> run("export", "totals", "-o", file), Thread::startVirtualThread);

            await().pollInterval(Duration.ofMillis(2))
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> export.isDone() || !namesIn(out).isEmpty());
            cluster.nodes().getLast().kill();

            exported = export.join().json();
            done.set(true);
            load.join();
        }

        assertThat(exported.get("rows").asLong()).isEqualTo(USERS);
        assertThat(namesIn(out)).containsExactly("totals.parquet");
        try (var duckDb = DriverManager.getConnection("jdbc:duckdb:");
                var statement = duckDb.createStatement();
                ResultSet found = statement.executeQuery(
                        "select count(*), count(distinct key), count(distinct sum) filter (key::int < %1$d), sum(sum) filter (key::int >= %1$d) from '%2$s'"
                                .formatted(BUSY_USERS, file))) {
            assertThat(found.next()).isTrue();
            assertThat(List.of(found.getInt(1), found.getInt(2), found.getInt(3), found.getInt(4)))
                    .containsExactly(USERS, USERS, 1, USERS - BUSY_USERS);
        }
    }

    private static List<String> namesIn(Path place) throws IOException {
        try (Stream<Path> files = Files.list(place)) {
            return files.map(each -> each.getFileName().toString()).toList();
        }
    }

    /** One batch, which commits whole. */
    private static void pay(Tidetable client, int first, int count) {
        var batch = new EventBatch(client.source("payments"));
        for (int user = first; user < first + count; user++)
            batch.setString(batch.source().field("user"), Integer.toString(user))
                    .setLong(batch.source().field("amount_cents"), 1)
                    .endEvent();
        Futures.await(client.send(UUID.randomUUID().toString(), 0, batch));
    }
}
