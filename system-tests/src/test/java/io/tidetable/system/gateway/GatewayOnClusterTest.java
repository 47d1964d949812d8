package io.tidetable.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.tidetable.client.ClientOptions;
import io.tidetable.client.DatedKey;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Right;
import io.tidetable.net.transport.Address;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.exceptions.JedisAccessControlException;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** HTTP and the Redis protocol on five real nodes, with a different node for nearly every step. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GatewayOnClusterTest {
    private static final String SESSION = "Tidetable-Session";
    private static final String KEY = "Idempotency-Key";
    private static final String AUTHORIZATION = "Authorization";
    private static final String VIEWERS = "/v1/tables/viewers/rows/";
    private static final String STRIKE = "{\"add\": {\"strikes\": 1}}";
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    private static LocalCluster cluster;
    private static List<LocalNode> nodes;

    @BeforeAll
    static void start(@TempDir Path dir) throws IOException {
        cluster = LocalCluster.start(dir, LocalCluster.Options.DEFAULTS.with("partitions", 64));
        nodes = cluster.nodes();
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aBanKeepsLaterEventsOutOfTheVideosCounts() {
        String events = "/v1/sources/events/events?stream=s&offset=";
        String view = "{\"viewer\": \"a/b+é\", \"video\": \"cats\", \"type\": \"view\", \"watch_ms\": 0, \"ts\": 1}\n";

        call(0, events + 0, view);
        call(1, VIEWERS + "a%2Fb+%C3%A9", "{\"set\": {\"banned\": true}}", KEY, "ban");
        call(2, events + 0, view);
        var sent = call(3, events + 1, view + view);
        JsonNode read = json(call(
                4,
                "/v1/read",
                "{\"keys\": [{\"table\": \"viewers\", \"key\": \"a/b+é\"}, {\"table\": \"videos\", \"key\": \"cats\"}]}",
                SESSION,
                token(sent)));

        assertThat(json(sent).get("next_offset").asInt()).isEqualTo(3);
        assertThat(read.at("/rows/0/dropped").asInt()).isEqualTo(2);
        assertThat(read.at("/rows/1/views").asInt()).isEqualTo(1);
        assertThat(call(0, events + 9, view).statusCode()).isEqualTo(409);
        assertThat(call(1, events + 1, (view + view).replace("cats", "dogs")).statusCode())
                .isEqualTo(409);
    }

    @Test
    void ofModeratorsWhoBanIfNotBannedOneWinsAndEachRetryAgrees() {
        String ban = "{\"if\": {\"banned\": false}, \"set\": {\"banned\": true}, \"add\": {\"strikes\": 1}}";
        List<HttpResponse<String>> answers = IntStream.range(0, 5)
                .mapToObj(node -> CompletableFuture.supplyAsync(
                        () -> call(node, VIEWERS + "raced", ban, KEY, "ban-" + node), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();

        assertThat(answers).extracting(HttpResponse::statusCode).containsExactlyInAnyOrder(200, 412, 412, 412, 412);
        for (int node = 0; node < answers.size(); node++) {
            HttpResponse<String> again = call(0, VIEWERS + "raced", ban, KEY, "ban-" + node);
            assertThat(again.statusCode()).isEqualTo(answers.get(node).statusCode());
            if (again.statusCode() == 412) assertThat(again.body()).contains("\"strikes\":1,\"banned\":true");
        }
        try (Jedis jedis = redis(1)) {
            assertThatThrownBy(() -> send(jedis, "TT.UPDATE", "viewers:raced", "no", "IF", "banned", "false", "DELETE"))
                    .hasMessageStartingWith("UNMET");
            send(jedis, "TT.UPDATE", "viewers:raced", "yes", "IF", "banned", "true", "ADD", "strikes", "1");
            assertThat(strikes(jedis, "raced")).isEqualTo("2");
        }
    }

    @Test
    void aListingShowsEachRowOnceAtOneEpochThroughAnyNodes() {
        String rows = IntStream.range(0, 3000)
                .mapToObj(i -> "{\"key\": \"listed-%d\", \"label\": %d}\n".formatted(i, i % 3 == 0 ? 7117 : 0))
                .collect(Collectors.joining());
        json(call(0, "/v1/sources/import:videos/events?stream=listed&offset=0", rows));
        String listing = "/v1/tables/videos/rows?where=label:7117&limit=7";
        List<String> keys = new ArrayList<>();
        Set<Long> epochs = new HashSet<>();

        for (String cursor = ""; cursor != null; ) {
            JsonNode page = json(call(keys.size() % nodes.size(), listing + cursor, null));
            // Rows that stop matching meanwhile must still be listed.
            if (cursor.isEmpty())
                json(call(1, "/v1/sources/import:videos/events?stream=listed&offset=3000", rows.replace("7117", "1")));
            assertThat(page.get("rows").size()).isLessThanOrEqualTo(7);
            page.get("rows").forEach(row -> keys.add(row.get("key").asString()));
            epochs.add(page.get("epoch").asLong());
            cursor = page.get("cursor").isNull()
                    ? null
                    : "&cursor=" + page.get("cursor").asString();
        }

        assertThat(epochs).hasSize(1);
        assertThat(keys)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 1000)
                        .mapToObj(i -> "listed-" + 3 * i)
                        .toList());
        assertThat(call(0, listing + "&cursor=" + (32_000L << 48), null).statusCode())
                .isEqualTo(410);
        assertThat(call(0, listing + "&wher=label:1", null).statusCode()).isEqualTo(400);
        try (Jedis jedis = redis(2)) {
            List<String> scanned = new ArrayList<>();
            String cursor = "0";
            do {
                var page = jedis.scan(
                        cursor, new ScanParams().match("videos:listed-29*").count(50));
                scanned.addAll(page.getResult());
                cursor = page.getCursor();
            } while (!cursor.equals("0"));
            assertThat(scanned).hasSize(111).doesNotHaveDuplicates().contains("videos:listed-2999");
            assertThatThrownBy(() -> jedis.scan("0")).hasMessageContaining("MATCH TABLE:");
        }
    }

    @Test
    void oneRequestIdIsOneUpdateThroughEitherProtocol() {
        JsonNode saved = json(call(0, VIEWERS + "once", STRIKE, KEY, "case-1"));

        try (Jedis jedis = redis(1)) {
            assertThat(send(jedis, "TT.UPDATE", "viewers:once", "case-1", "ADD", "strikes", "1"))
                    .isEqualTo(List.of(
                            saved.get("stamp").asLong(), saved.get("position").asLong()));
            assertThat(strikes(jedis, "once")).isEqualTo("1");
        }
        assertThat(call(2, VIEWERS + "once", "{\"delete\": true}", KEY, "case-1")
                        .statusCode())
                .isEqualTo(422);
    }

    @Test
    void anHttpReadWithoutATokenSeesItsAccountsUpdateOnAnyNode() {
        for (int node = 0; node < nodes.size(); node++) {
            call(node, VIEWERS + "tokenless", STRIKE, KEY, "round-" + node);
            assertThat(json(call((node + 1) % nodes.size(), VIEWERS + "tokenless", null))
                            .at("/row/strikes")
                            .asInt())
                    .isEqualTo(node + 1);
        }
    }

    @Test
    void aReconnectToAnyNodeSeesTheLastUpdate() {
        for (int round = 1; round <= nodes.size(); round++) {
            try (Jedis jedis = redis(round % nodes.size())) {
                assertThat(strikes(jedis, "roamer")).isEqualTo(round == 1 ? null : String.valueOf(round - 1));
                send(jedis, "TT.UPDATE", "viewers:roamer", "round-" + round, "ADD", "strikes", "1");
            }
        }
    }

    @Test
    void aReadOnlyAccountNeedsNoRestartAndNeverGoesBackAcrossNodes() throws IOException {
        Path accounts = new ClusterFolder(cluster.dir()).secrets().accounts();
        String secret = AccountsFile.add(accounts, "viewer", Set.of(Right.READ));
        var credentials = DefaultJedisClientConfig.builder()
                .user("viewer")
                .password(secret)
                .protocol(RedisProtocol.RESP3)
                .timeoutMillis(60_000)
                .build();
        for (int node = 0; node < nodes.size(); node++) {
            long seen = json(call(
                            0,
                            "/v1/sources/events/events?stream=ro&offset=" + node,
                            "{\"viewer\": \"ro\", \"video\": \"ro\", \"type\": \"view\"}"))
                    .get("epoch")
                    .asLong();
            Address address = nodes.get(node).address().resp();
            await().atMost(Duration.ofMinutes(1))
                    .ignoreException(JedisAccessControlException.class)
                    .untilAsserted(
                            () -> new Jedis(new HostAndPort(address.host(), address.port()), credentials).close());
            try (Jedis jedis = new Jedis(new HostAndPort(address.host(), address.port()), credentials)) {
                assertThat((Long) ((List<?>) send(jedis, "TT.GET", "viewers:ro")).getFirst())
                        .isGreaterThanOrEqualTo(seen);
            }
        }
    }

    @Test
    void aPoolWithConnectionsToEveryNodeSeesItsOwnUpdates() {
        List<Jedis> pool = IntStream.range(0, nodes.size())
                .mapToObj(GatewayOnClusterTest::redis)
                .toList();
        for (Jedis jedis : pool) assertThat(strikes(jedis, "pooled")).isNull();

        for (int round = 1; round <= pool.size(); round++) {
            send(pool.get(round - 1), "TT.UPDATE", "viewers:pooled", "round-" + round, "ADD", "strikes", "1");
            assertThat(strikes(pool.get(round % pool.size()), "pooled")).isEqualTo(String.valueOf(round));
        }
        pool.forEach(Jedis::close);
    }

    @Test
    void aBusyPoolsEpochsNeverGoBackwardAcrossNodesAndItSeesItsOwnUpdates() {
        List<Jedis> pool = IntStream.range(0, nodes.size())
                .mapToObj(GatewayOnClusterTest::redis)
                .toList();
        var updates = CompletableFuture.runAsync(() -> {
            try (Jedis writer = redis(0);
                    Jedis reader = redis(1)) {
                for (int round = 1; round <= 8; round++) {
                    send(writer, "TT.UPDATE", "viewers:busy", "round-" + round, "ADD", "strikes", "1");
                    assertThat(strikes(reader, "busy")).isEqualTo(String.valueOf(round));
                }
            }
        });
        List<Long> epochs = new ArrayList<>();
        for (int read = 0; !updates.isDone(); read++)
            epochs.add(Long.parseLong(pool.get(read % pool.size()).hget("viewers:other-" + read, "_epoch")));

        updates.join();
        assertThat(epochs).isSorted();
        assertThat(epochs.getLast()).isGreaterThan(epochs.getFirst());
        pool.forEach(Jedis::close);
    }

    @Test
    void builtInSourcesAndStreamsNeedTheRightThatTheirEffectNeeds() throws IOException {
        String feeder = basic("feeder", Right.INGEST);
        String loader = basic("loader", Right.INGEST, Right.UPDATE);
        String imports = "/v1/sources/import:viewers/events?stream=lift&offset=0";
        String lift = "{\"key\": \"banned\", \"banned\": false}";
        String view = "{\"viewer\": \"fed\", \"video\": \"fed\", \"type\": \"view\"}";
        json(call(0, VIEWERS + "banned", "{\"set\": {\"banned\": true}}", KEY, "ban"));

        assertThat(List.of(
                        call(0, imports, lift, AUTHORIZATION, feeder),
                        call(0, "/v1/sources/retry:by_video/events?stream=skip&offset=0", view, AUTHORIZATION, feeder),
                        call(
                                0,
                                "/v1/sources/events/events?stream=dead-letters-by_viewer&offset=0",
                                view,
                                AUTHORIZATION,
                                feeder),
                        call(0, "/v1/sources/events/events?stream=kafka:t:id:0&offset=0", view, AUTHORIZATION, loader)))
                .allSatisfy(refused ->
                        assertThat(refused.statusCode()).as(refused.body()).isEqualTo(403));
        String[] account =
                new String(Base64.getDecoder().decode(feeder.split(" ", 2)[1]), StandardCharsets.UTF_8).split(":", 2);
        try (Tidetable client = Tidetable.connect(
                ClientOptions.of(List.of(nodes.getFirst().address().toString()))
                        .withCredentials(account[0], account[1]))) {
            EventBatch batch = new EventBatch(client.source("import:viewers"));
            batch.setString(0, "banned").endEvent();
            assertThatThrownBy(() -> Futures.await(client.send("lift", 0, batch)))
                    .hasMessageContaining("lacks the update right");
            assertThatThrownBy(() -> Futures.await(
                            client.send("kafka:t:id:0", 0, 1000, new EventBatch(client.source("events")))))
                    .hasMessageContaining("lacks the admin right");
        }
        String fed = token(call(0, "/v1/sources/events/events?stream=fed&offset=0", view, AUTHORIZATION, feeder));
        assertThat(json(call(1, VIEWERS + "banned", null, SESSION, fed))
                        .at("/row/banned")
                        .asBoolean())
                .isTrue();

        String lifted = token(call(0, imports, lift, AUTHORIZATION, loader));
        assertThat(json(call(1, VIEWERS + "banned", null, SESSION, lifted))
                        .at("/row/banned")
                        .asBoolean())
                .isFalse();
    }

    @Test
    void twoAccountsMayUseOneKey() throws IOException {
        call(0, VIEWERS + "shared", STRIKE, KEY, "17");
        var second = call(0, VIEWERS + "shared", STRIKE, KEY, "17", AUTHORIZATION, basic("other", Right.UPDATE));

        assertThat(json(second).get("key_lifetime_s").asInt()).isEqualTo(700);
        assertThat(json(call(1, VIEWERS + "shared", null, SESSION, token(second)))
                        .at("/row/strikes")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void aMadeUpKeyIsRecognisedOnEveryPortOfItsOwnClusterOnly() {
        String oneStrike = "{\"set\": {\"strikes\": 1}}";
        String key;
        try (Tidetable client = Tidetable.connect(
                ClientOptions.of(List.of(nodes.getFirst().address().toString())))) {
            key = Futures.await(client.newKey()).toString();
        }
        var first = call(0, VIEWERS + "dated", oneStrike, KEY, key);
        call(0, VIEWERS + "dated", STRIKE, KEY, "later");

        assertThat(json(call(1, VIEWERS + "dated", oneStrike, KEY, key))).isEqualTo(json(first));
        try (Jedis jedis = redis(2)) {
            send(jedis, "TT.UPDATE", "viewers:dated", key, "SET", "strikes", "1");
            assertThat(strikes(jedis, "dated")).isEqualTo("2");
        }
        String foreign = new DatedKey(1, 1, UUID.randomUUID()).toString();
        assertThat(call(1, VIEWERS + "dated", STRIKE, KEY, foreign).body()).contains("other_cluster");
    }

    @Test
    void aTokenJoinsConnectionsToDifferentNodes() {
        try (Jedis writer = redis(0);
                Jedis reader = redis(1)) {
            assertThat(strikes(reader, "joined")).isNull();
            send(writer, "TT.SESSION");
            send(writer, "TT.UPDATE", "viewers:joined", "1", "ADD", "strikes", "1");
            send(reader, "TT.SESSION", new String((byte[]) send(writer, "TT.SESSION"), StandardCharsets.UTF_8));

            assertThat(strikes(reader, "joined")).isEqualTo("1");
        }
    }

    @Test
    void everyNodeReportsItsOwnShareOfThePartitions() {
        Pattern owned = Pattern.compile("(?m)^tidetable_owned_partitions (\\d+)");

        assertThat(IntStream.range(0, nodes.size())
                        .mapToObj(node -> call(node, "/metrics", null).body())
                        .flatMap(metrics -> owned.matcher(metrics).results())
                        .map(match -> match.group(1)))
                .hasSize(nodes.size())
                .doesNotContain("0");
    }

    @Test
    void chosenFieldsOfTenThousandRowsComeAtOneEpoch() {
        List<String> keys =
                IntStream.range(0, 10_000).mapToObj(i -> "many-" + i).toList();
        String events = IntStream.range(1, keys.size())
                .mapToObj(i ->
                        "{\"viewer\": \"many-%1$d\", \"video\": \"v%1$d\", \"type\": \"watch\", \"watch_ms\": %1$d, \"ts\": 1}\n"
                                .formatted(i))
                .collect(Collectors.joining());
        String token = token(call(0, "/v1/sources/events/events?stream=many&offset=0", events));

        assertThat(json(call(1, VIEWERS + "many-7?fields=last_video,watches", null, SESSION, token))
                        .get("row"))
                .hasToString("{\"watches\":1,\"last_video\":\"v7\"}");
        try (Jedis jedis = redis(2)) {
            send(jedis, "TT.UPDATE", "viewers:many-9", "own", "SET", "last_video", "mine");
            List<String> arguments =
                    new ArrayList<>(List.of("viewers", "FIELDS", "2", "last_video", "watch_ms", "KEYS"));
            arguments.addAll(keys);
            List<?> values = (List<?>) ((List<?>) send(jedis, "TT.MGET", arguments.toArray(String[]::new))).get(2);
            List<String> expected = new ArrayList<>(Collections.nCopies(2, null));
            for (int i = 1; i < keys.size(); i++)
                expected.addAll(List.of(i == 9 ? "mine" : "v" + i, Integer.toString(i)));
            assertThat(values)
                    .map(value -> value == null ? null : new String((byte[]) value, StandardCharsets.UTF_8))
                    .isEqualTo(expected);
        }
    }

    @Test
    void clientsInClusterModeFindEveryNodeAndSeeTheirOwnUpdates() {
        Address seed = nodes.getFirst().address().resp();
        try (var jedis = RedisClusterClient.create(new HostAndPort(seed.host(), seed.port()));
                var lettuce = io.lettuce.core.cluster.RedisClusterClient.create("redis://" + seed)) {
            var commands = lettuce.connect().sync();
            assertThat(jedis.getClusterNodes()).hasSameSizeAs(nodes);
            assertThat(lettuce.getPartitions()).hasSameSizeAs(nodes);
            List<String> rows =
                    IntStream.range(0, 20).mapToObj(i -> "viewers:slotted-" + i).toList();
            for (String row : rows)
                jedis.executeCommand(new CommandArguments(() -> "TT.UPDATE".getBytes(StandardCharsets.UTF_8))
                        .key(row)
                        .addObjects("1", "SET", "last_video", row));
            for (String row : rows)
                assertThat(commands.hmget(row, "_epoch", "last_video").getLast().getValue())
                        .isEqualTo(row);

            ScanArgs slotted = ScanArgs.Builder.matches("viewers:slotted-*");
            assertThat(ScanIterator.scan(commands, slotted).stream()).containsExactlyInAnyOrderElementsOf(rows);
            assertThat(jedis.scanIteration(100, "viewers:slotted-*").collect(new ArrayList<>()))
                    .as("Jedis scans the replicas too, and each scan is of the whole table")
                    .hasSize(nodes.size() * rows.size())
                    .hasSameElementsAs(rows);
        }
    }

    @Test
    void allNodesGiveAClientTheSameMasterAndClientsAreSpreadOverTheNodes() {
        Set<String> masters = new HashSet<>();
        for (int client = 0; client < 20; client++) {
            Set<String> told = new HashSet<>();
            for (int node = 0; node < nodes.size(); node++)
                try (Jedis jedis = redis(node)) {
                    jedis.clientSetname("service-" + client);
                    told.addAll(jedis.clusterNodes()
                            .lines()
                            .filter(line -> line.endsWith(" 0-16383"))
                            .map(line -> line.split(" ", 2)[0])
                            .toList());
                }
            assertThat(told).hasSize(1);
            masters.addAll(told);
        }
        assertThat(masters).hasSizeGreaterThan(2);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aStoppingNodeFailsItsProbeWhileItStillServesAndItsClientsFindAnotherMaster() throws IOException {
        int master = IntStream.range(0, nodes.size() - 1)
                .filter(GatewayOnClusterTest::callsItselfMaster)
                .findFirst()
                .orElseThrow();
        Address seed = nodes.get(master).address().resp();
        try (var jedis = RedisClusterClient.create(new HostAndPort(seed.host(), seed.port()));
                var lettuce = io.lettuce.core.cluster.RedisClusterClient.create("redis://" + seed)) {
            var commands = lettuce.connect().sync();
            var probe = HttpRequest.newBuilder(
                            URI.create("http://" + nodes.get(master).address().http() + "/readyz"))
                    .build();
            nodes.get(master).process().orElseThrow().destroy();

            await().atMost(Duration.ofMinutes(1))
                    .until(() -> HTTP.send(probe, HttpResponse.BodyHandlers.discarding())
                                    .statusCode()
                            == 503);
            assertThat(call(master, VIEWERS + "stopping", STRIKE, KEY, "k").statusCode())
                    .isEqualTo(200);

            nodes.get(master).kill();
            await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(() -> {
                assertThat(jedis.hget("viewers:stopping", "strikes")).isEqualTo("1");
                lettuce.refreshPartitions();
                assertThat(lettuce.getPartitions().getMasterBySlot(0).getUri().getPort())
                        .isNotEqualTo(seed.port());
                assertThat(commands.hget("viewers:stopping", "strikes")).isEqualTo("1");
            });
        }
    }

    private static boolean callsItselfMaster(int node) {
        try (Jedis jedis = redis(node)) {
            return jedis.clusterNodes().contains("myself,master");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void updatesResentAcrossANodesDeathApplyOnce() throws IOException {
        List<String> keys =
                IntStream.range(0, 40).mapToObj(i -> VIEWERS + "crash-" + i).toList();
        String[] tokens = new String[keys.size()];
        for (int i = 0; i < keys.size(); i++) {
            if (i == keys.size() / 2) nodes.getLast().kill();
            tokens[i] = token(call(i % 4, keys.get(i), STRIKE, KEY, "k"));
        }
        for (int i = 0; i < keys.size(); i++) call((i + 1) % 4, keys.get(i), STRIKE, KEY, "k");
        String all = String.join(",", tokens) + "," + token(call(0, VIEWERS + "last", STRIKE, KEY, "k"));
        all = token(call(1, VIEWERS + "last", null, SESSION, all));

        for (String key : keys)
            assertThat(json(call(2, key, null, SESSION, all)).at("/row/strikes").asInt())
                    .isEqualTo(1);
    }

    /** A GET if there is no body. Tries again after 503 and 504, as callers should. */
    private static HttpResponse<String> call(int node, String path, String body, String... headers) {
        var request = HttpRequest.newBuilder(
                URI.create("http://" + nodes.get(node).address().http() + path));
        if (body != null) request.POST(HttpRequest.BodyPublishers.ofString(body));
        if (headers.length > 0) request.headers(headers);
        while (true) {
            var response = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                    .join();
            if (response.statusCode() < 503 || Thread.currentThread().isInterrupted()) return response;
        }
    }

    /** Adds an account, and gives its header once every node knows it. */
    private static String basic(String account, Right... rights) throws IOException {
        String secret =
                AccountsFile.add(new ClusterFolder(cluster.dir()).secrets().accounts(), account, Set.of(rights));
        String header = "Basic "
                + Base64.getEncoder().encodeToString((account + ":" + secret).getBytes(StandardCharsets.UTF_8));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> IntStream.range(0, nodes.size())
                        .allMatch(node -> call(node, "/v1/tables", null, AUTHORIZATION, header)
                                        .statusCode()
                                != 401));
        return header;
    }

    private static JsonNode json(HttpResponse<String> response) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.body());
    }

    private static String token(HttpResponse<String> response) {
        json(response);
        return response.headers().firstValue(SESSION).orElseThrow();
    }

    private static Jedis redis(int node) {
        Address address = nodes.get(node).address().resp();
        return new Jedis(
                new HostAndPort(address.host(), address.port()),
                DefaultJedisClientConfig.builder()
                        .protocol(RedisProtocol.RESP3)
                        .timeoutMillis(60_000)
                        .build());
    }

    /** A busy test machine can make an epoch late, and the read is then rightly refused. */
    private static String strikes(Jedis jedis, String viewer) {
        while (true) {
            try {
                return jedis.hget("viewers:" + viewer, "strikes");
            } catch (JedisDataException e) {
                if (!e.getMessage().startsWith("STALE")
                        || Thread.currentThread().isInterrupted()) throw e;
            }
        }
    }

    private static Object send(Jedis jedis, String command, String... arguments) {
        return jedis.sendCommand(() -> command.getBytes(StandardCharsets.UTF_8), arguments);
    }
}
