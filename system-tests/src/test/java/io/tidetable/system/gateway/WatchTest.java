package io.tidetable.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.ReadSet;
import io.tidetable.client.Selection;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.client.Watch;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.tools.cluster.LocalNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Watches of rows and pushed outputs, through each interface, in main and in a named job. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WatchTest extends LedgerCluster {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    public static final class Notes implements Job {
        @Override
        public void define(JobBuilder job) {
            var posts = job.source("posts");
            var author = posts.key("author");
            var notes = job.table("notes");
            var count = notes.integer("count");
            notes.string("text", 100);
            var posted = job.output("posted", Duration.ofMinutes(5));
            posts.keyBy(author).fold("count", notes, (_, row, _) -> row.add(count, 1));
            posts.sendTo(posted, (post, record) -> record.set(posted.key(), post, author));
        }
    }

    /** A client of server-sent events. */
    private static final class Events implements AutoCloseable {
        private final Stream<String> body;
        private final Iterator<String> lines;
        private String id = "";

        Events(LocalNode node, String target, String lastId) {
            var response = HTTP.sendAsync(
                            HttpRequest.newBuilder(URI.create(
                                            "http://" + node.address().http() + target))
                                    .headers("Accept", "text/event-stream", "Last-Event-ID", lastId)
                                    .build(),
                            HttpResponse.BodyHandlers.ofLines())
                    .join();
            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(response.headers().firstValue("Content-Type")).hasValue("text/event-stream");
            body = response.body();
            lines = body.iterator();
        }

        JsonNode next(Predicate<JsonNode> wanted) {
            while (true) {
                String line = lines.next();
                if (line.startsWith("id: ")) id = line.substring(4);
                if (!line.startsWith("data: ")) continue;
                JsonNode data = JsonMapper.shared().readTree(line.substring(6));
                if (wanted.test(data)) return data;
            }
        }

        JsonNode nextRows() {
            return next(event -> !event.get("rows").isEmpty());
        }

        @Override
        public void close() {
            body.close();
        }
    }

    @BeforeAll
    static void deploy() throws IOException {
        run("job", "deploy", LedgerJob.writeJar(Notes.class, folder.resolve("notes.jar")), "--name", "notes")
                .json();
    }

    @Test
    void aJavaWatchGivesAllRowsAndThenOnlyThoseWhoseChosenFieldsChange() throws IOException {
        var counts = Selection.of("notes", "count");
        try (Tidetable client = cluster.connect();
                Watch watch =
                        client.session().watch(new ReadSet().add(counts, "ann").add(counts, "bob"))) {
            Session writer = client.session();
            assertThat(watch.next().changes()).hasSize(2).allMatch(change -> change.row() == null);

            writer.update(Update.of("notes", "bob").add("count", 2));
            Watch.Change made = nextChanges(watch).getFirst();
            assertThat(made.place()).isOne();
            assertThat(made.row().getLong("count")).isEqualTo(2);

            writer.update(Update.of("notes", "bob").set("text", "unwatched"));
            writer.update(Update.of("notes", "ann").add("count", 1));
            assertThat(nextChanges(watch)).extracting(Watch.Change::place).containsExactly(0);

            writer.update(Update.of("notes", "bob").delete());
            assertThat(nextChanges(watch)).singleElement().matches(change -> change.row() == null);
        }
    }

    @Test
    void closingTheClientOrTheWatchEndsTheWait() throws IOException {
        var reads = new ReadSet().add(Selection.all("totals"), "nobody");
        CompletableFuture<?> orphaned;
        try (Tidetable client = cluster.connect()) {
            Watch closed = client.session().watch(reads);
            closed.close();
            assertThatThrownBy(closed::next).hasMessageContaining("closed");
            Watch watch = client.session().watch(reads);
            watch.next();
            orphaned = CompletableFuture.runAsync(() -> nextChanges(watch));
        }
        assertThatThrownBy(orphaned::join).hasMessageContaining("closed");
    }

    @Test
    void textCannotForgeAnEvent() throws IOException {
        String forged = "x\n\ndata: {}\r\nid: 1";
        try (Tidetable client = cluster.connect();
                var events = new Events(node(0), "/v1/watch?key=notes:a%0Ab:c&key=notes:other", "")) {
            assertThat(events.nextRows().get("rows")).hasSize(2);
            client.session().update(Update.of("notes", "a\nb:c").set("text", forged));

            JsonNode rows = events.nextRows().get("rows");

            assertThat(rows).hasSize(1);
            assertThat(rows.at("/0/table").asString()).isEqualTo("notes");
            assertThat(rows.at("/0/key").asString()).isEqualTo("a\nb:c");
            assertThat(rows.at("/0/row/text").asString()).isEqualTo(forged);
        }
    }

    @Test
    void badWatchesGetAStatusAndTheCause() {
        assertThat(refusal("")).startsWith("400").contains("key=TABLE:KEY");
        assertThat(refusal("?key=totals")).startsWith("400").contains("no colon");
        assertThat(refusal("?key=totls:a")).startsWith("400").contains("totls");
        assertThat(refusal("?key=totals:a&fields=smu")).startsWith("400").contains("smu");
        assertThat(refusal("?key=totals:a&key=notes:a")).startsWith("400").contains("Jobs share no epoch");
        assertThat(refusal("?" + "key=notes:a&".repeat(1001))).startsWith("400").contains("1 to 1000");
    }

    @Test
    void aPushedOutputResumesAfterItsLastEventOnAnotherNode() throws IOException {
        String id;
        try (var events = new Events(node(1), "/v1/outputs/posted", "")) {
            run("ingest", file("author\ncy\n"), "--job", "notes").json();
            assertThat(events.next(page -> !page.get("records").isEmpty()).findValuesAsString("key"))
                    .containsExactly("cy");
            id = events.id;
        }
        run("ingest", file("author\ndi\n"), "--job", "notes").json();
        try (var events = new Events(node(2), "/v1/outputs/posted", id)) {
            assertThat(events.next(page -> !page.get("records").isEmpty()).findValuesAsString("key"))
                    .containsExactly("di");
        }
    }

    @Test
    void aRedisWatchBlocksUntilTheRowsDifferFromItsTagOnAnyNode() {
        List<?> first = watchByRedis(0, "-", 30);
        String tag = text(first.get(0));
        assertThat((List<?>) first.get(3)).singleElement().isNull();
        assertThat((List<?>) watchByRedis(1, tag, 1).get(3)).singleElement().isNull();

        var blocked = CompletableFuture.supplyAsync(() -> {
            List<?> reply = first;
            while (((List<?>) reply.get(3)).getFirst() == null) reply = watchByRedis(2, text(reply.get(0)), 30);
            return reply;
        });
        run("update", "notes", "eve", "--add", "count=7").json();

        List<?> row = (List<?>) ((List<?>) blocked.join().get(3)).getFirst();
        assertThat(row.stream().map(WatchTest::text)).containsSequence("count", "7");
        assertThat(text(blocked.join().get(0))).isNotEqualTo(tag);
    }

    @Test
    void aRedisWatchEndsWhenItsClientClosesItsSide() throws IOException {
        var address = node(0).address().resp();
        try (var socket = new Socket(address.host(), address.port())) {
            socket.setSoTimeout(25_000);
            var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            socket.getOutputStream().write(watchCommand("-"));
            String tag = replies.lines().skip(2).findFirst().orElseThrow();
            socket.getOutputStream().write(watchCommand(tag));
            socket.shutdownOutput();

            assertThat(replies.lines().filter("*4"::equals).count()).isOne();
        }
    }

    private static byte[] watchCommand(String tag) {
        return "*4\r\n$8\r\nTT.WATCH\r\n$%d\r\n%s\r\n$2\r\n30\r\n$9\r\nnotes:gus\r\n"
                .formatted(tag.length(), tag)
                .getBytes(UTF_8);
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void watchesGoOnThroughTheControllersDeathAndNeverGoBack() throws IOException {
        String controller = run("status").json().get("controller").asString();
        LocalNode doomed = cluster.nodes().stream()
                .filter(node -> node.id().equals(controller))
                .findFirst()
                .orElseThrow();
        LocalNode other = node(doomed.id().equals(node(0).id()) ? 1 : 0);
        var reads = new ReadSet();
        var target = new StringBuilder("/v1/watch?fields=sum");
        for (int key = 0; key < 30; key++) {
            reads.add(Selection.of("totals", "sum"), "k" + key);
            target.append("&key=totals:k").append(key);
        }
        try (Tidetable client = cluster.connect();
                Watch watch = client.session().watch(reads);
                var events = new Events(doomed, target.toString(), "")) {
            long epoch = watch.next().epoch();
            client.session().update(Update.of("totals", "k0").add("sum", 1));
            long pushed = events.next(event -> event.at("/rows/0/row/sum").asLong(0) == 1)
                    .get("epoch")
                    .asLong();

            doomed.kill();
            for (int key = 0; key < reads.size(); key++)
                client.session().update(Update.of("totals", "k" + key).set("sum", 5));

            List<Integer> places = new ArrayList<>();
            while (places.size() < reads.size()) {
                Watch.Event event = watch.next();
                assertThat(event.epoch()).isGreaterThanOrEqualTo(epoch);
                epoch = event.epoch();
                for (Watch.Change change : event.changes())
                    if (change.row().getLong("sum") == 5) places.add(change.place());
            }
            assertThat(places).doesNotHaveDuplicates();
            try (var resumed = new Events(other, target.toString(), events.id)) {
                JsonNode all = resumed.nextRows();
                assertThat(all.get("epoch").asLong()).isGreaterThan(pushed);
                assertThat(all.findValuesAsString("sum")).hasSize(30).containsOnly("5");
            }
        }
        cluster.revive();
    }

    @Test
    @Order(Integer.MAX_VALUE - 2)
    void aWatchSaysStaleInAnOutageWithoutWaitingForItsReadToFail() throws IOException {
        try (Tidetable client = cluster.connect();
                Watch watch = client.session()
                        .withTimeout(Duration.ofHours(1))
                        .watch(new ReadSet().add(Selection.all("totals"), "hal"))) {
            client.session().update(Update.of("totals", "hal").set("sum", 1));
            for (Watch.Event event = watch.next(); event.stale(); ) event = watch.next();

            cluster.stop();
            for (Watch.Event event = watch.next(); !event.stale(); ) event = watch.next();
            cluster.revive();
            client.session()
                    .withTimeout(Duration.ofMinutes(1))
                    .update(Update.of("totals", "hal").set("sum", 2));

            assertThat(Stream.generate(watch::next)
                            .flatMap(event -> event.changes().stream())
                            .filter(change -> change.row() != null)
                            .map(change -> change.row().getLong("sum"))
                            .filter(sum -> sum > 1)
                            .findFirst())
                    .hasValue(2L);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aWatchOfARemovedJobEndsWithTheCause() {
        try (var events = new Events(node(3), "/v1/watch?key=notes:fay", "")) {
            events.nextRows();
            run("job", "remove", "notes").json();

            assertThat(events.next(event -> event.has("error")).get("message").asString())
                    .contains("notes");
        }
    }

    private static List<Watch.Change> nextChanges(Watch watch) {
        return Stream.generate(watch::next)
                .map(Watch.Event::changes)
                .filter(changes -> !changes.isEmpty())
                .findFirst()
                .orElseThrow();
    }

    private static LocalNode node(int number) {
        return cluster.nodes().get(number);
    }

    private static String refusal(String query) {
        var request =
                HttpRequest.newBuilder(URI.create("http://" + node(0).address().http() + "/v1/watch" + query));
        var response = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return response.statusCode() + " " + response.body();
    }

    private static List<?> watchByRedis(int node, String tag, int seconds) {
        var address = node(node).address().resp();
        try (var jedis = new Jedis(address.host(), address.port(), 60_000)) {
            return (List<?>) jedis.sendCommand(() -> "TT.WATCH".getBytes(UTF_8), tag, "" + seconds, "notes:eve");
        }
    }

    private static String text(Object bulk) {
        return new String((byte[]) bulk, UTF_8);
    }
}
