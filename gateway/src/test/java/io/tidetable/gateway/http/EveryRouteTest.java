package io.tidetable.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.codec.http.HttpMethod;
import io.tidetable.gateway.TestGateway;
import io.tidetable.gateway.TwoAccounts;
import io.tidetable.gateway.request.Operation;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The rules that hold for all routes. A new kind of {@link Route} fails the first test until it has a sample here. */
class EveryRouteTest {
    private static final String ROWS = "/v1/tables/viewers/rows";

    /** The samples whose answers have rows of the newest epoch. */
    private static final List<Sample> READS = List.of(
            get(ROWS + "/ann"),
            get(ROWS + "/ann/history"),
            get(ROWS + "/ann?as_of=" + TwoAccounts.NOW_MILLIS),
            get(ROWS),
            get(ROWS + "?order=views"),
            get(ROWS + "?by=note:x"),
            get(ROWS + "?where=note:x"),
            post("/v1/read", "{\"keys\": [{\"table\": \"viewers\", \"key\": \"ann\"}]}"),
            get("/v1/watch?key=viewers:ann"));

    private static final List<Sample> WRITES = List.of(
            post(ROWS + "/ann", "{\"delete\": true}"),
            post("/v1/sources/events/events?stream=s&offset=0", "{\"viewer\": \"ann\"}"));

    /** These show no rows, or in the case of an output only the records that follow the caller's cursor. */
    private static final List<Sample> OTHERS = List.of(
            get("/v1/outputs/seen"),
            post("/v1/erasures", "{}"),
            get("/v1/erasures/1"),
            post("/v1/erasures/1", "{}"),
            post("/v1/erasures/1/spared/viewers", ""),
            get("/v1/status"),
            get("/v1/tables"),
            get("/metrics"),
            get("/healthz"),
            get("/readyz"),
            get("/"));

    record Sample(HttpMethod method, String target, String body) {
        Route route() {
            return Router.route(method, target).route();
        }
    }

    @AutoClose
    private final TwoAccounts ports = new TwoAccounts();

    EveryRouteTest() throws IOException {}

    @Test
    void everyRouteHasASample() {
        List<Route> routes = all().map(Sample::route).toList();

        assertThat(routes.stream().<Class<?>>map(Object::getClass)).containsOnly(Route.class.getPermittedSubclasses());
        assertThat(routes).contains(Route.Fixed.values());
    }

    /** P4: such a node's rows may be older than those that the caller has had from another. */
    @Test
    void aNodeThatIsCutOffTakesNoWriteAndGivesNoRowsToACallerWithoutAToken() throws IOException {
        for (String account : TwoAccounts.NAMES)
            for (Sample read : READS)
                assertThat(status(send(read, account))).as("%s", read).isIn("200", "404");
        ports.gateway.node.cutOff = true;
        ports.gateway.node.stale = true;

        List<Socket> sent = new ArrayList<>();
        for (String account : TwoAccounts.NAMES) for (Sample read : READS) sent.add(send(read, account));
        for (Sample write : WRITES) sent.add(send(write, TwoAccounts.WRITER));

        for (int i = 0; i < sent.size(); i++)
            assertThat(status(sent.get(i))).as("request %d", i).isEqualTo("503");
    }

    @ParameterizedTest
    @MethodSource("showingAnEpoch")
    void aCallerWithoutATokenIsShownAnEpochOnlyOnceThatIsRevealed(Sample sample) throws IOException {
        var asked = new AtomicBoolean();
        ports.gateway.node.interceptor = request -> {
            if (request instanceof Request.AwaitEpoch wait && wait.pooled()) asked.set(true);
            return ports.usualReply(request);
        };

        assertThat(status(send(sample, TwoAccounts.WRITER))).isIn("200", "404");
        assertThat(asked).isTrue();
    }

