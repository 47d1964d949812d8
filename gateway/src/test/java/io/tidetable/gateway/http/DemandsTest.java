package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DemandsTest {
    private static final String ROW = "/v1/tables/viewers/rows/a";
    private static final String BAN = "{\"set\": {\"banned\": true}}";

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    DemandsTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {"If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range", "X-HTTP-Method-Override"})
    void aWriteWithAHeaderThatWouldGoUnheededIsRefused(String header) {
        for (TestGateway.Reply reply : List.of(
                gateway.update(ROW, BAN, header, "*"),
                gateway.post("/v1/sources/events/events?stream=s&offset=0", "{}", header, "*"))) {
            assertThat(reply.status()).isEqualTo(400);
            assertThat(reply.body()).containsIgnoringCase(header);
        }
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
        assertThat(gateway.node.received(Request.Produce.class)).isEmpty();
    }

    @Test
    void anUpdateWithAQueryIsRefused() {
        assertThat(gateway.update(ROW + "?if=banned:false", BAN).status()).isEqualTo(400);
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
    }

    @Test
    void aReadThatOffersItsCacheGetsTheWholeRow() {
        gateway.update(ROW, BAN);

        assertThat(gateway.get(ROW, "If-None-Match", "\"1\"")
                        .json()
                        .at("/row/banned")
                        .asBoolean())
                .isTrue();
        assertThat(gateway.get(ROW, "If-Match", "\"1\"").status()).isEqualTo(400);
    }

    @Test
    void everyCallRefusesAParameterThatItDoesNotKnow() throws IOException {
        String row = "/v1/tables/viewers/rows/a";
        for (String path : List.of(
                row,
                "/v1/tables/viewers/rows",
                "/v1/outputs/o",
                "/v1/erasures/1",
                "/v1/status",
                "/v1/tables",
                "/metrics",
                "/healthz",
                "/readyz",
                "/")) assertUnknown(gateway.get(path + "?epoch=2"));
        for (String path :
                List.of(row + "?", "/v1/read?", "/v1/erasures?", "/v1/sources/events/events?stream=s&offset=0&"))
            assertUnknown(gateway.post(path + "epoch=2", ""));
        assertThat(TestGateway.talk(gateway.httpPort(), "GET " + row + "? HTTP/1.1\r\n\r\n"))
                .contains("%3F");
        assertThat(gateway.send("GET", row, "{\"epoch\": 2}").body()).contains("takes no body");
    }

    private static void assertUnknown(TestGateway.Reply reply) {
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.body()).contains("unknown query parameter 'epoch'");
    }
}
