package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A read sees the writes that were sent before it on its connection, although it cannot carry their tokens. */
class PipelinedReadsTest {
    private static final long STAMP = 50;
    private static final String ANN = "/v1/tables/viewers/rows/ann";
    private static final String BAN = "{\"set\": {\"banned\": true}}";

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    PipelinedReadsTest() throws IOException {
        gateway.node.interceptor = request -> switch (request) {
            case Request.Update update -> new Reply.Saved(update.id(), STAMP, 0, 1400);
            case Request.Produce batch -> new Reply.Committed(batch.id(), STAMP, batch.to(), List.of());
            case Request.Query query -> new Reply.Top(query.id(), STAMP, false, 1, List.of());
            default -> null;
        };
    }

    @Test
    void everyKindOfReadOfAnUpdatedRowWaitsForItsEpochAndNoOtherReadDoes() throws IOException {
        TestGateway.talk(
                gateway.httpPort(),
                post(ANN, BAN)
                        + get(ANN).repeat(300)
                        + get("/v1/tables/viewers/rows/bob")
                        + post("/v1/read", "{\"keys\": [{\"table\": \"viewers\", \"key\": \"ann\"}]}")
                        + get("/v1/tables/viewers/rows?order=views"));

        assertThat(leastEpochs("ann")).hasSizeGreaterThan(300).containsOnly(STAMP);
        assertThat(leastEpochs("bob")).containsOnly(0L);
        assertThat(gateway.node.received(Request.Query.class).getFirst().at())
                .isEqualTo(new Request.Query.Recent(STAMP, false));
    }

    @Test
    void aReadBehindAPostWaitsForItsOwnerToHearOfTheCommit() throws IOException {
        TestGateway.talk(gateway.httpPort(), post("/v1/sources/events/events?stream=s&offset=0", "{}") + get(ANN));

        assertThat(leastEpochs("ann")).containsOnly(STAMP);
    }

    /** The sender's TCP may hold the read back until the update's answer comes. */
    @Test
    void aReadThatRepeatsTheUpdatesTokenWaitsEvenIfItArrivesAfterTheAnswer() {
        String token = gateway.get("/v1/tables/viewers/rows/bob").header("Tidetable-Session");
        gateway.update(ANN, BAN, "Tidetable-Session", token);
        gateway.get(ANN, "Tidetable-Session", token);

        assertThat(leastEpochs("ann")).containsOnly(STAMP);
    }

    @Test
    void aProxysNextClientWaitsForNothing() {
        gateway.update(
                ANN,
                BAN,
                "Tidetable-Session",
                gateway.get("/v1/tables/viewers/rows/bob").header("Tidetable-Session"));
        gateway.get(ANN);

        assertThat(leastEpochs("ann")).containsOnly(0L);
    }

    @Test
    void norDoesOneWithoutATokenThatTheProxyNames() {
        gateway.update(ANN, BAN, "X-Forwarded-For", "192.0.2.1");
        gateway.get(ANN, "X-Forwarded-For", "192.0.2.2");

        assertThat(leastEpochs("ann")).containsOnly(0L);
    }

    @Test
    void aReadWithoutATokenWaitsEvenIfItArrivesAfterTheAnswer() {
        gateway.update(ANN, BAN);
        gateway.get(ANN);

        assertThat(leastEpochs("ann")).containsOnly(STAMP);
    }

    private List<Long> leastEpochs(String key) {
        return gateway.node.received(Request.Read.class).stream()
                .filter(read -> new String(read.key(), StandardCharsets.UTF_8).equals(key))
                .map(Request.Read::epoch)
                .toList();
    }

    private static String get(String target) {
        return "GET " + target + " HTTP/1.1\r\n\r\n";
    }

    private static String post(String target, String body) {
        return "POST %s HTTP/1.1\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(target, body.length(), body);
    }
}
