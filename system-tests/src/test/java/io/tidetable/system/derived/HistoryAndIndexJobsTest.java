package io.tidetable.system.derived;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.ClientOptions;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.History;
import io.tidetable.client.Listing;
import io.tidetable.client.Query;
import io.tidetable.client.RefusedException;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Grant;
import io.tidetable.tools.cluster.ClusterFolder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Histories and indexes through each interface and for each kind of account, in main and in a named job. */
@Timeout(180)
class HistoryAndIndexJobsTest {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    static Path folder;

    private static Members members;

    private record Answer(int status, JsonNode body) {}

    @BeforeAll
    static void start() throws IOException {
        members = Members.start(folder.resolve("cluster"), "main", options -> options, "derived=1");
        members.run(
                        "job",
                        "deploy",
                        folder.resolve("members.jar"),
                        "--name",
                        "club",
                        "--partitions",
                        8,
                        "--param",
                        "derived=1",
                        "--param",
                        "prefix=club_")
                .json();
    }

    @AfterAll
    static void stop() throws IOException {
        members.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"members", "club_members"})
    void eachInterfaceTellsWhoChangedWhatAndWhen(String table) throws IOException {
        RowKey ann = RowKey.of(table, "ann");
        History history;
        try (Tidetable moderator = account("read:table=" + table, "update:table=" + table)) {
            Session session = moderator.session();
            session.update(Update.of(ann).set("banned", true));
            assertThat(session.history(ann).changes()).hasSize(1);
            assertThat(session.getAsOf(ann, System.currentTimeMillis()).row().getBoolean("banned"))
                    .isTrue();
            assertThat(post(table + "/rows/ann", "{\"set\": {\"banned\": false}}"))
                    .isEqualTo(200);
            session.sync();
            history = session.history(ann);
        }
        History.Change ban = history.changes().getLast();
        assertThat(history.changes())
                .extracting(History.Change::account)
                .startsWith("anonymous")
                .hasSize(2);
        assertThat(ban.account()).startsWith("account");

        JsonNode listed = get(table + "/rows/ann/history").body;
        assertThat(listed.at("/changes/1").toString())
                .isEqualTo(("{'epoch':%d,'time_ms':%d,'cause':'update','account':'%s','existed':false,'exists':true,"
                                + "'before':{'email':'','banned':false},'after':{'email':'','banned':true}}")
                        .replace('\'', '"')
                        .formatted(ban.epoch(), ban.timeMillis(), ban.account()));
        assertThat(get(table + "/rows/ann?fields=banned&as_of=" + ban.timeMillis())
                        .body
                        .get("row"))
                .hasToString("{\"banned\":true}");
        assertThat(get(table + "/rows/ann?as_of=" + (ban.timeMillis() - 1)).status)
                .isEqualTo(404);
        assertThat(members.run("history", table, "ann").json().get("changes")).isEqualTo(listed.get("changes"));
        assertThat(members.run("history", table, "ann", "--as-of", Instant.ofEpochMilli(ban.timeMillis()))
                        .json()
                        .at("/row/banned")
                        .asBoolean())
                .isTrue();
        assertThat(redis("TT.HISTORY", table + ":ann"))
                .contains("update, " + ban.account() + ", null, [email, , banned, true]");
        // A busy machine may mark any one read stale.
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(redis("TT.ASOF", table + ":ann", "" + ban.timeMillis(), "banned"))
                        .endsWith("0, [banned, true]]"));
    }

    @Test
    void timesAndFieldsThatAreNotKeptAreRefused() {
        long now = System.currentTimeMillis();
        assertThat(refusal("members/rows/bob?as_of=" + (now - 7_200_000))).contains("is not kept");
        assertThat(refusal("members/rows/bob?as_of=" + now * 1000)).contains("yet to come");
        assertThat(refusal("members/rows/bob?as_of=noon")).contains("as_of");
        assertThat(refusal("members/rows/bob?fields=score&as_of=" + now)).contains("does not keep 'score'");
        assertThat(refusal("teams/rows/bob?as_of=" + now)).contains("no history");
    }

    @Test
    void aKeyMayStillEndInHistory() {
        for (String table : List.of("members", "teams"))
            members.run("update", table, "a/history", "--set", table.equals("teams") ? "size=1" : "score=1")
                    .json();
        members.client().session().sync();

        assertThat(get("members/rows/" + "k".repeat(1024) + "/history").body.get("changes"))
                .isEmpty();
        assertThat(get("members/rows/a%2Fhistory").body.at("/row/score").asLong())
                .isOne();
        assertThat(get("teams/rows/a/history").body.at("/row/size").asLong()).isOne();
        assertThat(get("teams/rows/b/history").body.get("message").asString()).contains("has no history");
    }

    @Test
    void noClientCanAlterAHistoryAndNoImportPassesItBy() throws IOException {
        String log = "members:history:log";
        Path rows = Files.writeString(
                folder.resolve("rows.jsonl"), "{\"key\": \"cy\", \"row\": {\"email\": \"cy@example.com\"}}");
        members.run("import", "members", rows, "--no-changes").json();
        try (Tidetable client = account("read", "update", "ingest")) {
            Session session = client.session();
            assertThatThrownBy(() -> session.update(Update.of(log, "cy").delete()))
                    .hasMessageContaining("admin right");
            assertThatThrownBy(() -> session.update(Update.of(log, "cy").set("count", 0)))
                    .hasMessageContaining("only the cluster");
            assertThatThrownBy(() -> session.update(
                            Update.of("members:index:email", "cy@example.com").delete()))
                    .hasMessageContaining("only the cluster");
            for (String source : List.of("import:" + log, "retry:derive:" + log)) {
                var batch = new EventBatch(client.source(source));
                batch.setString(0, "cy").endEvent();
                assertThatThrownBy(() -> Futures.await(client.send("mine", 0, batch)))
                        .hasMessageContaining("only a restore");
                session.update(Update.of("dead_letters", "0-1-0-" + source.length())
                        .set("stage", "move")
                        .set("source", source)
                        .set("record", new byte[] {2, 'c', 'y'})
                        .set("time", 1));
            }

            assertThat(members.run("dead-letters", "resend", "--stage", "move", "--out-of-order")
                            .json()
                            .get("resent")
                            .asInt())
                    .isZero();
            Path entries = Files.writeString(folder.resolve("entries.jsonl"), "{\"key\": \"x\", \"row\": {}}");
            assertThat(members.run("import", "members:index:email", entries).error())
                    .contains("only a restore");

            session.sync();
            assertThat(session.history(RowKey.of("members", "cy")).changes())
                    .extracting(History.Change::cause)
                    .containsExactly(History.Cause.IMPORT);
            assertThat(session.query(Query.of("members").by("email:cy@example.com"))
                            .rows())
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"members", "club_members"})
    void eachInterfaceFindsRowsByAnIndex(String table) throws IOException {
        try (Tidetable client = account("read:table=" + table, "update:table=" + table)) {
            Session session = client.session();
            for (String key : List.of("di", "ed", "flo"))
                session.update(
                        Update.of(table, key).set("email", "shared@example.com").set("score", key.length()));
            Query shared = Query.of(table).by("email:shared@example.com");

            assertThat(session.query(shared).rows()).hasSize(3);
            assertThat(session.query(shared.where("score>2").fields("banned")).rows())
                    .singleElement()
                    .matches(entry -> entry.row().toString().equals("{\"banned\":false}"));
            assertThatThrownBy(() -> session.query(shared.limit(2)))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("raise the limit");
            assertThat(session.query(Query.of(table)
                                    .where("email:shared@example.com")
                                    .limit(2))
                            .rows())
                    .hasSizeLessThan(3);
        }
        for (String word : List.of("by", "where"))
            assertThat(get(table + "/rows?" + word + "=email:shared@example.com")
                            .body
                            .findValuesAsString("key"))
                    .containsExactly("di", "ed", "flo");
        assertThat(redis("TT.QUERY", table, "BY", "email:shared@example.com", "FIELDS", "1", "score"))
                .contains("[flo, [score, 3]]");
        assertThat(refusal(table + "/rows?by=score:3")).contains("[email, team]");
    }

    @Test
    void aCrowdedValueIsRefusedByTheIndexAndFoundByAScan() {
        members.move(IntStream.range(0, 1001), _ -> "crowd", 0);
        Session session = members.client().session();
        session.sync();

        assertThatThrownBy(() -> session.query(Query.of("members").by("team:crowd")))
                .hasMessageContaining("has 1001 rows now");
        assertThat(session.query(Query.of("members").where("team:crowd").limit(500))
                        .rows())
                .isNotEmpty();

        session.update(Update.of("members", "m7").set("email", "seven@example.com"));
        for (String word : List.of("by", "where"))
            assertThat(get("members/rows?where=team:crowd&" + word + "=email:seven@example.com")
                            .body
                            .findValuesAsString("key"))
                    .containsExactly("m7");
        assertThat(redis("TT.QUERY", "members", "WHERE", "team:crowd", "BY", "email:seven@example.com"))
                .contains("m7");
        assertThat(refusal("members/rows?where=email:seven@example.com&by=score:1"))
                .contains("[email, team]");
    }

    /** As in a work queue, rows gain and lose the value in every epoch. */
    @Test
    void aLookupEndsWhileItsSessionUpdatesTheRowsThatItFinds() {
        Session session = members.client().session();
        record Change(String key, String email, long stamp) {}
        List<Change> changes = new ArrayList<>();
        BiConsumer<String, String> set = (key, email) -> changes.add(new Change(
                key,
                email,
                session.update(Update.of("members", key).set("email", email)).stamp()));
        IntConsumer join = number -> {
            set.accept("q" + number % 500, "queue@example.com");
            set.accept("q" + (number + 490) % 500, "");
        };
        set.accept("stays", "queue@example.com");
        IntStream.range(0, 10).forEach(join);
        var ended = new AtomicBoolean();
        var updating = CompletableFuture.runAsync(
                () -> IntStream.iterate(10, _ -> !ended.get(), number -> number + 1)
                        .forEach(join),
                Thread::startVirtualThread);
        var pages = Stream.generate(() -> session.query(Query.of("members").by("email:queue@example.com")))
                .limit(5);
        List<Listing> found;
        try {
            found = pages.toList();
        } finally {
            ended.set(true);
            updating.join();
        }

        // Updates of different rows may get their stamps out of order, so the stamps say which rows an epoch has.
        for (var page : found) {
            Set<String> queued = new HashSet<>();
            for (Change change : changes) {
                if (change.stamp > page.epoch()) continue;
                if (change.email.isEmpty()) queued.remove(change.key);
                else queued.add(change.key);
            }
            assertThat(page.rows())
                    .allMatch(entry -> entry.row().getString("email").equals("queue@example.com"))
                    .map(entry -> new String(entry.key(), StandardCharsets.UTF_8))
                    .contains("stays")
                    .containsExactlyInAnyOrderElementsOf(queued);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "club_"})
    void anErasureReportsATableWhoseHistoryOutlastsTheRow(String prefix) {
        String key = prefix + "gus";
        RowKey gus = RowKey.of(prefix + "members", key);
        Session session = members.client().session();
        session.update(Update.of(gus).set("email", "gus@example.com"));
        session.sync();
        session.update(Update.of(gus).delete());
        members.run("update", prefix + "teams", key, "--set", "size=1").json();

        JsonNode erasure =
                members.run("erase", prefix + "teams", key, "--no-wait").json();

        assertThat(erasure.get("kept_in").values()).map(JsonNode::asString).containsExactly(gus.table());
        assertThat(session.history(gus).changes()).isNotEmpty();
    }

    private static Tidetable account(String... rights) throws IOException {
        String name = "account" + UUID.randomUUID().toString().substring(0, 8);
        String secret = AccountsFile.add(
                new ClusterFolder(members.cluster().dir()).secrets().accounts(),
                name,
                Stream.of(rights).map(Grant::parse).toList());
        List<String> nodes = members.client().map().nodes().stream()
                .map(node -> node.address())
                .toList();
        for (String node : nodes)
            await().atMost(Members.PATIENCE).ignoreExceptions().untilAsserted(() -> {
                try (Tidetable client =
                        Tidetable.connect(ClientOptions.of(List.of(node)).withCredentials(name, secret))) {
                    client.job("club");
                }
            });
        return Tidetable.connect(
                ClientOptions.of(nodes).withCredentials(name, secret).withTimeout(Members.PATIENCE));
    }

    private static HttpRequest.Builder request(String target) {
        return HttpRequest.newBuilder(URI.create(
                "http://" + members.cluster().nodes().getFirst().address().http() + "/v1/tables/" + target));
    }

    private static int post(String target, String body) {
        var request = request(target)
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(HttpRequest.BodyPublishers.ofString(body));
        return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    private static Answer get(String target) {
        var response = HTTP.sendAsync(request(target).build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Answer(response.statusCode(), JsonMapper.shared().readTree(response.body()));
    }

    private static String refusal(String target) {
        Answer answer = get(target);
        assertThat(answer.status).as("%s", answer.body).isEqualTo(400);
        return answer.body.get("message").asString();
    }

    private static String redis(String command, String... arguments) {
        var address = members.cluster().nodes().getLast().address().resp();
        try (var jedis = new Jedis(address.host(), address.port(), 60_000)) {
            return text(jedis.sendCommand(() -> command.getBytes(StandardCharsets.UTF_8), arguments));
        }
    }

    private static String text(@Nullable Object reply) {
        if (reply instanceof List<?> parts)
            return parts.stream().map(HistoryAndIndexJobsTest::text).toList().toString();
        return reply instanceof byte[] bulk ? new String(bulk, StandardCharsets.UTF_8) : String.valueOf(reply);
    }
}
