package io.tidetable.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.lifecycle.AfterProperty;

/** Nearly valid requests, through the whole gateway. Each gets one answer, and none an error that nobody foresaw. */
class AnyRequestTest {
    private final TestGateway gateway = new TestGateway();

    AnyRequestTest() throws IOException {}

    @AfterProperty
    void close() throws IOException {
        gateway.close();
    }

    @Property(seed = "3", tries = 1500)
    void overHttp(@ForAll("requests") String request) throws IOException {
        assertThat(TestGateway.talk(gateway.httpPort(), request))
                .matches("(?s)HTTP/1.1 [24]\\d\\d .*")
                .containsOnlyOnce("\r\n\r\n");
    }

    @Property(seed = "4", tries = 1500)
    void overTheRedisProtocol(@ForAll("commands") List<String> words) throws IOException {
        String command = TestGateway.resp(words.toArray(String[]::new));

        assertThat(TestGateway.talk(gateway.respPort(), command + "PING\r\n"))
                .doesNotContain("this node's log")
                .endsWith("\r\n+PONG\r\n");
    }

    @Provide
    Arbitrary<String> requests() {
        Arbitrary<List<String>> valid = Arbitraries.of(
                List.of("/v1/read", "{\"keys\": [{\"table\": \"viewers\", \"key\": \"a\"}]}"),
                List.of(
                        "/v1/tables/viewers/rows/a%20",
                        "{\"set\": {\"model\": [1, 2.5], \"sketch\": \"AA==\"}, \"add\": {\"views\": 1}}"),
                List.of("/v1/sources/events/events?stream=s&offset=0", "{\"viewer\": \"a\", \"views\": 1}\n{}"));
        return valid.flatMap(parts -> Combinators.combine(
                        Arbitraries.oneOf(Arbitraries.just(parts.get(0)), damaged(parts.get(0))), damaged(parts.get(1)))
                .as((target, body) ->
                        "POST " + target.replace("\n", "") + " HTTP/1.1\r\nIdempotency-Key: k\r\nContent-Length: "
                                + body.getBytes(StandardCharsets.UTF_8).length + "\r\n\r\n" + body));
    }

    @Provide
    Arbitrary<List<String>> commands() {
        Arbitrary<String> names = Arbitraries.of(
                "HGET",
                "HMGET",
                "HGETALL",
                "EXISTS",
                "TT.GET",
                "TT.SESSION",
                "HSET",
                "DEL",
                "HELLO",
                "AUTH",
                "CLIENT",
                "COMMAND",
                "SELECT",
                "INFO",
                "ECHO",
                "EXEC",
                "");
        Arbitrary<String> word = Arbitraries.of(
                "viewers:a",
                "viewers:",
                ":",
                "",
                "views",
                "model",
                "note",
                "banned",
                "SET",
                "ADD",
                "DELETE",
                "3",
                "[",
                "NaN",
                "1e999",
                "-9223372036854775809",
                "1,2",
                "AUTH",
                "SETNAME",
                "INFO",
                "\r\n",
                "🌊");
        Arbitrary<List<String>> starts = Arbitraries.oneOf(
                names.map(List::of),
                names.map(name -> List.of(name, "viewers:a")),
                Arbitraries.of("SET", "ADD").map(verb -> List.of("TT.UPDATE", "viewers:a", "id", verb)));
        return Combinators.combine(starts, word.list().ofMaxSize(4))
                .as((start, rest) ->
                        Stream.concat(start.stream(), rest.stream()).toList());
    }

    private static Arbitrary<String> damaged(String text) {
        Arbitrary<String> insertions = Arbitraries.of(
                "",
                "%",
                "%f",
                "%ff",
                "/",
                "?",
                "&",
                "=",
                "\"",
                "{",
                "}",
                "[",
                "]",
                ",",
                "null",
                "-",
                "e999",
                "9".repeat(20),
                "\\ud800",
                "\\u0000",
                "\0",
                "\n",
                "🌊");
        return Combinators.combine(
                        Arbitraries.integers().between(0, text.length()),
                        Arbitraries.integers().between(0, 4),
                        insertions)
                .as((at, removed, inserted) ->
                        text.substring(0, at) + inserted + text.substring(Math.min(text.length(), at + removed)));
    }
}
