package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.DatedKey;
import io.tidetable.client.Erasure;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Listing;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.Producer;
import io.tidetable.client.Query;
import io.tidetable.client.ReadSet;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.client.Schema;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TimedKey;
import io.tidetable.client.Update;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Grant;
import io.tidetable.net.transport.Address;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.wire.Refusal;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.json.JsonMapper;

/** One client's sessions, batches and keys, between main with the table "home" and the named job "red". */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClientsAcrossJobsTest {
    private static final List<BiFunction<Session, String, Row>> READS = List.of(
            (session, table) -> session.get(table, "top").row(),
            (session, table) ->
                    session.getAll(List.of(RowKey.of(table, "top"))).rows().getFirst(),
            (session, table) ->
                    session.read(new ReadSet().add(Selection.all(table), "top")).row(0),
            (session, table) -> Futures.await(session.readEachAsync(new ReadSet().add(Selection.all(table), "top")))
                    .row(0),
            (session, table) -> session.query(Query.of(table).orderBy("-sum"))
                    .rows()
                    .getFirst()
                    .row());

    @TempDir
    static Path folder;

    private static Teams teams;
    private static Tidetable client;

    @BeforeAll
    static void start() throws IOException {
        teams = Teams.start(folder.resolve("cluster"), options -> options.with("interval", "250ms"));
        deployMain("home");
        deployRed();
        client = teams.connect();
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        teams.close();
    }

    @Test
    void afterASyncInOneJobEveryKindOfReadInAnotherIsSyncedAlsoThroughAToken() {
        long sum = 1000;
        for (var read : READS)
            for (String table : List.of("home", "red"))
                for (boolean byToken : List.of(false, true)) {
                    long stamp = client.session()
                            .update(Update.of(table, "top").set("sum", ++sum))
                            .stamp();
                    Session synced =
                            client.job(table.equals("red") ? "main" : "red").session();
                    synced.sync();
                    Session there = (byToken ? client.session(synced.token()) : synced).through(client.jobOf(table));

                    assertThat(read.apply(there, table)).as("stamp %d", stamp).hasToString("{\"sum\":" + sum + "}");
                }
    }

    @Test
    void aBatchGoesToNoOtherJobThanItsOwn() {
        Tidetable red = client.job("red");
        Schema redIn = red.source("red_in");

        assertThatThrownBy(() -> Futures.await(client.send("s", 0, batch(redIn, "stray"))))
                .hasMessageContaining("client.job(\"red\")");
        assertRefused(Refusal.INVALID, () -> Futures.await(red.send("s", 0, batch(client.source("home_in"), "stray"))));
        assertRefused(
                Refusal.INVALID,
                () -> Futures.await(
                        client.send("s", 0, batch(new Schema("red_in", redIn.number(), redIn.fields()), "stray"))));
        try (Producer producer = client.producer("home_in")) {
            assertRefused(Refusal.INVALID, () -> Futures.await(producer.send(batch(redIn, "stray"))));
        }
        assertThat(Teams.sums(client, "home")).doesNotContainKey("stray");
        assertThat(Teams.sums(client, "red")).doesNotContainKey("stray");
    }

    @Test
    void theEpochOfAProducerThatFoundItsJobByNameIsNotTakenForOneOfMain() throws IOException {
        try (Tidetable byName = teams.connect();
                Producer producer = byName.producer("red_in")) {
            long epoch;
            int sent = 0;
            do {
                epoch = Futures.await(producer.send(batch(producer.newBatch().source(), "sent")));
                sent++;
            } while (epoch < byName.map().epoch() + 5);
            Session session = byName.session();
            session.advanceTo(epoch);

            assertThat(session.get("red", "sent").row()).hasToString("{\"sum\":" + sent + "}");
            assertThat(session.get("home", "sent").row()).isNull();
        }
    }

    @Test
    void norIsTheEpochOfABatchThatWasSentThroughItsJobsClient() throws IOException {
        try (Tidetable sender = teams.connect()) {
            long epoch;
            int sent = 0;
            do
                epoch = Futures.await(
                                sender.job("red").send("through", sent++, batch(sender.source("red_in"), "through")))
                        .epoch();
            while (epoch < sender.map().epoch() + 5);
            Session session = sender.session();
            session.advanceTo(epoch);

            assertThat(session.get("red", "through").row()).hasToString("{\"sum\":" + sent + "}");
            assertThat(session.get("home", "through").row()).isNull();
        }
    }

    @Test
    void aNamedJobRefusesACursorOfMainEvenIfItKeepsAnEpochOfThatNumber() {
        for (String key : List.of("x", "y"))
            client.session().update(Update.of("red", key).set("sum", 1));
        Query query = Query.of("red").limit(1);
        long cursorOfMain = (client.session().query(query).epoch() << 38) | (1 << 4);

        assertRefused(Refusal.EPOCH_GONE, () -> client.session().query(query.after(cursorOfMain)));
    }

    @Test
    void aCursorAtNowFitsOnlyItsSessionsJob() {
        OutputCursor ofMain = OutputCursor.parse(
                Futures.await(OutputCursor.from("now", client.session())).toString());
        OutputCursor ofRed =
                Futures.await(OutputCursor.from("now", client.job("red").session()));
        Futures.await(client.job("red").send("now", 0, batch(client.source("red_in"), "after now")));

        assertThatThrownBy(() -> client.readOutput("red_seen", ofMain, 10, Duration.ZERO))
                .hasMessageContaining("client.job(\"red\")");
        assertThat(client.readOutput("red_seen", ofRed, 10, Teams.PATIENCE).records())
                .map(OutputRecord::key)
                .containsExactly("after now");
    }

    @Test
    void anOutputsPageOverHttpHasTheEpochOfItsTokensUpdate() throws Exception {
        var target = URI.create(
                "http://" + teams.cluster().nodes().getFirst().address().http() + "/v1/outputs/red_seen");
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            for (int round = 0; round < 4; round++) {
                Session session = client.session();
                long stamp = session.update(Update.of("red", "followed").set("sum", 1))
                        .stamp();
                String page = http.send(
                                HttpRequest.newBuilder(target)
                                        .header("Tidetable-Session", session.token())
                                        .build(),
                                HttpResponse.BodyHandlers.ofString())
                        .body();

                assertThat(JsonMapper.shared().readTree(page).get("epoch").asLong())
                        .isGreaterThanOrEqualTo(stamp);
            }
        }
    }

    @Test
    void aKeyOfAnyJobProtectsAnUpdateInAnyOther() throws IOException {
        for (String table : List.of("home", "red")) {
            String key = Futures.await(
                            client.job(table.equals("red") ? "main" : "red").newKey())
                    .toString();
            Update add = Update.of(table, "keyed").add("sum", 1);
            client.session().update(add.withKey(key));
            try (Tidetable restarted = teams.connect()) {
                restarted.session().update(add.withKey(key));
            }

            var foreign = new DatedKey(1, 1, UUID.fromString(TimedKey.next()));
            assertRefused(Refusal.OTHER_CLUSTER, () -> client.session().update(add.withKey(foreign.toString())));
            assertThat(Teams.sums(client, table)).containsEntry("keyed", 1L);
        }
    }

    @Test
    void theTokenOfANewRedisConnectionHasTheAccountsUpdatesInANamedJob() {
        for (int sum = 1; sum <= 6; sum++) {
            try (Jedis redis = redis(0)) {
                command(redis, "TT.UPDATE", "red:pooled", TimedKey.next(), "SET", "sum", Integer.toString(sum));
            }
            try (Jedis redis = redis(1)) {
                String token = token(redis);
                assertThat(client.session(token).get("red", "pooled").row()).hasToString("{\"sum\":" + sum + "}");
            }
        }
    }

    @Test
    void aJobThatIsDownHoldsUpNoTokenAndNoReadBeyondItsTimeout() throws Exception {
        try (Tidetable patient =
                        Tidetable.connect(teams.cluster().clientOptions().withTimeout(Duration.ofHours(1)));
                Jedis redis = redis(2)) {
            client.session().update(Update.of("red", "before").set("sum", 1));
            String token;
            signalRed("STOP");
            try {
                token = token(redis);
                Session session = patient.session();
                session.sync();
                assertThat(session.withTimeout(Duration.ofMillis(300)).getAsync(RowKey.of("red", "before")))
                        .failsWithin(Duration.ofSeconds(20))
                        .withThrowableThat()
                        .withCauseInstanceOf(RefusedException.class);
            } finally {
                signalRed("CONT");
            }
            assertThat(patient.session(token).get("red", "before").row()).isNotNull();
        }
        teams.awaitHealthy();
    }

    @Test
    void anErasureGoesOnWithoutAJobThatIsDownAndEndsThereLater() throws Exception {
        String key = "a-person-to-forget";
        client.session().update(Update.of("home", key).set("sum", 1));
        client.job("red").session().update(Update.of("dead_letters", key).delete());
        Erasure erasure;
        signalRed("STOP");
        try (Tidetable hasty = Tidetable.connect(teams.cluster().clientOptions().withTimeout(Duration.ofSeconds(8)))) {
            erasure = hasty.erase(List.of(RowKey.of("home", key)));

            assertThat(Teams.sums(hasty, "home")).doesNotContainKey(key);
            assertThat(hasty.erasure(erasure.number()).waitsFor())
                    .singleElement()
                    .asString()
                    .contains("job red");
            assertThat(teams.filesWith(key)).anyMatch(file -> file.toString().contains("-red/"));
        } finally {
            signalRed("CONT");
        }
        await().atMost(Teams.PATIENCE)
                .until(() -> client.erasure(erasure.number()).gone());
        assertThat(teams.filesWith(key)).isEmpty();
        teams.awaitHealthy();
    }

    @Test
    void theFirstQueryAfterARightWasGrantedIsAnswered() throws IOException {
        Path accounts = new ClusterFolder(teams.cluster().dir()).secrets().accounts();
        String secret = AccountsFile.add(accounts, "growing", List.of(Grant.parse("read:table=red")));
        var options = teams.cluster().clientOptions().withCredentials("growing", secret);
        try (Tidetable early =
                await().atMost(Teams.PATIENCE).ignoreExceptions().until(() -> Tidetable.connect(options), _ -> true)) {
            Files.writeString(accounts, Files.readString(accounts).replace("table=red", "table=home"));
            await().atMost(Teams.PATIENCE).ignoreExceptions().untilAsserted(() -> {
                try (Tidetable late = Tidetable.connect(options)) {
                    late.session().query(Query.of("home"));
                }
            });

            assertThat(early.session().query(Query.of("home")).epoch()).isPositive();
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void aListingWhoseTableIsMadeAnewLosesItsCursor() {
        for (String key : List.of("a", "b", "c"))
            client.session().update(Update.of("home", key).set("sum", 1));
        Query query = Query.of("home").limit(1);
        long cursor = client.session().query(query).cursor();

        deployMain("spare", "--drop", "writers:home");
        teams.run("table", "drop", "home").json();
        deployMain("home", "--drop", "writers:spare");

        assertRefused(Refusal.EPOCH_GONE, () -> client.session().query(query.after(cursor)));
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void oldClientsGoOnWithAJobThatIsMadeAnewButItsBatchesAndKeysDoNot() throws IOException {
        try (Tidetable querying = teams.connect();
                Tidetable following = teams.connect()) {
            Tidetable removed = querying.job("red");
            EventBatch batch = batch(following.job("red").source("red_in"), "late");
            String key = Futures.await(removed.newKey()).toString();
            teams.run("job", "remove", "red").json();
            deployRed();

            assertThat(querying.session().query(Query.of("red")).rows()).isEmpty();
            assertThat(following
                            .readOutput("red_seen", OutputCursor.oldest(), 1, Duration.ZERO)
                            .records())
                    .isEmpty();
            assertThatThrownBy(() -> Futures.await(removed.send("s", 0, batch)))
                    .hasMessageContaining("job 'red' has been removed");
            assertRefused(
                    Refusal.INVALID, () -> Futures.await(following.job("red").send("s", 0, batch)));
            assertRefused(
                    Refusal.OTHER_CLUSTER,
                    () -> querying.session()
                            .update(Update.of("red", "late").add("sum", 1).withKey(key)));
        }
    }

    @Test
    @Order(Order.DEFAULT + 3)
    void theFirstCallOfEveryOldClientFindsWhatHasMovedFromMainToANewJob() throws Exception {
        assertFoundAfterMove(
                "home",
                "spare",
                () -> teams.deploy("home", "--param", "source=home_in").json());
    }

    @Test
    @Order(Order.DEFAULT + 4)
    void theFirstCallOfEveryOldClientFindsWhatHasMovedFromMainToAnExistingJob() throws Exception {
        assertFoundAfterMove(
                "spare",
                "last",
                () -> teams.run(
                                "job",
                                "deploy",
                                "--name",
                                "red",
                                "--param",
                                "table=spare",
                                "--param",
                                "source=spare_in",
                                "--drop",
                                "writers:red")
                        .json());
    }

    /** @param successor the table that main keeps instead */
    private static void assertFoundAfterMove(String table, String successor, Runnable deploy) throws Exception {
        String source = table + "_in";
        List<Tidetable> old = new ArrayList<>();
        try (Jedis redis = redis(3);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            while (old.size() < 6) old.add(teams.connect());
            redis.hmget(table + ":moved", "sum", "_stale");
            assertThat(post(http, source, "before")).isEqualTo(200);
            deployMain(successor, "--drop", "writers:" + table);
            teams.run("table", "drop", table).json();
            deploy.run();

            assertThat(post(http, source, "after")).isEqualTo(200);
            assertThat(Futures.await(old.get(0).position(source, "after"))).isOne();
            try (Producer producer = old.get(1).producer(source)) {
                Futures.await(producer.send(batch(old.get(1).source(source), "moved")));
            }
            old.get(2).session().update(Update.of(table, "moved").add("sum", 1));
            assertThat(old.get(3).list(table, _ -> true, 10, Listing.NO_CURSOR).rows())
                    .hasSize(1);
            assertThat(old.get(4)
                            .session()
                            .query(Query.of(table).orderBy("sum"))
                            .rows())
                    .hasSize(1);
            assertThat(old.get(5).session().get(table, "moved").row()).hasToString("{\"sum\":3}");
            assertThat(redis.hmget(table + ":moved", "sum", "_stale").getFirst())
                    .isEqualTo("3");
        } finally {
            old.forEach(Tidetable::abort);
        }
    }

    private static void deployMain(String table, Object... more) {
        teams.run(Stream.concat(
                                Stream.of(
                                        "job",
                                        "deploy",
                                        teams.jar(),
                                        "--param",
                                        "table=" + table,
                                        "--param",
                                        "source=" + table + "_in"),
                                Stream.of(more))
                        .toArray())
                .json();
    }

    private static void deployRed() {
        teams.deploy("red", "--param", "source=red_in", "--param", "reports=600")
                .json();
    }

    private static void signalRed(String signal) throws IOException, InterruptedException {
        for (ProcessHandle process : teams.processesOf("red"))
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                    .start()
                    .waitFor();
    }

    private static int post(HttpClient http, String source, String stream) throws IOException, InterruptedException {
        var target =
                URI.create("http://" + teams.cluster().nodes().get(4).address().http() + "/v1/sources/" + source
                        + "/events?offset=0&stream=" + stream);
        var event = HttpRequest.BodyPublishers.ofString("{\"key\": \"moved\", \"amount\": 1}");
        return http.send(HttpRequest.newBuilder(target).POST(event).build(), HttpResponse.BodyHandlers.ofString())
                .statusCode();
    }

    private static EventBatch batch(Schema source, String key) {
        var batch = new EventBatch(source);
        batch.setString(source.field("key"), key)
                .setLong(source.field("amount"), 1)
                .endEvent();
        return batch;
    }

    private static Jedis redis(int node) {
        Address port = teams.cluster().nodes().get(node).address().resp();
        return new Jedis(port.host(), port.port(), 30_000);
    }

    private static Object command(Jedis redis, String name, String... arguments) {
        return redis.sendCommand(() -> name.getBytes(StandardCharsets.UTF_8), arguments);
    }

    private static String token(Jedis redis) {
        return new String((byte[]) command(redis, "TT.SESSION"), StandardCharsets.UTF_8);
    }

    private static void assertRefused(Refusal reason, ThrowableAssert.ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RefusedException.class,
                        refused -> assertThat(refused.reason()).isEqualTo(reason));
    }
}
