package io.tidetable.examples.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.testkit.DevCluster;
import io.tidetable.testkit.JobTester;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecipesTest {
    private final JobTester job = new JobTester(new Recipes());

    @AfterEach
    void close() {
        job.close();
    }

    @Test
    void aHistoryHasTheLastFiftyVideosOnceEach() {
        for (int video = 0; video < 60; video++) play("ann", "v" + video, "de", 0);
        play("ann", "v30", "de", 0);
        play("ann", "v".repeat(65), "de", 0).runEpoch();
        assertThat(job.row("viewers", "ann").getList("history"))
                .hasSize(50)
                .startsWith("v30", "v59")
                .endsWith("v10")
                .doesNotHaveDuplicates();
        assertThat(job.deadLetters()).singleElement().asString().contains("at most 64 bytes");
    }

    @Test
    void aViewerCountsOnce() {
        for (int play = 0; play < 9000; play++) play("u" + play % 3000, "hit", "de", 0);
        for (int play = 0; play < 9; play++) play("u" + play % 3, "flop", "de", 0);
        job.runEpoch();
        assertThat(job.row("videos", "hit").getLong("viewers")).isBetween(2700L, 3300L);
        assertThat(job.row("videos", "flop").getLong("viewers")).isEqualTo(3);
    }

    @Test
    void onlyTheLastHoursPlaysCountInTheirOwnCountry() {
        for (int play = 0; play < 6; play++) play("ann", "old", "de", 0);
        job.runEpoch().advance(Duration.ofHours(2));
        for (String country : List.of("de", "de", "fr")) play("ann", "new", country, 0);
        job.runEpoch();
        assertThat(List.of("de/old", "fr/new", "de/new"))
                .map(key -> job.row("trends", key).getLong("plays_1h"))
                .containsExactly(0L, 1L, 2L);
        assertThat(job.row("trends", "fr/new").getString("country")).isEqualTo("fr");
    }

    @Test
    void aPlayCountsInItsOwnMinuteThoughItComesLate() {
        for (long time : new long[] {60_000, 119_999, 120_000}) play("ann", "v", "de", time);
        job.runEpoch();
        play("ann", "v", "de", 61_000).runEpoch();
        assertThat(job.row("minutes", "v/1").getLong("plays")).isEqualTo(3);
        assertThat(job.row("minutes", "v/2").getLong("plays")).isOne();
        assertThat(job.advance(Duration.ofHours(3)).runEpoch().rows("minutes")).isEmpty();
    }

    @Test
    void aBanBlocksAllOfAViewersVideosInItsOwnEpoch() {
        upload("eve", "e1");
        upload("eve", "e2");
        upload("ann", "a1").runEpoch();
        job.update(Update.of("accounts", "eve").set("banned", true));
        upload("eve", "e3").runEpoch();
        assertThat(blocked()).containsExactly("e1", "e2", "e3");
        job.update(Update.of("accounts", "eve").set("banned", false)).runEpoch();
        assertThat(blocked()).isEmpty();
        assertThat(job.deadLetters()).isEmpty();
    }

    @Test
    void importsAndDeletesOfAnAccountReachItsVideos() {
        upload("eve", "e1").runEpoch();
        job.send("import:accounts", Map.of("key", "eve", "banned", true));
        upload("eve", "e2").runEpoch();
        assertThat(blocked()).containsExactly("e1", "e2");

        job.update(Update.of("accounts", "eve").delete());
        upload("eve", "e3").runEpoch();
        assertThat(blocked()).isEmpty();

        job.update(Update.of("accounts", "eve").set("banned", true)).runEpoch();
        assertThat(blocked()).containsExactly("e1", "e2", "e3");
        assertThat(job.deadLetters()).isEmpty();
    }

    @Test
    void aRowThatWasDeletedImportedOrHasExpiredGoesOnFromWhatItHolds() {
        play("ann", "v1", "de", 0).runEpoch();
        job.update(Update.of("videos", "v1").delete());
        job.send("import:viewers", Map.of("key", "ann", "history", List.of("v1", "v0")));
        job.advance(Duration.ofHours(1)).runEpoch().advance(Duration.ofDays(2)).runEpoch();
        assertThat(job.rows("trends")).isEmpty();

        play("ann", "v1", "de", 0).runEpoch();
        assertThat(job.row("viewers", "ann").getList("history")).containsExactly("v1", "v0");
        assertThat(job.row("videos", "v1").getLong("viewers")).isOne();
        assertThat(job.row("minutes", "v1/0").getLong("plays")).isOne();
        assertThat(job.row("trends", "de/v1").getLong("plays_1h")).isOne();
    }

    @Test
    void everyPortShowsAListAndACount(@TempDir Path folder) throws Exception {
        try (var cluster = DevCluster.start(folder, Recipes.class);
                Tidetable client = cluster.connect();
                var http = HttpClient.newHttpClient();
                var redis =
                        new Socket(cluster.redis().getHost(), cluster.redis().getPort())) {
            var batch = new EventBatch(client.source("plays"));
            for (String video : List.of("v1", "é\""))
                batch.set(0, "ann").set(1, video).endEvent();
            client.send("plays", 0, batch).join();
            client.session().update(Update.of("viewers", "new").set("history", List.of()));
            assertThat(call(http, cluster, "viewers/rows/bob", "{\"set\": {\"history\": [\"a\", \"b\"]}}"))
                    .contains("stamp");
            assertThat(call(http, cluster, "viewers/rows/eve", "{\"set\": {\"history\": \"a\"}}"))
                    .contains("a list of up to 50 strings");
            Session session = client.session();
            session.sync();

            assertThat(session.get("viewers", "ann").row().getList("history")).containsExactly("é\"", "v1");
            assertThat(session.get("viewers", "bob").row().getList("history")).containsExactly("a", "b");
            assertThat(call(http, cluster, "viewers/rows/ann", "")).contains("\"history\":[\"é\\\"\",\"v1\"]");
            assertThat(call(http, cluster, "viewers/rows/new", "")).contains("\"history\":[]");
            assertThat(call(http, cluster, "videos/rows/v1?fields=viewers", "")).contains("{\"viewers\":1}");
            redis.setSoTimeout(30_000);
            redis.getOutputStream()
                    .write(
                            "MULTI\r\nHGET viewers:ann _stale\r\nHGET viewers:ann history\r\nHGET viewers:new history\r\nHGETALL viewers:new\r\nHGET videos:v1 viewers\r\nEXEC\r\nQUIT\r\n"
                                    .getBytes(UTF_8));
            assertThat(new String(redis.getInputStream().readAllBytes(), UTF_8)
                            .lines()
                            .filter(line -> !line.matches("[$*+].*|true|false")))
                    .containsExactly("[\"é\\\"\",\"v1\"]", "[]", "history", "[]", "1");
        }
    }

    private static String call(HttpClient http, DevCluster cluster, String path, String body) throws Exception {
        var request = HttpRequest.newBuilder(cluster.http().resolve("/v1/tables/" + path));
        if (!body.isEmpty())
            request.header("Idempotency-Key", "once")
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString(body));
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }

    private JobTester play(String viewer, String video, String country, long time) {
        return job.send("plays", Map.of("viewer", viewer, "video", video, "country", country, "ts", time));
    }

    private JobTester upload(String viewer, String video) {
        return job.send("uploads", Map.of("viewer", viewer, "video", video));
    }

    private List<String> blocked() {
        return job.rows("catalog").entrySet().stream()
                .filter(video -> video.getValue().getBoolean("blocked"))
                .map(Map.Entry::getKey)
                .toList();
    }
}