    @ParameterizedTest
    @MethodSource("readsOfOneStep")
    void aPipelinedReadThatComesBackWithAnEarlierEpochRunsAgain(Sample later) throws IOException {
        var laterWasRead = new CompletableFuture<Void>();
        ports.gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Read read)) return ports.usualReply(request);
            boolean isFirst = new String(read.key(), UTF_8).equals("first");
            if (isFirst) laterWasRead.join();
            long epoch = !isFirst && laterWasRead.complete(null) ? 8 : 9;
            return new Reply.Row(read.id(), epoch, false, 1, false, new byte[0]);
        };
        // A read by itself does not share a list with the next one.
        try (Socket socket = send(get(ROWS + "/first"), TwoAccounts.READER)) {
            await().until(() -> !ports.gateway.node.received(Request.Read.class).isEmpty());
            socket.getOutputStream().write(text(later, TwoAccounts.READER, "").getBytes(UTF_8));
            socket.getOutputStream().write(later.body.getBytes(UTF_8));
            socket.shutdownOutput();

            String answers = new String(socket.getInputStream().readAllBytes(), UTF_8);

            assertThat(Pattern.compile("\"epoch\":(\\d+)")
                            .matcher(answers)
                            .results()
                            .map(epoch -> epoch.group(1)))
                    .containsExactly("9", "9");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRevocationEndsEveryConnectionThatHasUsedTheLogin(TwoAccounts.Revocation revocation) throws IOException {
        List<Sample> samples = all().filter(sample -> !sample.route().isProbe()).toList();
        List<Socket> open = new ArrayList<>();
        for (Sample sample : samples) {
            open.add(send(sample, TwoAccounts.WRITER));
            assertThat(open.getLast().getInputStream().read()).as("%s", sample).isEqualTo('H');
        }
        Socket withLateBody = TestGateway.open(ports.gateway.httpPort());
        withLateBody
                .getOutputStream()
                .write(text(post("/v1/read", "{}"), TwoAccounts.WRITER, "Expect: 100-continue\r\n")
                        .getBytes(UTF_8));
        assertThat(withLateBody.getInputStream().read()).isEqualTo('H');
        open.add(withLateBody);

        ports.revokeWriter(revocation);

        for (Socket socket : open) TwoAccounts.assertEnds(socket);
        boolean mayStillIngest = revocation == TwoAccounts.Revocation.RIGHTS;
        for (Sample sample : samples)
            assertThat(status(send(sample, TwoAccounts.WRITER)))
                    .as("%s", sample)
                    .isEqualTo(!mayStillIngest ? "401" : sample.route() instanceof Route.SendEvents ? "200" : "403");
    }

    static Stream<Sample> showingAnEpoch() {
        return Stream.concat(READS.stream(), Stream.of(WRITES.getLast()));
    }

    static Stream<Sample> readsOfOneStep() {
        return READS.stream().filter(read -> read.route().operation() == Operation.READ);
    }

    private static Stream<Sample> all() {
        return Stream.of(READS, WRITES, OTHERS).flatMap(List::stream);
    }

    private Socket send(Sample sample, String account) throws IOException {
        Socket socket = TestGateway.open(ports.gateway.httpPort());
        socket.getOutputStream().write((text(sample, account, "") + sample.body).getBytes(UTF_8));
        return socket;
    }

    private String text(Sample sample, String account, String headers) {
        String login = Base64.getEncoder().encodeToString((account + ":" + ports.secretOf(account)).getBytes(UTF_8));
        return "%s %s HTTP/1.1\r\nAuthorization: Basic %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n%s\r\n"
                .formatted(sample.method, sample.target, login, sample.body.length(), headers);
    }

    private static String status(Socket sent) throws IOException {
        try (sent) {
            return new String(sent.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8).substring(9);
        }
    }

    private static Sample get(String target) {
        return new Sample(HttpMethod.GET, target, "");
    }

    private static Sample post(String target, String body) {
        return new Sample(HttpMethod.POST, target, body);
    }
}
