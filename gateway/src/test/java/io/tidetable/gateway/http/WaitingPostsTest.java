package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.gateway.TestGateway;
import io.tidetable.gateway.limits.GatewayLimits;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6: posts that wait their turn on a connection count as lag. The node holds every batch until a test lets it go. */
class WaitingPostsTest {
    private static final String READ = "GET /v1/tables/viewers/rows/a HTTP/1.1\r\n\r\n";
    private static final String UPDATE =
            "POST /v1/tables/viewers/rows/a HTTP/1.1\r\nIdempotency-Key: k\r\nContent-Length: 15\r\n\r\n{\"delete\":true}";

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @AutoClose
    private final Socket socket = TestGateway.open(gateway.httpPort());

    private final CompletableFuture<Reply> released = new CompletableFuture<>();

    WaitingPostsTest() throws IOException {
        gateway.node.interceptor = request -> request instanceof Request.Produce ? released.join() : null;
    }

    @AfterEach
    void nothingIsLeft() {
        released.complete(null);
        await().until(() -> listed().isEmpty() && gateway.budgets().readAhead().used() == 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", READ})
    void postsBehindOtherRequestsAreListedUntilTheirAnswers(String between) throws IOException {
        write(posts(200, between));

        await().untilAsserted(() ->
                assertThat(listed()).isEqualTo(LongStream.range(0, 200).boxed().toList()));
        assertThat(answers()).filteredOn("HTTP/1.1 200 OK"::equals).hasSize(200);
    }

    @Test
    void aMalformedPostIsNotListedAndGetsItsRefusalInItsTurn() throws IOException {
        write(post(0, "{}") + READ + post(1, "{") + post(2, "{}"));

        await().untilAsserted(() -> assertThat(listed()).containsExactly(0L, 2L));
        assertThat(answers()).map(line -> line.split(" ", 3)[1]).containsExactly("200", "404", "400", "409");
    }

    @Test
    void aLongPipelineIsReadOnlyUpToTheLimitAndIsAnsweredWhole() throws IOException {
        write(posts(600, READ));

        await().until(() -> listed().size() > 400);
        assertThat(gateway.budgets().readAhead().used())
                .isLessThanOrEqualTo(GatewayLimits.READ_AHEAD_BYTES_PER_CONNECTION);
        assertThat(answers()).filteredOn("HTTP/1.1 200 OK"::equals).hasSize(600);
    }

    @Test
    void thePostsOfAConnectionThatBreaksCountNoLonger() throws IOException {
        write(posts(20, UPDATE));
        await().until(() -> listed().size() == 20);

        socket.setSoLinger(true, 0);
        socket.close();

        await().untilAsserted(() -> assertThat(listed()).containsExactly(0L));
    }

    @Test
    void postsShareAnEpochThoughReadsAreBetweenThemAndEachReadWaitsForThePostBeforeIt() throws IOException {
        write(posts(20, READ));

        await().until(() -> gateway.node.received(Request.Produce.class).size() == 20);
        assertThat(gateway.node.received(Request.Read.class)).isEmpty();
        assertThat(String.join("", answers())).isEqualTo("HTTP/1.1 200 OKHTTP/1.1 404 Not Found".repeat(20));
    }

    @Test
    void aPostToAPausedJobIsNotTriedAgain() throws IOException {
        gateway.node.interceptor = request -> request instanceof Request.Produce
                ? new Reply.Refused(request.id(), Refusal.BUSY, "paused", RefusalDetail.JOB_PAUSED)
                : null;
        write(post(0, "{}"));

        assertThat(answers()).containsExactly("HTTP/1.1 503 Service Unavailable");
        assertThat(gateway.node.received(Request.Produce.class)).hasSize(1);
    }

    private List<Long> listed() {
        return gateway.posted().waiting().stream()
                .map(PostedBatches.Batch::from)
                .distinct()
                .sorted()
                .toList();
    }

    private List<String> answers() throws IOException {
        released.complete(null);
        socket.shutdownOutput();
        return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith("HTTP/1.1"))
                .toList();
    }

    private void write(String requests) throws IOException {
        socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
    }

    private static String posts(int count, String between) {
        return IntStream.range(0, count).mapToObj(i -> post(i, "{}") + between).collect(Collectors.joining());
    }

    private static String post(int offset, String body) {
        return "POST /v1/sources/events/events?stream=s&offset=%d HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(offset, body.length(), body);
    }
}
