package io.tidetable.gateway.limits;

import static io.tidetable.gateway.TestGateway.resp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.gateway.TestGateway;
import io.tidetable.net.auth.Accounts;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LimitsTest {
    private static final String ROW = "/v1/tables/viewers/rows/a";
    private static final String EVENTS = "/v1/sources/events/events?stream=s&offset=0";
    private static final String ECHOED = "x".repeat(1000);
    private static final Duration LONG = Duration.ofSeconds(25);

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    private final List<Socket> sockets = new ArrayList<>();

    LimitsTest() throws IOException {}

    @AfterEach
    void everyBudgetIsGivenBack() throws IOException {
        for (Socket socket : sockets) socket.close();
        await().atMost(LONG)
                .untilAsserted(() -> assertThat(Stream.of(
                                "upload.bytes", "reply.bytes", "unread.bytes", "pipelined.bytes", "requests.in.flight"))
                        .allMatch(budget -> gateway.gauge(budget) == 0));
    }

    @Test
    void anOversizedBodyIsRefusedBeforeItIsSent() throws IOException {
        Socket socket = send(gateway.httpPort(), "POST " + EVENTS + " HTTP/1.1\r\nContent-Length: 9999999999\r\n\r\n");

        assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 413");
    }

    @Test
    void aClientThatSendsAnOversizedBodyAnywaySeesTheRefusalAndGoesOn() throws IOException {
        String chunk = "100000\r\n" + " ".repeat(1 << 20) + "\r\n";

        String replies = TestGateway.talk(
                gateway.httpPort(),
                "POST " + ROW + " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk.repeat(5)
                        + "0\r\n\r\nGET /healthz HTTP/1.1\r\n\r\n");

        assertThat(replies).startsWith("HTTP/1.1 413").endsWith("{\"alive\":true}\n");
    }

    @Test
    void anOversizedCommandGetsOneRefusalAndKeepsItsConnection() throws IOException {
        String commands =
                resp("ECHO", "x".repeat(5 << 20), "PING") + "*20000\r\n" + "$1\r\nx\r\n".repeat(20_000) + "PING\r\n";

        assertThat(TestGateway.talk(gateway.respPort(), commands).lines())
                .containsExactly(
                        "-ERR a command takes at most 2097152 bytes",
                        "-ERR a command takes at most 16384 arguments",
                        "+PONG");
    }

    @Test
    void headersNestingAndKeysHaveLimits() throws IOException {
        assertThat(gateway.get("/healthz", "X", "x".repeat(20_000)).status()).isEqualTo(413);
        assertThat(gateway.update(ROW, "{\"set\": {\"model\": " + "[".repeat(100_000))
                        .body())
                .contains("nesting");
        assertThat(gateway.post("/v1/read", keys(10_001)).body()).contains("at most 10000 keys");
        assertThat(TestGateway.talk(gateway.respPort(), "*99999\r\n")).contains("at most 16384 arguments");
        assertThat(TestGateway.talk(gateway.respPort(), "*1\r\n$99999999\r\n")).contains("at most 2097152 bytes");
    }

    @Test
    void unfinishedUploadsFillTheirBudgetWithoutStoppingSmallRequests() throws IOException {
        int size = GatewayLimits.EVENTS_BYTES;
        String unfinished =
                "POST " + EVENTS + " HTTP/1.1\r\nContent-Length: " + size + "\r\n\r\n" + " ".repeat(size - 1);
        int uploads = (int) (GatewayLimits.UPLOAD_BYTES / size);
        for (int i = 0; i < uploads; i++) send(gateway.httpPort(), unfinished);
        await().atMost(LONG).until(() -> gateway.gauge("upload.bytes") == GatewayLimits.UPLOAD_BYTES - uploads);

        assertThat(gateway.post(EVENTS, " ".repeat(100_000)).json().get("error").asString())
                .isEqualTo("busy");
        assertThat(TestGateway.talk(gateway.respPort(), resp("ECHO", "x".repeat(100_000))))
                .startsWith("-OVERLOADED");
        assertThat(gateway.update(ROW, "{\"delete\": true}").status()).isEqualTo(200);
    }

    @Test
    void pastTheLimitOnRequestsInFlightComesARefusal() throws IOException {
        CompletableFuture<Reply> released = new CompletableFuture<>();
        gateway.node.interceptor = request -> request instanceof Request.Read ? released.join() : null;
        String wide = resp(Stream.concat(Stream.of("TT.GET"), Collections.nCopies(1000, "viewers:a").stream())
                .toArray(String[]::new));
        int admitted = GatewayLimits.IN_FLIGHT / 1000;
        for (int i = 0; i < admitted; i++) send(gateway.respPort(), wide);
        await().atMost(LONG).until(() -> gateway.gauge("requests.in.flight") == admitted * 1000);

        assertThat(TestGateway.talk(gateway.respPort(), wide)).startsWith("-OVERLOADED");
        assertThat(gateway.post("/v1/read", keys(1000)).status()).isEqualTo(503);
        released.complete(null);
    }

    @Test
    void whatTheNodeAnswersByItselfIsNotRefusedAtThatLimit() throws IOException {
        CompletableFuture<Reply> released = new CompletableFuture<>();
        gateway.node.interceptor = request -> request instanceof Request.Read ? released.join() : null;
        for (int left = GatewayLimits.IN_FLIGHT; left > 0; left -= 1000)
            send(
                    gateway.respPort(),
                    resp(Stream.concat(
                                    Stream.of("TT.GET"),
                                    Collections.nCopies(Math.min(left, 1000), "viewers:a").stream())
                            .toArray(String[]::new)));
        try {
            await().atMost(LONG).until(() -> gateway.gauge("requests.in.flight") == GatewayLimits.IN_FLIGHT);

            String transaction = resp("MULTI") + resp("HGET", "viewers:a", "note") + resp("EXEC");
            assertThat(TestGateway.talk(gateway.respPort(), transaction + resp("PING")))
                    .matches("\\+OK\r\n\\+QUEUED\r\n-OVERLOADED[^\r]*\r\n\\+PONG\r\n");
            assertThat(gateway.get("/healthz").status()).isEqualTo(200);
        } finally {
            released.complete(null);
        }
    }

    @Test
    void aFullBudgetForLargeRepliesRefusesThemOnEveryConnectionButNotSmallOnes() throws IOException {
        String note = "x".repeat(2 * GatewayLimits.SMALL_REPLY_BYTES);
        assertThat(gateway.update(ROW, "{\"set\": {\"note\": \"" + note + "\"}}")
                        .status())
                .isEqualTo(200);
        Budget budget = gateway.budgets().largeReplies();
        assertThat(budget.tryTake(GatewayLimits.LARGE_REPLY_BYTES)).isTrue();

        TestGateway.Reply refused = gateway.get(ROW);
        String overResp = TestGateway.talk(gateway.respPort(), "HGETALL viewers:a\r\nPING\r\n");
        TestGateway.Reply small = gateway.get("/v1/tables/viewers/rows/c");
        budget.giveBack(GatewayLimits.LARGE_REPLY_BYTES);

        assertThat(refused.status()).isEqualTo(503);
        assertThat(refused.body()).contains("too many large replies");
        assertThat(overResp).startsWith("-").contains("too many large replies").endsWith("+PONG\r\n");
        assertThat(small.status()).isEqualTo(404);
        assertThat(gateway.get(ROW).body()).contains(note);
    }

    @Test
    void aReadThatIsTooLargeIsRefusedBeforeMostOfItsRowsAreFetched() throws IOException {
        assertThat(gateway.update(ROW, "{\"set\": {\"note\": \"" + "x".repeat(200_000) + "\"}}")
                        .status())
                .isEqualTo(200);
        String[] command = Stream.concat(Stream.of("TT.GET"), Collections.nCopies(1000, "viewers:a").stream())
                .toArray(String[]::new);

        assertThat(gateway.post("/v1/read", keys(1000)).status()).isEqualTo(413);
        assertThat(TestGateway.talk(gateway.respPort(), resp(command))).contains("ask for fewer at a time");

        assertThat(gateway.node.received(Request.Read.class).size()).isBetween(80, 300);
    }

    @Test
    void pastTheLimitOnConnectionsComesARefusal() throws IOException {
        for (int i = 0; i < GatewayLimits.CONNECTIONS; i++) sockets.add(TestGateway.open(gateway.httpPort()));
        await().atMost(LONG).until(() -> gateway.gauge("connections") == GatewayLimits.CONNECTIONS);

        assertThat(send(gateway.httpPort(), "").getInputStream().readAllBytes())
                .asString()
                .startsWith("HTTP/1.1 503")
                .contains("4096 connections");
        assertThat(gateway.get(ROW).status()).isEqualTo(503);
        for (String path : List.of("/healthz", "/readyz", "/metrics", "/v1/status"))
            assertThat(gateway.get(path).status()).as(path).isEqualTo(200);
        gateway.ready = false;
        assertThat(gateway.get("/readyz").body()).contains("does not serve");
        assertThat(gateway.fullPorts()).containsExactly("http");
        assertThat(TestGateway.talk(gateway.respPort(), "PING\r\n")).isEqualTo("+PONG\r\n");
    }

    @Test
    void theLimitOnConnectionsCanBeSet() throws IOException {
        try (var small = new TestGateway(Accounts.openOnLoopback(), 1)) {
            assertThat(send(small.respPort(), "PING\r\n").getInputStream().readNBytes(5))
                    .asString()
                    .isEqualTo("+PONG");
            assertThat(send(small.respPort(), "").getInputStream().readAllBytes())
                    .asString()
                    .contains("limit of 1 connections");
        }
    }

    @Test
    void aPipelineThatIsWrittenWholeBeforeAnyReplyIsReadIsAnswered() throws IOException {
        assertThat(echoes(30_000)).hasSize(30_000).allMatch(reply -> reply.equals(ECHOED));
    }

    @Test
    void aPipelinePastTheLimitIsAnsweredAsFarAsItWasHeldAndThenRefused() throws IOException {
        List<String> replies = echoes(120_000);

        assertThat(replies.getLast()).startsWith("-ERR").contains("no request from here on was run");
        assertThat(replies.subList(0, replies.size() - 1))
                .hasSizeBetween(30_000, 119_000)
                .allMatch(reply -> reply.equals(ECHOED));
    }

    private List<String> echoes(int count) throws IOException {
        return TestGateway.talk(gateway.respPort(), resp("ECHO", ECHOED).repeat(count))
                .lines()
                .filter(line -> !line.startsWith("$"))
                .toList();
    }

    @Test
    void aClientThatNeverReadsStopsBeingServedAndHarmsNoOther() throws IOException {
        gateway.update(ROW, "{\"set\": {\"note\": \"" + "x".repeat(50_000) + "\"}}");

        send(gateway.respPort(), "HGETALL viewers:a\r\n".repeat(3000));
        await().atMost(LONG).until(() -> gateway.gauge("unread.bytes") > 0 && gateway.gauge("requests.in.flight") == 0);

        assertThat(gateway.node.received(Request.Read.class)).hasSizeLessThan(1000);
        assertThat(TestGateway.talk(gateway.respPort(), "EXISTS viewers:a\r\n")).isEqualTo(":1\r\n");
    }

    @Test
    void clientsThatNeverReadAreDisconnectedOnceTheirRepliesFillTheBudget() throws IOException {
        gateway.update(ROW, "{\"set\": {\"note\": \"" + "x".repeat(400_000) + "\"}}");

        for (int i = 0; i < 4; i++) send(gateway.respPort(), "HGETALL viewers:a\r\n".repeat(200));

        await().atMost(LONG).until(() -> gateway.gauge("unread.bytes") > 0 && gateway.gauge("connections") < 1 + 4);
    }

    private static String keys(int count) {
        return "{\"keys\": [" + String.join(",", Collections.nCopies(count, "{\"table\":\"viewers\",\"key\":\"a\"}"))
                + "]}";
    }

    private Socket send(int port, String text) throws IOException {
        Socket socket = TestGateway.open(port);
        sockets.add(socket);
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        return socket;
    }
}
