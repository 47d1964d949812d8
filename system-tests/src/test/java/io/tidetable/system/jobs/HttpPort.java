package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.TimedKey;
import io.tidetable.net.transport.Address;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP client that passes its token on. */
final class HttpPort implements ReadPort {
    private static final Pattern ANSWER = Pattern.compile("(?s).*?Tidetable-Session: (\\S+).*?\r\n\r\n(.*)");

    private final List<LocalNode> nodes;
    private int node;
    private String token = "";

    HttpPort(List<LocalNode> nodes) {
        this.nodes = nodes;
    }

    @Override
    public SequencedMap<String, Function<Question, Seen>> reads() {
        SequencedMap<String, Function<Question, Seen>> reads = new LinkedHashMap<>();
        reads.put("one row", q -> one(q, call(row(q), "")));
        reads.put("one row's fields", q -> one(q, call(row(q) + "?fields=sum", "")));
        reads.put("many rows", this::many);
        reads.put("ordered query", q -> pages(rows(q.table()) + "?order=sum"));
        reads.put("listing", q -> pages(rows(q.table()) + "?limit=10&where=sum%3E0"));
        reads.put("output", q -> seen(call("/v1/outputs/" + q.table() + "_seen?from=oldest&limit=1000", ""), null));
        return reads;
    }

    @Override
    public long set(String table, String key, long sum) {
        return call(rows(table) + "/" + key, update(sum)).get("stamp").asLong();
    }

    /** Writes an update and a read of its row at once. */
    Seen setAndRead(Question question, long sum) {
        return one(
                question,
                talk(request(row(question), update(sum), "keep-alive") + request(row(question), "", "close")));
    }

    @Override
    public long addOne(String table, String key) {
        String target = "/v1/sources/" + table + "_in/events?offset=0&stream=" + UUID.randomUUID();
        return call(target, "{\"key\": \"" + key + "\", \"amount\": 1}")
                .get("epoch")
                .asLong();
    }

    String token() {
        return token;
    }

    @Override
    public void move(int next) {
        node = next;
    }

    @Override
    public void close() {}

    private Seen many(Question question) {
        JsonNode answer = call(
                "/v1/read",
                question.asked().stream()
                        .map(key -> "{\"table\": \"%s\", \"key\": \"%s\"}".formatted(question.table(), key))
                        .collect(Collectors.joining(",", "{\"keys\": [", "]}")));
        return seen(answer, sums(question, answer.get("rows")::get));
    }

    private Seen pages(String target) {
        JsonNode first = call(target, "");
        Map<String, Long> sums = new HashMap<>();
        for (JsonNode page = first;
                ;
                page = call(target + "&cursor=" + page.get("cursor").asString(), "")) {
            assertThat(page.get("epoch")).isEqualTo(first.get("epoch"));
            for (JsonNode entry : page.get("rows"))
                assertThat(sums.put(
                                entry.get("key").asString(),
                                entry.at("/row/sum").asLong()))
                        .isNull();
            if (page.get("cursor").isNull()) return seen(first, sums);
        }
    }

    private static Seen one(Question question, JsonNode answer) {
        return seen(answer, sums(question, _ -> answer.get("row")));
    }

    private static Map<String, Long> sums(Question question, IntFunction<JsonNode> rows) {
        return IntStream.range(0, question.asked().size())
                .filter(place -> !rows.apply(place).isNull())
                .boxed()
                .collect(Collectors.toMap(
                        question.asked()::get,
                        place -> rows.apply(place).get("sum").asLong()));
    }

    private static Seen seen(JsonNode answer, Map<String, Long> sums) {
        return new Seen(answer.get("epoch").asLong(), answer.get("stale").asBoolean(), sums);
    }

    private static String rows(String table) {
        return "/v1/tables/" + table + "/rows";
    }

    private static String row(Question question) {
        return rows(question.table()) + "/" + question.asked().getFirst();
    }

    private static String update(long sum) {
        return sum == 0 ? "{\"delete\": true}" : "{\"set\": {\"sum\": " + sum + "}}";
    }

    private JsonNode call(String target, String body) {
        return talk(request(target, body, "close"));
    }

    private String request(String target, String body, String connection) {
        return "%s %s HTTP/1.1\r\nConnection: %s\r\nTidetable-Session: %s\r\nIdempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(
                        body.isEmpty() ? "GET" : "POST",
                        target,
                        connection,
                        token,
                        TimedKey.next(),
                        body.length(),
                        body);
    }

    /** Returns the last answer. The JDK's client cannot pipeline requests. */
    private JsonNode talk(String requests) {
        Address port = nodes.get(node).address().http();
        try (var socket = new Socket(port.host(), port.port())) {
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
            String text = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            List<Matcher> answers = Stream.of(text.split("HTTP/1.1 ", -1))
                    .skip(1)
                    .map(ANSWER::matcher)
                    .toList();
            if (!answers.stream()
                    .allMatch(answer -> answer.matches() && !answer.group(2).contains("\"error\"")))
                throw new IllegalStateException(text);
            token = answers.stream().map(answer -> answer.group(1)).collect(Collectors.joining(","));
            return JsonMapper.shared().readTree(answers.getLast().group(2));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
