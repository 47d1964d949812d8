package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.TimedKey;
import io.tidetable.net.transport.Address;
import io.tidetable.tools.cluster.LocalNode;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/** A Redis client that changes its connection, as a pool does. It sends its events over HTTP. */
final class RedisPort implements ReadPort {
    private final List<LocalNode> nodes;
    private final HttpPort events;
    private Jedis redis;

    RedisPort(List<LocalNode> nodes) {
        this.nodes = nodes;
        events = new HttpPort(nodes);
        redis = connect(0);
    }

    @Override
    public SequencedMap<String, Function<Question, Seen>> reads() {
        SequencedMap<String, Function<Question, Seen>> reads = new LinkedHashMap<>();
        reads.put("one row", q -> {
            List<String> fields = redis.hmget(name(q, 0), "sum", "_epoch", "_stale");
            return new Seen(Long.parseLong(fields.get(1)), Boolean.parseBoolean(fields.get(2)), sums(q, fields::get));
        });
        reads.put("one row by HGET", plain(q -> sums(q, place -> redis.hget(name(q, place), "sum"))));
        reads.put(
                "one row by HGETALL",
                plain(q -> sums(q, place -> redis.hgetAll(name(q, place)).get("sum"))));
        reads.put("pipeline", plain(q -> {
            try (Pipeline pipeline = redis.pipelined()) {
                List<Response<String>> answers =
                        names(q).map(row -> pipeline.hget(row, "sum")).toList();
                pipeline.sync();
                return sums(q, place -> answers.get(place).get());
            }
        }));
        reads.put("transaction", plain(q -> {
            command("MULTI", Stream.of());
            names(q).forEach(row -> command("HGET", Stream.of(row, "sum")));
            return sums(q, list("EXEC", Stream.of())::get);
        }));
        reads.put(
                "TT.GET",
                q -> seen(
                        list("TT.GET", names(q)),
                        rows -> sums(q, place -> rows.get(place) instanceof List<?> row ? row.get(1) : null)));
        reads.put(
                "TT.MGET",
                q -> seen(
                        list(
                                "TT.MGET",
                                Stream.concat(Stream.of(q.table(), "FIELDS", "1", "sum", "KEYS"), q.asked().stream())),
                        values -> sums(q, values::get)));
        reads.put(
                "ordered query",
                q -> seen(list("TT.QUERY", Stream.of(q.table(), "ORDER", "-sum")), RedisPort::entries));
        reads.put("listing", this::listing);
        reads.put("SCAN", plain(this::scan));
        return reads;
    }

    @Override
    public long set(String table, String key, long sum) {
        Stream<String> edit = sum == 0 ? Stream.of("DELETE") : Stream.of("SET", "sum", Long.toString(sum));
        return (Long) list("TT.UPDATE", Stream.concat(Stream.of(table + ":" + key, TimedKey.next()), edit))
                .getFirst();
    }

    @Override
    public long addOne(String table, String key) {
        long epoch = events.addOne(table, key);
        command("TT.SESSION", Stream.of(events.token()));
        return epoch;
    }

    @Override
    public void move(int node) {
        redis.close();
        redis = connect(node);
    }

    @Override
    public void close() {
        redis.close();
    }

    private Seen listing(Question question) {
        List<?> first = list("TT.QUERY", Stream.of(question.table(), "LIMIT", "10"));
        Map<String, Long> sums = new HashMap<>();
        for (List<?> page = first;
                ;
                page = list("TT.QUERY", Stream.of(question.table(), "CURSOR", text(page.get(3))))) {
            assertThat(page.getFirst()).isEqualTo(first.getFirst());
            sums.putAll(entries((List<?>) page.get(2)));
            if (text(page.get(3)).equals("0")) return seen(first, _ -> sums);
        }
    }

    private Map<String, Long> scan(Question question) {
        var keys = new ScanParams().match(question.table() + ":*").count(10);
        Map<String, Long> found = new HashMap<>();
        for (ScanResult<String> page = redis.scan("0", keys); ; page = redis.scan(page.getCursor(), keys)) {
            page.getResult().forEach(name -> found.put(name.substring(name.indexOf(':') + 1), ANY_SUM));
            if (page.isCompleteIteration()) return found;
        }
    }

    /** A plain read says that it is stale by failing. */
    private static Function<Question, Seen> plain(Function<Question, Map<String, Long>> read) {
        return question -> {
            try {
                return new Seen(NO_EPOCH, false, read.apply(question));
            } catch (JedisDataException e) {
                if (!e.getMessage().startsWith("STALE")) throw e;
                return new Seen(NO_EPOCH, true, null);
            }
        };
    }

    private static Seen seen(List<?> reply, Function<List<?>, Map<String, Long>> sums) {
        return new Seen((Long) reply.get(0), reply.get(1).equals(1L), sums.apply((List<?>) reply.get(2)));
    }

    private static Map<String, Long> entries(List<?> rows) {
        return rows.stream()
                .map(List.class::cast)
                .collect(Collectors.toMap(
                        entry -> text(entry.get(0)), entry -> Long.valueOf(text(((List<?>) entry.get(1)).get(1)))));
    }

    private static Map<String, Long> sums(Question question, IntFunction<?> values) {
        Map<String, Long> sums = new HashMap<>();
        for (int place = 0; place < question.asked().size(); place++) {
            Object value = values.apply(place);
            if (value != null) sums.put(question.asked().get(place), Long.valueOf(text(value)));
        }
        return sums;
    }

    private static String text(Object value) {
        return value instanceof byte[] bytes ? new String(bytes, StandardCharsets.UTF_8) : value.toString();
    }

    private static String name(Question question, int place) {
        return question.table() + ":" + question.asked().get(place);
    }

    private static Stream<String> names(Question question) {
        return IntStream.range(0, question.asked().size()).mapToObj(place -> name(question, place));
    }

    private List<?> list(String name, Stream<String> arguments) {
        return (List<?>) command(name, arguments);
    }

    private Object command(String name, Stream<String> arguments) {
        return redis.sendCommand(() -> name.getBytes(StandardCharsets.UTF_8), arguments.toArray(String[]::new));
    }

    private Jedis connect(int node) {
        Address port = nodes.get(node).address().resp();
        return new Jedis(port.host(), port.port(), 60_000);
    }
}
