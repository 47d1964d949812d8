package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.catalog.Overtaking;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.RevisedRules;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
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
    @ValueSource(ints = {1, 2, POSTS})
    void allAreSentBeforeAnyHasCommitted(int streams) throws IOException {
        finalizeUpgrade();
        AtomicInteger arrived = new AtomicInteger();
        var all = new CompletableFuture<Boolean>().completeOnTimeout(false, 20, TimeUnit.SECONDS);
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce batch)) return null;
            if (arrived.incrementAndGet() == POSTS) all.complete(true);
            all.join();
            return new Reply.Committed(batch.id(), 2, batch.to(), List.of());
        };
        String posts = IntStream.range(0, POSTS)
                .mapToObj(n -> post("s" + n % streams, n / streams, "{}"))
                .collect(Collectors.joining());

        assertThat(statuses(posts)).hasSize(POSTS).containsOnly(200);
        assertThat(gateway.node.received(Request.Produce.class).subList(0, POSTS))
                .extracting(batch -> batch.stream() + "@" + batch.from())
                .doesNotHaveDuplicates();
    }

    @Test
    void eachNamesThePostsToOtherStreamsThatAreBeforeIt() throws IOException {
        finalizeUpgrade();
        Map<String, List<Predecessor>> named = new ConcurrentHashMap<>();
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce batch)) return null;
            named.putIfAbsent(
                    batch.stream() + "@" + batch.from(), batch.options().after());
            await().until(() -> named.size() == 4);
            return new Reply.Committed(batch.id(), 2, batch.to(), List.of());
        };

        assertThat(statuses(post("web", 0, "{}")
                        + post("app", 0, "{}")
                        + post("bad", 0, "{")
                        + post("web", 1, "{}")
                        + post("tv", 0, "{}")))
                .containsExactly(200, 200, 400, 200, 200);
        assertThat(named)
                .containsEntry("web@0", List.of())
                .containsEntry("app@0", List.of(new Predecessor(0, "web", 1)))
                .containsEntry("web@1", List.of(new Predecessor(0, "web", 1), new Predecessor(0, "app", 1)))
                .containsEntry("tv@0", List.of(new Predecessor(0, "web", 2), new Predecessor(0, "app", 1)));
    }

    @Test
    void oneWhosePredecessorWasRefusedIsSentAgainWithoutIt() throws IOException {
        finalizeUpgrade();
        gateway.node.interceptor = request -> request instanceof Request.Produce batch
                        && !batch.options().after().isEmpty()
                ? new Reply.Refused(batch.id(), Refusal.BUSY, "its predecessor has not come")
                : null;

        assertThat(statuses(post("web", 5, "{}") + post("app", 0, "{}"))).containsExactly(409, 200);
    }

    @Test
    void beforeTheUpgradeIsFinalizedOneToAnotherStreamCountsAsLagButIsSentOnlyOnceTheOneBeforeHasCommitted()
            throws IOException {
        assertEachWaitsForTheCommitBefore("app");
    }

    @ParameterizedTest
    @ValueSource(strings = {"web", "app"})
    void oneThatMightOvertakeIsSentOnlyOnceTheOneBeforeHasCommitted(String second) throws IOException {
        finalizeUpgrade(List.of("events"));
        assertEachWaitsForTheCommitBefore(second);
    }

    private void assertEachWaitsForTheCommitBefore(String second) throws IOException {
        int offset = second.equals("web") ? 1 : 0;
        List<String> committed = new CopyOnWriteArrayList<>();
        AtomicInteger tries = new AtomicInteger();
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce batch)) return null;
            if (batch.stream().equals("web") && batch.from() == 0 && tries.incrementAndGet() < 4)
                return new Reply.Refused(batch.id(), Refusal.BUSY, "not yet");
            if (committed.isEmpty())
                await().until(() -> gateway.posted().waiting().size() == 3);
            committed.add(batch.stream() + "@" + batch.from());
            return null;
        };

        assertThat(statuses(post("web", 0, "{}") + post(second, offset, "{}") + post("web", offset + 1, "{}")))
                .containsExactly(200, 200, 200);
        assertThat(gateway.node.received(Request.Produce.class))
                .allMatch(batch -> batch.options().after().isEmpty());
        assertThat(committed).containsExactly("web@0", second + "@" + offset, "web@" + (offset + 1));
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
    void thoseBehindATrueGapAreRefusedAtTheirFirstTryWhileAnotherStreamsPostsWait() throws IOException {
        finalizeUpgrade();
        gateway.node.interceptor = request -> {
            if (!(request instanceof Request.Produce batch)) return null;
            return batch.options().after().stream()
                                    .anyMatch(other -> other.stream().equals("web"))
                            && batch.stream().equals("app")
                    ? new Reply.Refused(batch.id(), Refusal.BUSY, "its predecessor has not come")
                    : null;
        };
        String posts = IntStream.range(0, POSTS)
                .mapToObj(n -> post("web", n, n == 0 ? "{" : "{}") + post("app", n, "{}"))
                .collect(Collectors.joining());

        assertThat(statuses(posts)).filteredOn(status -> status == 200).hasSize(POSTS);
        assertThat(gateway.node.received(Request.Produce.class))
                .filteredOn(batch -> batch.stream().equals("web"))
                .hasSize(POSTS - 1);
    }

    @Test
    void oneBehindABadPostOrATrueGapIsRefused() throws IOException {
        assertThat(statuses(post("s", 0, "{}") + post("s", 1, "{") + post("s", 2, "{}") + post("s", 1, "{}")))
                .containsExactly(200, 400, 409, 200);
    }

    private void finalizeUpgrade() {
        finalizeUpgrade(List.of());
    }

    private void finalizeUpgrade(List<String> overtakers) {
        gateway.node.catalog = Overtaking.noted(
                RevisedRules.under(Format.CURRENT, gateway.node.catalog).nextVersion(), Map.of("events", overtakers));
        assertThat(gateway.get("/v1/tables").status()).isEqualTo(200);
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
