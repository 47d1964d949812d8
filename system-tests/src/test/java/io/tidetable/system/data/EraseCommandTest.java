package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Credentials;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Producer;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Erasures on five node processes, judged by searching every file. Lineage leaves out the start that neighbouring strings
 * share, so each key starts with a character that no other has, and the rest of it is sought.
 */
class EraseCommandTest extends LedgerCluster {
    @BeforeAll
    static void addTables() {
        run("job", "deploy", "--param", "extended=1", "--param", "expiring=1").json();
    }

    @Test
    void noFileHoldsTheKeyOnceItIsSaidToBeGoneThoughANodeWasKilledMeanwhile() throws Exception {
        String key = "~forget-me";
        // The refunds fail, and become dead letters. The last two are another user's, and one of them names the key.
        String payments =
                "user,amount_cents,note\n%s,5,\n%s,-1,\nbob,-2,for %s\nbob,-3,for ann\n".formatted(key, key, key);
        run("ingest", file(payments)).json();
        run("update", "viewers", key, "--set", "banned=spam").json();
        // Another erasure puts the rows into checkpoints, and the update that follows puts the key into a journal.
        run("erase", "totals", "nobody").json();
        run("ingest", file("user\n" + key + "\n")).json();
        run("update", "totals", key, "--add", "sum=1").json();
        List<Path> before = filesWith("forget-me");
        for (String kind : List.of("journal-", "lineage-", "checkpoint-"))
            assertThat(before).anyMatch(file -> file.getFileName().toString().startsWith(kind));
        LocalNode victim = cluster.nodes().stream()
                .filter(node -> before.stream().anyMatch(file -> file.startsWith(node.dir())))
                .findFirst()
                .orElseThrow();

        long sent = underLoad(() -> {
            JsonNode named = run("erase", "totals,viewers", key, "--no-wait").json();
            assertThat(named.get("kept_in").toString()).isEqualTo("[\"dead_letters\"]");
            assertThat(named.get("kept_letters")).hasSize(1);
            JsonNode begun = run(
                            "erase", "dead_letters", named.at("/kept_letters/0").asString(), "--no-wait")
                    .json();
            victim.kill();
            cluster.launch(victim.id());
            assertThat(named.get("rows").asInt()).isEqualTo(2);
            assertThat(named.get("dead_letters").asInt()).isEqualTo(1);
            JsonNode ended = run("erase", "--resume", begun.get("erasure")).json();
            assertThat(ended.get("gone").asBoolean()).isTrue();
            assertThat(filesWith("forget-me")).isEmpty();
            return null;
        });

        cluster.revive();
        assertThat(run("dead-letters", "list").json().findValuesAsString("note"))
                .containsExactly("for ann");
        JsonNode rows = run("get", "totals", key, "steady", "--sync").json();
        assertThat(rows.at("/rows/0").isNull()).isTrue();
        assertThat(rows.at("/rows/1/sum").asLong()).isEqualTo(sent);
    }

    @Test
    void rowsThatTheDeletesThemselvesMakeAreErasedOrNamed() throws IOException {
        run("job", "deploy", "--param", "watched=1").json();
        for (String key : List.of("#named", "#chained"))
            run("import", "open", file("{\"key\": \"%s\", \"row\": {}}".formatted(key)))
                    .json();
        assertThat(run("erase", "open", "#named", "--no-wait")
                        .json()
                        .get("kept_in")
                        .toString())
                .isEqualTo("[\"closed\",\"archived\"]");
        assertThat(run("erase", "open,closed,archived", "#chained").json().get("kept_in"))
                .isEmpty();
        assertThat(filesWith("chained")).isEmpty();
    }

    @Test
    void anExpiredRowLeavesTheBaseOfAPartitionThatNothingChanges() throws IOException {
        run("update", "recent", "bob", "--set", "note=%short-lived").json();
        run("erase", "totals", "nobody").json();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> run("get", "recent", "bob", "--sync")
                        .json()
                        .at("/rows/0")
                        .isNull());

        run("erase", "totals", "nobody").json();

        assertThat(filesWith("short-lived")).isEmpty();
    }

    @Test
    void overHttpItNeedsAnAdminAndNamesTheTablesThatKeepTheKey() throws Exception {
        for (String table : List.of("totals", "viewers"))
            run("import", table, file("{\"key\": \"=twice\", \"row\": {}}\n")).json();
        String body = "{\"keys\": [{\"table\": \"totals\", \"key\": \"=twice\"}]}";
        assertThat(http("/v1/erasures", body, false).statusCode()).isIn(401, 403);
        assertThat(http("/v1/erasures", body.replace("totals", "total"), true).statusCode())
                .isEqualTo(400);
        assertThat(http("/v1/erasures/999999999", "", true).statusCode()).isEqualTo(400);

        assertThat(run("erase", "--resume", 0).error()).contains("no erasure 0");

        HttpResponse<String> begun = http("/v1/erasures", body, true);

        assertThat(begun.statusCode()).isEqualTo(202);
        assertThat(begun.body()).contains("\"rows\":1,\"dead_letters\":0,\"kept_in\":[\"viewers\"]");
        JsonNode number = JsonMapper.shared().readTree(begun.body()).get("erasure");
        run("erase", "--resume", number).json();
        assertThat(http("/v1/erasures/" + number, "", true).body())
                .contains("\"gone\":true,\"partitions_left\":0,\"nodes_left\":[]");
        assertThat(run("get", "viewers", "=twice").json().at("/rows/0").isNull())
                .isFalse();
    }

    /** Returns how many payments of one cent the user "steady" made meanwhile. */
    private static long underLoad(Callable<?> work) throws Exception {
        var ended = new AtomicBoolean();
        var load = new FutureTask<>(() -> {
            long sent = 0;
            try (Tidetable client = cluster.connect();
                    Producer producer = client.producer("payments")) {
                for (; !ended.get(); sent++) {
                    EventBatch batch = producer.newBatch();
                    batch.setString(0, "steady").setLong(1, 1).endEvent();
                    batch.setString(0, "user-" + sent).setLong(1, 1).endEvent();
                    var _ = producer.send(batch);
                    Thread.sleep(10);
                }
            }
            return sent;
        });
        Thread.startVirtualThread(load);
        try {
            work.call();
        } finally {
            ended.set(true);
        }
        return load.get();
    }

    private static List<Path> filesWith(String text) throws IOException {
        return filesWith(cluster.dir(), text);
    }

    /** The control log and the nodes' own logs are searched too. */
    static List<Path> filesWith(Path folder, String text) throws IOException {
        List<Path> found = new ArrayList<>();
        search(folder, text, found);
        return found;
    }

    private static void search(Path path, String text, List<Path> found) throws IOException {
        try {
            if (Files.isDirectory(path)) {
                try (Stream<Path> entries = Files.list(path)) {
                    for (Path entry : entries.toList()) search(entry, text, found);
                }
            } else if (Files.readString(path, ISO_8859_1).contains(text)) found.add(path);
        } catch (NoSuchFileException _) {
            // A running node has deleted it.
        }
    }

    private static HttpResponse<String> http(String path, String body, boolean asAdmin) throws Exception {
        var request = HttpRequest.newBuilder(
                URI.create("http://" + cluster.nodes().getLast().address().http() + path));
        if (!body.isEmpty()) request.POST(HttpRequest.BodyPublishers.ofString(body));
        if (asAdmin) {
            Credentials admin =
                    Credentials.read(new ClusterFolder(cluster.dir()).secrets().adminCredentials());
            byte[] login = (admin.account() + ":" + admin.secret()).getBytes(ISO_8859_1);
            request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login));
        }
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }
}
