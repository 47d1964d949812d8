package io.tidetable.system.jobs;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Producer;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.Update;
import io.tidetable.net.transport.Address;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** Long-lived clients that write to each table by each way, and tell the model. Every key starts with its table's name and a dash. */
final class Writers implements AutoCloseable {
    private static final Duration REST = Duration.ofMillis(700);

    enum Way {
        JAVA_UPDATE,
        JAVA_EVENT,
        JAVA_IMPORT,
        HTTP_UPDATE,
        HTTP_EVENT,
        REDIS_UPDATE
    }

    private final TableModel model;
    private final Tidetable client;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Address httpPort;
    private final Address redisPort;
    private final List<CompletableFuture<Void>> threads = new ArrayList<>();
    private volatile boolean ending;

    Writers(Teams teams, List<String> tables, TableModel model) throws IOException {
        this.model = model;
        client = Tidetable.connect(teams.cluster().clientOptions().withTimeout(Duration.ofSeconds(10)));
        httpPort = teams.cluster().nodes().getFirst().address().http();
        redisPort = teams.cluster().nodes().getLast().address().resp();
        for (String table : tables)
            for (Way way : Way.values())
                threads.add(CompletableFuture.runAsync(() -> run(table, way), Thread::startVirtualThread));
    }

    @Override
    public void close() {
        ending = true;
        try {
            threads.forEach(CompletableFuture::join);
        } finally {
            client.abort();
            http.shutdownNow();
        }
    }

    private void run(String table, Way way) {
        try (var redis = new Jedis(redisPort.host(), redisPort.port(), (int) Teams.PATIENCE.toMillis())) {
            for (; !ending; LockSupport.parkNanos(REST.toNanos())) {
                long start = model.now();
                String key = table + "-" + way + "-" + start;
                boolean acknowledged;
                try {
                    write(table, key, way, redis);
                    acknowledged = true;
                } catch (TidetableException | JedisDataException | IOException | InterruptedException _) {
                    acknowledged = false;
                }
                boolean isEvent = way == Way.JAVA_EVENT || way == Way.HTTP_EVENT;
                model.add(new TableModel.Write(
                        table, key, isEvent, new TableModel.Span(start, model.now()), acknowledged));
            }
        }
    }

    private void write(String table, String key, Way way, Jedis redis) throws IOException, InterruptedException {
        switch (way) {
            case JAVA_UPDATE -> client.session().update(Update.of(table, key).add("sum", 1));
            case JAVA_EVENT -> produce(table, key);
            case JAVA_IMPORT -> produce(Catalog.IMPORT_PREFIX + table, key);
            case HTTP_UPDATE ->
                post(
                        request("tables/" + table + "/rows/" + key)
                                .header("Idempotency-Key", UUID.randomUUID().toString()),
                        "{\"add\": {\"sum\": 1}}");
            case HTTP_EVENT ->
                post(
                        request("sources/" + table + "/events?offset=0&stream=" + key),
                        "{\"key\": \"" + key + "\", \"sum\": 1}");
            case REDIS_UPDATE ->
                redis.sendCommand(
                        () -> "TT.UPDATE".getBytes(StandardCharsets.UTF_8),
                        table + ":" + key,
                        UUID.randomUUID().toString(),
                        "ADD",
                        "sum",
                        "1");
        }
    }

    private void produce(String source, String key) {
        try (Producer producer = client.producer(source)) {
            EventBatch batch = producer.newBatch();
            batch.setString(batch.source().field("key"), key)
                    .setLong(batch.source().field("sum"), 1)
                    .endEvent();
            Futures.await(producer.send(batch));
        }
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://" + httpPort + "/v1/" + path));
    }

    private void post(HttpRequest.Builder request, String body) throws IOException, InterruptedException {
        var response = http.send(
                request.POST(HttpRequest.BodyPublishers.ofString(body)).build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) throw new IOException(response.body());
    }
}
