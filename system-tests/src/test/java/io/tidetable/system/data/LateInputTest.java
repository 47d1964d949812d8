package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Row;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.PlaysJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Refusal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How each kind of sender learns that the watermark has refused its batch, and how it overrules that. */
@Timeout(180)
class LateInputTest {
    private static final long DAY = Duration.ofDays(1).toMillis();

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Tidetable client;

    /** Each clock waits ten seconds when its input starts, so they start together. */
    @BeforeAll
    @Timeout(180)
    static void moveTheClocks() throws Exception {
        Path jar = LedgerJob.writeJar(PlaysJob.class, folder.resolve("plays.jar"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                LocalCluster.Options.DEFAULTS.with("partitions", 8).with("job", jar));
        client = cluster.connect();
        assertThat(post("fast", 0, "", 9000).statusCode()).isEqualTo(200);
        Futures.await(client.send("fast", 0, batch("producers", 9000)));
        try (Producer producer = client.producer(ProducerOptions.of("producers").withStream("closed", 0))) {
            var _ = producer.send(batch("producers", 1000));
        }
        Futures.await(client.send("fast", 0, batch("files", 9000)));
        ingest("finished", lines(1000)).json();
        for (String source : List.of("posts", "producers", "files")) awaitClock(source, 9000);
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void aPost() throws Exception {
        HttpResponse<String> late = post("slow", 0, "", 2000, 9500);
        assertThat(late.statusCode()).isEqualTo(422);
        assertThat(late.body()).contains("\"late\"", "&accept=late");
        HttpResponse<String> leap = post("fast", 1, "&accept=late", 9001, 5 * DAY);
        assertThat(leap.statusCode()).isEqualTo(422);
        assertThat(leap.body()).contains("\"leap\"", "&accept=leap");
        assertThat(post("slow", 0, "&accept=all", 2000).statusCode()).isEqualTo(400);
        assertThat(Futures.await(client.position("posts", "slow"))).isZero();

        assertThat(post("slow", 0, "&accept=late,leap", 2000, 9500, 5 * DAY).statusCode())
                .isEqualTo(200);
        assertThat(post("fast", 1, "&accept=leap", 9001, 5 * DAY).statusCode()).isEqualTo(200);
        awaitClock("posts", 5 * DAY);
        assertThat(field("posts_counts", "ann", "plays")).isEqualTo(5);
        assertThat(Run.on(cluster, "dead-letters", "list").json().toString()).containsOnlyOnce("count_posts_wait\",");
    }

    @Test
    void aProducer() throws Exception {
        var options = ProducerOptions.of("producers").withStream("closed", 1);
        try (Producer producer = client.producer(options)) {
            var refused = producer.send(batch("producers", 2000));
            var behindIt = producer.send(batch("producers", 9500));
            assertThatThrownBy(producer::flush)
                    .isInstanceOfSatisfying(
                            RefusedException.class, e -> assertThat(e.reason()).isEqualTo(Refusal.LATE));
            assertThat(refused).isCompletedExceptionally();
            assertThat(behindIt).isCompletedExceptionally();
        }
        try (Producer producer = client.producer(options)) {
            Futures.await(producer.send(batch("producers", 2000).acceptLate(true)));
        }
        assertThat(Futures.await(client.position("producers", "closed"))).isEqualTo(2);
    }

    @Test
    void aFile() throws Exception {
        assertThat(ingest("late", lines(2000, 9500)).error()).contains("are late", "--accept-late");
        assertThat(ingest("late", lines(2000, 9500), "--accept-late")
                        .json()
                        .get("applied")
                        .asLong())
                .isEqualTo(2);
        assertThat(ingest("leap", lines(9600, 9700, 5 * DAY)).error()).contains("end in a leap", "--accept-leap");
        assertThat(ingest("leap", lines(9600, 9700, 5 * DAY), "--accept-leap")
                        .json()
                        .get("applied")
                        .asLong())
                .isEqualTo(3);
        aSecondTryOnStandardInputGoesOnOnlyAsTold();
    }

    /** The leap refuses only the last of several batches. */
    private static void aSecondTryOnStandardInputGoesOnOnlyAsTold() throws IOException {
        String input =
                lines(LongStream.range(5 * DAY + 1, 5 * DAY + 300).toArray()).replace("}", " ".repeat(5000) + "}")
                        + lines(9 * DAY);
        assertThat(pipe(input).error()).contains("end in a leap");
        String refusal = pipe(input, "--accept-leap", "--accept-late").error();
        assertThat(refusal).contains("has not finished", "Nothing was applied");
        Path file = Files.writeString(Files.createTempFile(folder, "input", ""), input);
        for (Run other : List.of(
                Run.on(cluster, "ingest", file, "--source=files", "--accept-leap", "--accept-late"),
                pipe(input, "--accept-leap", "--accept-late", "--stream", "second try"),
                pipe(lines(5 * DAY + 1).replace("}", " ".repeat(5000) + "}"), "--accept-late")))
            assertThat(other.error()).isEqualTo(refusal);
        String stream = refusal.replaceAll("(?s).*--stream (\\S+).*", "$1");
        var rest =
                pipe(input, "--accept-leap", "--finished", "--stream", stream).json();
        assertThat(rest.get("already_committed").asInt()).isPositive();
        assertThat(rest.get("events").asInt()).isEqualTo(300);
        assertThat(pipe(input).err()).as("a new input").doesNotContain("has not finished");
    }

    private static Run pipe(String input, String... flags) {
        InputStream usual = System.in;
        System.setIn(new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)));
        try {
            return Run.on(
                    cluster,
                    Stream.concat(Stream.of("ingest", "-", "--source=files"), Stream.of(flags))
                            .toArray());
        } finally {
            System.setIn(usual);
        }
    }

    /** It allows a quarter of the epochs for which the clock waits for a silent stream, so one that has finished must not hold it. */
    private static void awaitClock(String source, long time) throws InterruptedException {
        Session session = client.session();
        session.sync();
        long first = session.get(source + "_time", "now").epoch();
        while (field(source + "_time", "now", "time") < time) {
            assertThat(session.get(source + "_time", "now").epoch()).isLessThan(first + 30);
            Thread.sleep(100);
        }
    }

    private static long field(String table, String key, String field) {
        Session session = client.session();
        session.sync();
        Row row = session.get(table, key).row();
        return row == null ? 0 : row.getLong(field);
    }

    private static EventBatch batch(String source, long time) {
        var batch = new EventBatch(client.source(source));
        batch.setString(0, "ann").setLong(1, time).endEvent();
        return batch;
    }

    private static String lines(long... times) {
        return LongStream.of(times)
                .mapToObj("{\"user\": \"ann\", \"at\": %d}\n"::formatted)
                .collect(Collectors.joining());
    }

    private static Run ingest(String name, String lines, String... flags) throws IOException {
        Path file = Files.writeString(folder.resolve(name + ".jsonl"), lines);
        return flags.length == 0
                ? Run.on(cluster, "ingest", file, "--source", "files")
                : Run.on(cluster, "ingest", file, "--source", "files", flags[0]);
    }

    private static HttpResponse<String> post(String stream, long offset, String accept, long... times)
            throws IOException, InterruptedException {
        var address = URI.create("http://%s/v1/sources/posts/events?stream=%s&offset=%d%s"
                .formatted(cluster.nodes().getLast().address().http(), stream, offset, accept));
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(address)
                            .POST(HttpRequest.BodyPublishers.ofString(lines(times)))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
