package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** P6: a pipeline's posts to one stream share an epoch, and all get the answers that they would get one at a time. */
class PipelinedPostsTest {
    private static final int POSTS = 20;

    private final TestGateway gateway = new TestGateway();

    PipelinedPostsTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        gateway.close();
    }

    @Test
    void allOfOneStreamAreSentBeforeAnyHasCommitted() throws IOException {
        AtomicInteger arrived = new AtomicInteger();
        var all = new CompletableFuture<Boolean>().completeOnTimeout(false, 20, TimeUnit.SECONDS);
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce batch)) return null;
            if (arrived.incrementAndGet() == POSTS) all.complete(true);
            all.join();
            return new Reply.Committed(batch.id(), 2, batch.to(), List.of());
        };
        String posts =
                IntStream.range(0, POSTS).mapToObj(n -> post("s", n, "{}")).collect(Collectors.joining());

        assertThat(statuses(posts)).hasSize(POSTS).containsOnly(200);
        assertThat(gateway.node.received(Request.Produce.class).subList(0, POSTS))
                .extracting(batch -> batch.stream() + "@" + batch.from())
                .doesNotHaveDuplicates();
    }

    @Test
    void oneToAnotherStreamCountsAsLagButIsSentOnlyOnceTheOneBeforeHasCommitted() throws IOException {
        List<String> committed = new CopyOnWriteArrayList<>();
        AtomicInteger tries = new AtomicInteger();
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce batch)) return null;
            if (batch.stream().equals("web") && tries.incrementAndGet() < 4)
                return new Reply.Refused(batch.id(), Refusal.BUSY, "not yet");
            if (committed.isEmpty())
                await().until(() -> gateway.posted().waiting().size() == 3);
            committed.add(batch.stream() + "@" + batch.from());
            return null;
        };

        assertThat(statuses(post("web", 0, "{}") + post("app", 0, "{}") + post("web", 1, "{}")))
                .containsExactly(200, 200, 200);
        assertThat(committed).containsExactly("web@0", "app@0", "web@1");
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
