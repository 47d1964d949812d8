package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.jobs.JobDirectory;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PostedBatchesTest {
    private static final String EVENTS = "/v1/sources/events/events?stream=s&offset=";

    private final TestGateway gateway = new TestGateway();
    private final List<PostedBatches.Batch> listedAtTries = new CopyOnWriteArrayList<>();

    PostedBatchesTest() throws IOException {
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce)) return null;
            // The first try may come before the batch is listed.
            listedAtTries.addAll(gateway.posted().waiting());
            return listedAtTries.size() < 2 ? new Reply.Refused(request.id(), Refusal.UNAVAILABLE, "not yet") : null;
        };
    }

    @AfterEach
    void stop() throws IOException {
        gateway.close();
    }

    @Test
    void aBatchIsListedThroughItsRetriesFromTheEndOfItsUpload() throws IOException {
        long lastPartNanos;
        try (Socket socket = TestGateway.open(gateway.httpPort())) {
            write(
                    socket,
                    "POST " + EVENTS
                            + "0 HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: 5\r\n\r\n{}\n");
            gateway.get("/v1/tables");
            assertThat(gateway.posted().waiting()).isEmpty();
            lastPartNanos = System.nanoTime();
            write(socket, "{}");
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .startsWith("HTTP/1.1 200");
        }

        long arrivalNanos = listedAtTries.getFirst().arrivalNanos();
        assertThat(arrivalNanos).isGreaterThan(lastPartNanos);
        assertThat(listedAtTries)
                .containsOnly(new PostedBatches.Batch(JobDirectory.MAIN_NUMBER, 0, "s", 0, 2, arrivalNanos));
        assertThat(gateway.posted().waiting()).isEmpty();
    }

    @Test
    void aBatchThatFailsIsNoLongerListed() {
        assertThat(gateway.post(EVENTS + 0, "{\"views\": ").status()).isEqualTo(400);
        assertThat(gateway.post(EVENTS + 5, "{}").status()).isEqualTo(409);
        assertThat(gateway.posted().waiting()).isEmpty();
    }

    private static void write(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    }
}
