package io.tidetable.gateway.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of "viewers" may be wide, and those of "dead_letters" may not. */
class WideReadsTest {
    private static final int DEPTH = GatewayLimits.IN_FLIGHT_PER_CONNECTION;

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    private final Budget budget = gateway.budgets().wideReads();
    private final CompletableFuture<Reply> released = new CompletableFuture<>();
    private final List<Socket> sockets = new ArrayList<>();

    WideReadsTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        released.complete(null);
        for (Socket socket : sockets) socket.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void manyPipelinesStartFewReadsOfRowsThatMayBeWideAndAllAreAnswered(boolean http) throws IOException {
        holdReadsAfter(0);
        String read = http ? get("viewers") : "HGETALL viewers:a\r\n";
        for (int i = 0; i < 20; i++) send(http ? gateway.httpPort() : gateway.respPort(), read.repeat(DEPTH));

        await().until(() -> inFlight() >= 2 * DEPTH + 10);
        assertThat(inFlight()).isLessThan(3 * DEPTH);

        released.complete(null);
        for (Socket socket : sockets) {
            socket.shutdownOutput();
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8).lines())
                    .filteredOn(line -> line.startsWith(http ? "HTTP/1.1 404" : "*0"))
                    .hasSize(DEPTH);
        }
        assertThat(budget.used()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"viewers, 2, 2", "dead_letters, 1, 128"})
    void whileOthersHoldTheBudgetReadsRunSideBySideAsFarAsTheirRowsAreKnownToBeNarrow(
            String table, int answered, int sideBySide) throws IOException {
        budget.take(GatewayLimits.WIDE_READS);
        holdReadsAfter(answered);

        send(gateway.httpPort(), get(table).repeat(2 * DEPTH));

        await().untilAsserted(() -> assertThat(inFlight()).isEqualTo(sideBySide));
    }

    @Test
    void rowsThatTurnOutWideAreReadOneAtATime() throws IOException {
        gateway.update("/v1/tables/viewers/rows/a", "{\"set\": {\"note\": \"" + "x".repeat(100_000) + "\"}}");
        budget.take(GatewayLimits.WIDE_READS);
        holdReadsAfter(3);

        Socket socket = send(gateway.respPort(), "HGET viewers:a note\r\n".repeat(DEPTH));

        String replies = ("$100000\r\n" + "x".repeat(100_000) + "\r\n").repeat(3);
        assertThat(socket.getInputStream().readNBytes(replies.length()))
                .asString()
                .isEqualTo(replies);
        await().until(() -> inFlight() > 0);
        assertThat(inFlight()).isOne();
    }

    private void holdReadsAfter(int answered) {
        AtomicInteger reads = new AtomicInteger();
        gateway.node.interceptor = request ->
                request instanceof Request.Read && reads.incrementAndGet() > answered ? released.join() : null;
    }

    private long inFlight() {
        return gateway.budgets().inFlight().used();
    }

    private static String get(String table) {
        return "GET /v1/tables/" + table + "/rows/0-a HTTP/1.1\r\n\r\n";
    }

    private Socket send(int port, String text) throws IOException {
        Socket socket = TestGateway.open(port);
        sockets.add(socket);
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        return socket;
    }
}
