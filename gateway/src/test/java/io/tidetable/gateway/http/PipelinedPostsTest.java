package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P6: the posts of one pipeline share an epoch, and get the answers that they would get one at a time. */
class PipelinedPostsTest {
    private static final int POSTS = 20;

    private final TestGateway gateway = new TestGateway();

    PipelinedPostsTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        gateway.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allAreSentBeforeAnyHasCommitted(boolean oneStream) throws IOException {
        AtomicInteger arrived = new AtomicInteger();
        var all = new CompletableFuture<Boolean>().completeOnTimeout(false, 20, TimeUnit.SECONDS);
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce batch)) return null;
            if (arrived.incrementAndGet() == POSTS) all.complete(true);
            all.join();
            return new Reply.Committed(batch.id(), 2, batch.to(), List.of());
        };
        String posts = IntStream.range(0, POSTS)
                .mapToObj(n -> oneStream ? post("s", n, "{}") : post("s" + n, 0, "{}"))
                .collect(Collectors.joining());

        assertThat(statuses(posts)).hasSize(POSTS).containsOnly(200);
        assertThat(gateway.node.received(Request.Produce.class).subList(0, POSTS))
                .extracting(batch -> batch.stream() + "@" + batch.from())
                .doesNotHaveDuplicates();
    }

    @Test
    void oneThatOvertakesARetriedPostIsNotToldOfAGap() throws IOException {
        AtomicInteger tries = new AtomicInteger();
        gateway.node.interceptor = request ->
                request instanceof Request.Produce batch && batch.from() == 0 && tries.incrementAndGet() < 4
                        ? new Reply.Refused(batch.id(), Refusal.BUSY, "not yet")
                        : null;

        assertThat(statuses(post("s", 0, "{}") + post("s", 1, "{}") + post("s", 2, "{}")))
                .containsExactly(200, 200, 200);
    }

    @Test
    void oneBehindABadPostOrATrueGapIsRefused() throws IOException {
        assertThat(statuses(post("s", 0, "{}") + post("s", 1, "{") + post("s", 2, "{}") + post("s", 1, "{}")))
                .containsExactly(200, 400, 409, 200);
    }

    private static String post(String stream, int offset, String event) {
        return "POST /v1/sources/events/events?stream=%s&offset=%d HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(stream, offset, event.length(), event);
    }

    private List<Integer> statuses(String requests) throws IOException {
        return Pattern.compile("HTTP/1.1 (\\d+)")
                .matcher(TestGateway.talk(gateway.httpPort(), requests))
                .results()
                .map(match -> Integer.valueOf(match.group(1)))
                .toList();
    }
}
