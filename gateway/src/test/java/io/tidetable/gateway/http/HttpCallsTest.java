package io.tidetable.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.gateway.TestGateway;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class HttpCallsTest {
    private static final String ROW = "/v1/tables/viewers/rows/";
    private static final String SESSION = "Tidetable-Session";
    private static final String KEY = "Idempotency-Key";
    private static final String ADD_ONE = "{\"add\": {\"views\": 1}}";

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    HttpCallsTest() throws IOException {}

    @Test
    void anUpdateIsSavedAndReadBack() {
        var missing = gateway.get(ROW + "ann");
        var saved = gateway.post(
                ROW + "ann",
                "{\"set\": {\"banned\": true, \"note\": \"é\"}, \"add\": {\"views\": 9007199254740993}}",
                KEY,
                "1",
                "Content-Type",
                "application/x-www-form-urlencoded");
        var found = gateway.get(ROW + "ann");

        assertThat(missing.status()).isEqualTo(404);
        assertThat(missing.body()).isEqualTo("{\"epoch\":1,\"stale\":false,\"row\":null}\n");
        assertThat(saved.body()).isEqualTo("{\"stamp\":2,\"position\":2,\"key_lifetime_s\":700}\n");
        assertThat(found.body())
                .isEqualTo("{\"epoch\":2,\"stale\":false,\"row\":{\"views\":9007199254740993,\"banned\":true,"
                        + "\"note\":\"é\",\"sketch\":\"\",\"model\":[0.0,0.0]}}\n");
        assertThat(List.of(missing, saved, found)).allMatch(reply -> reply.header(SESSION) != null);
    }

    @Test
    void severalKeysComeInOrderWithNullForAMissingRow() {
        gateway.post(ROW + "b", ADD_ONE, KEY, "1");
        gateway.node.stale = true;

        JsonNode read = gateway.post(
                        "/v1/read",
                        "{\"keys\": [{\"table\": \"viewers\", \"key\": \"a\"}, {\"key\": \"b\", \"table\": \"viewers\"}]}")
                .json();

        assertThat(read.at("/rows/0").isNull()).isTrue();
        assertThat(read.at("/rows/1/views").asInt()).isEqualTo(1);
        assertThat(read.get("stale").asBoolean()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "a%2Fb,a/b",
        "a/rows/b/,a/rows/b/",
        "a+b,a+b",
        "a%20b%25%3F%23,a b%?#",
        "%F0%9F%8C%8A,🌊",
        "..,..",
        "a;b,a;b"
    })
    void aKeyIsItsPercentDecodedBytes(String inPath, String key) {
        gateway.get(ROW + inPath);

        assertThat(gateway.node.received(Request.Read.class).getFirst().key())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo(key);
    }

    @Test
    void aKeyMayBeSentAsUnescapedUtf8() throws IOException {
        TestGateway.talk(gateway.httpPort(), "GET " + ROW + "Å…à🌊 HTTP/1.1\r\n\r\n");

        assertThat(gateway.node.received(Request.Read.class).getFirst().key())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("Å…à🌊");
    }

    @Test
    void aResendUnderTheSameKeyIsOneUpdate() {
        var first = gateway.post(ROW + "a", ADD_ONE, KEY, "k");

        assertThat(gateway.post(ROW + "a", ADD_ONE, KEY, "k").body()).isEqualTo(first.body());
        assertThat(gateway.post(ROW + "a", "{\"delete\": true}", KEY, "k").status())
                .isEqualTo(422);
        assertThat(gateway.get(ROW + "a").json().at("/row/views").asInt()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"set\": {\"banned\": true}}",
                "{\"add\": {\"views\": 1}}",
                "{\"delete\": true}",
                "{\"if\": {\"banned\": false}, \"set\": {\"banned\": true}}"
            })
    void anUpdateWithoutAKeyIsRefusedWithAHeaderThatWorks(String update) {
        var refused = gateway.post(ROW + "a", update);

        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.json().get("error").asString()).isEqualTo("key_required");
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
        String shown = refused.json().get("message").asString().replaceAll(".*-H 'Idempotency-Key: (.*)'", "$1");
        assertThat(UUID.fromString(shown).version()).isEqualTo(7);
        assertThat(gateway.post(ROW + "a", ADD_ONE, KEY, shown).status()).isEqualTo(200);
    }

    @Test
    void mergedTokensMakeAReadWaitForEachOfTheirUpdates() {
        String a = gateway.post(ROW + "a", ADD_ONE, KEY, "1").header(SESSION);
        String b = gateway.post(ROW + "b", ADD_ONE, KEY, "1").header(SESSION);

        gateway.get(ROW + "b", SESSION, b + " , " + a);
        gateway.get(ROW + "b", SESSION, a, SESSION, b);
        gateway.get(ROW + "b");

        assertThat(gateway.node.received(Request.Read.class))
                .extracting(Request.Read::epoch)
                .containsExactly(3L, 3L, 0L);
    }

    @Test
    void aRefusalHandsTheCallersSessionBack() {
        String token = gateway.post(ROW + "a", ADD_ONE, KEY, "1").header(SESSION);

        assertThat(gateway.post(ROW + "a", "{", SESSION, token).header(SESSION)).isEqualTo(token);
        assertThat(gateway.get(ROW + "a", SESSION, "junk").json().get("message").asString())
                .contains("session token");
    }

    @Test
    void eventsCommitAndTheirTokenShowsThemToLaterReads() {
        var sent = gateway.post(
                "/v1/sources/events/events?stream=a+b%26c&offset=0", "{\"viewer\": \"a\"}\r\n\n{\"views\": 2}");
        gateway.get(ROW + "a", SESSION, sent.header(SESSION));

        assertThat(sent.body()).isEqualTo("{\"epoch\":2,\"next_offset\":2}\n");
        assertThat(gateway.node.received(Request.Produce.class).getFirst().stream())
                .isEqualTo("a b&c");
        assertThat(gateway.node.received(Request.Read.class).getFirst().epoch()).isEqualTo(2);
    }

    @Test
    void aGapIsAConflictThatNamesTheNextOffset() {
        var gap = gateway.post("/v1/sources/events/events?stream=s&offset=5", "{}");

        assertThat(gap.status()).isEqualTo(409);
        assertThat(gap.json().get("next_offset").asLong()).isZero();
    }

    @Test
    void anOverlapThatCannotBeComparedHasAnAnswerOfItsOwn() {
        gateway.node.interceptor = request -> request instanceof Request.Produce
                ? new Reply.Uncompared(new Reply.Committed(request.id(), 1, 9, List.of()), 2, 3, List.of())
                : null;
        var overlap = gateway.post("/v1/sources/events/events?stream=s&offset=2", "{}");

        assertThat(overlap.status()).isEqualTo(422);
        assertThat(overlap.json().get("error").asString()).isEqualTo("uncompared");
        assertThat(gateway.node.received(Request.Produce.class)).allMatch(Request.Produce::standalone);
        assertThat(List.of("uncompared_from", "uncompared_to", "next_offset", "epoch"))
                .map(name -> overlap.json().get(name).asLong())
                .containsExactly(2L, 3L, 9L, 1L);
    }

    @Test
    void aRefusalAfterATryThatMayHaveArrivedIsUnknown() {
        gateway.node.refuseUpdatesAfterAnUnknownOutcome();

        var reply = gateway.post(ROW + "a", ADD_ONE, KEY, "k");

        assertThat(reply.status()).isEqualTo(504);
        assertThat(reply.json().get("error").asString()).isEqualTo("outcome_unknown");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET    | /v1/tables/nope/rows/a    | ''                                 | 400 | unknown table 'nope'
            GET    | /v1/tables/viewers/rows/  | ''                                 | 400 | 1 to 1024 bytes
            DELETE | /v1/tables/viewers/rows/a | ''                                 | 405 | GET, HEAD, POST
            GET    | /v1/read                  | ''                                 | 405 | POST
            GET    | /v2                       | ''                                 | 404 | no such path
            POST   | /v1/tables/viewers/rows/a | {}                                 | 400 | at least one field
            POST   | /v1/tables/viewers/rows/a | {"set": {"nope": 1}}               | 400 | unknown field 'nope'
            POST   | /v1/tables/viewers/rows/a | {"set": {"views": "x"}}            | 400 | views
            POST   | /v1/tables/viewers/rows/a | {"set": {"views": 1, "views": 2}}  | 400 | twice
            POST   | /v1/tables/viewers/rows/a | {"set":                            | 400 | malformed JSON
            POST   | /v1/read                  | {"keys": []}                       | 400 | at least one key
            POST   | /v1/read                  | {"keys": [{"table": "viewers"}]}   | 400 | the body must be
            POST   | /v1/read                  | {"keys": [[[[[[[[                  | 400 | the body must be
            POST   | /v1/sources/events/events | {}                                 | 400 | stream=NAME
            POST   | /v1/sources/events/events?stream=s&offset=-1 | {}              | 400 | offset=N
            POST   | /v1/sources/nope/events?stream=s&offset=0    | {}              | 400 | unknown source 'nope'
            POST   | /v1/sources/events/events?stream=s&offset=0  | {"views": true} | 400 | line 1
            """)
    void badInputNamesItsCauseAndWritesNothing(String method, String path, String body, int status, String cause) {
        var reply = gateway.send(method, path, body, KEY, "k");

        assertThat(reply.status()).isEqualTo(status);
        assertThat(reply.json().get("message").asString()).contains(cause);
        assertThat(reply.json().has("error")).isTrue();
        assertThat(gateway.node.received(Request.Update.class)).isEmpty();
        assertThat(gateway.node.received(Request.Produce.class)).isEmpty();
    }

    @Test
    void pipelinedRequestsRunAndAreAnsweredInOrder() throws IOException {
        String pair = "POST " + ROW + "a HTTP/1.1\r\n" + KEY + ": %d\r\nContent-Length: " + ADD_ONE.length()
                + "\r\n\r\n" + ADD_ONE + "HEAD /healthz HTTP/1.1\r\n\r\nGET " + ROW + "a HTTP/1.1\r\n\r\n";

        String replies = TestGateway.talk(
                gateway.httpPort(),
                IntStream.range(0, 200).mapToObj(pair::formatted).collect(Collectors.joining()));

        assertThat(Pattern.compile("\"views\":(\\d+)").matcher(replies).results())
                .map(match -> Integer.valueOf(match.group(1)))
                .isEqualTo(IntStream.rangeClosed(1, 200).boxed().toList());
        assertThat(replies).doesNotContain("alive");
    }

    @Test
    void aChunkedBodyFollowsAContinue() throws IOException {
        String replies = TestGateway.talk(
                gateway.httpPort(),
                "POST " + ROW
                        + "a HTTP/1.1\r\nIdempotency-Key: k\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"
                        + "9\r\n{\"delete\"\r\n6\r\n:true}\r\n0\r\n\r\n");

        assertThat(replies).startsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK");
    }

    @Test
    void probesTellLivenessFromReadiness() {
        assertThat(gateway.get("/readyz").status()).isEqualTo(200);
        gateway.ready = false;

        assertThat(gateway.get("/readyz").status()).isEqualTo(503);
        assertThat(gateway.get("/healthz").status()).isEqualTo(200);
    }

    @Test
    void aDeleteThatIsSentTwiceLeavesWhatCameBetween() {
        String row = ROW + "retried";
        gateway.post(row, "{\"delete\": true}", KEY, "k");
        gateway.update(row, "{\"set\": {\"views\": 5}}");
        gateway.post(row, "{\"delete\": true}", KEY, "k");
        gateway.post(row, "{\"delete\": true}");

        assertThat(gateway.get(row).status()).isEqualTo(200);
    }
}
