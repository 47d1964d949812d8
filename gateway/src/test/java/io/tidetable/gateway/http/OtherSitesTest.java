package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Request;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OtherSitesTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    OtherSitesTest() throws IOException {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            localhost:7001         | Accept: */*                      | 200
            [::1]:7001             | Accept: */*                      | 200
            127.0.0.1:7001         | Origin: http://127.0.0.1:7001    | 200
            127.0.0.1:7001         | Sec-Fetch-Site: same-origin      | 200
            127.0.0.1:7001         | Origin: http://127.0.0.1:8080    | 403
            127.0.0.1:7001         | Origin: https://site.example     | 403
            127.0.0.1:7001         | Origin: null                     | 403
            127.0.0.1:7001         | Sec-Fetch-Site: cross-site       | 403
            127.0.0.1:7001         | Sec-Fetch-Site: same-site        | 403
            site.example:7001      | Origin: http://site.example:7001 | 403
            localhost.site.example | Accept: */*                      | 403
            127.0.0.1.site.example | Accept: */*                      | 403
            """)
    void onlyTheUserAndTheDashboardMayWrite(String host, String header, int status) throws IOException {
        String reply = TestGateway.talk(
                gateway.httpPort(),
                "POST /v1/tables/viewers/rows/a HTTP/1.1\r\nHost: %s\r\n%s\r\nIdempotency-Key: k\r\nContent-Length: 15\r\n\r\n{\"delete\":true}"
                        .formatted(host, header));

        assertThat(reply).startsWith("HTTP/1.1 " + status).doesNotContainIgnoringCase("access-control");
        assertThat(gateway.node.received(Request.Update.class)).hasSize(status == 200 ? 1 : 0);
    }

    @Test
    void anotherSiteMayLinkToTheDashboardButNotFrameItOrRead() {
        var page = gateway.get("/", "Sec-Fetch-Site", "cross-site");

        assertThat(page.status()).isEqualTo(200);
        assertThat(page.header("Content-Security-Policy")).contains("frame-ancestors 'none'");
        assertThat(gateway.get("/v1/status", "Sec-Fetch-Site", "cross-site").status())
                .isEqualTo(403);
    }

    @Test
    void aFormPostedToTheRedisPortRunsNothing() throws IOException {
        String reply = TestGateway.talk(
                gateway.respPort(), "POST / HTTP/1.1\r\nHost: localhost\r\n\r\nTT.UPDATE viewers:a 1 DELETE\r\n");

        assertThat(reply).isEqualTo("-ERR Protocol error: this port does not speak HTTP\r\n");
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
    }
}
