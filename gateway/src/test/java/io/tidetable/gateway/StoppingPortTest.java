package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** P5: an update whose caller has been told "unknown" cannot be logged any more, even if the port was closing. */
class StoppingPortTest {
    @Test
    void anUpdateUnderWayIsAnsweredOnlyAfterItsTrysLimit() throws Exception {
        var sent = new CompletableFuture<Request.Update>();
        var testEnded = new CompletableFuture<Reply>();
        try (var gateway = new TestGateway()) {
            gateway.node.interceptor = request -> switch (request) {
                case Request.Hello hello -> new Reply.Clock(hello.id(), System.nanoTime());
                case Request.Update update -> {
                    sent.complete(update);
                    yield testEnded.join();
                }
                default -> null;
            };
            CompletableFuture<Long> answeredNanos = CompletableFuture.supplyAsync(
                            () -> gateway.update("/v1/tables/viewers/rows/ann", "{\"set\": {\"views\": 5}}"),
                            Thread::startVirtualThread)
                    .handle((_, _) -> System.nanoTime());
            Request.Update lost = sent.get(60, TimeUnit.SECONDS);

            gateway.closePorts();

            assertThat(lost.timed()).isTrue();
            assertThat(answeredNanos.get(60, TimeUnit.SECONDS)).isGreaterThanOrEqualTo(lost.beforeNanos());
        } finally {
            testEnded.cancel(false);
        }
    }
}
