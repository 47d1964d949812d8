package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.Erasure;
import io.tidetable.client.EventBatch;
import io.tidetable.client.RowKey;
import io.tidetable.client.Saved;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.Update;
import io.tidetable.core.idempotency.RowTag;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import tools.jackson.databind.JsonNode;

/** An erasure waits for what it may not remove, since others were promised it. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PendingErasureTest extends LedgerCluster {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final long LATENESS_MILLIS = 1000;
    /** The job throws on a view whose time ends so. */
    private static final long UNPLAYABLE = 999;

    private static final StringBuilder VIEWS = new StringBuilder("user,video,at\n");
    private static long clock = 1_000_000;

    /** A view waits for the watermark under its video, and is then counted for its viewer and sent to an output. */
    public static final class Views implements Job {
        @Override
        public void define(JobBuilder job) {
            var views = job.source("views");
            var user = views.key("user");
            var video = views.key("video");
            var at = views.integer("at");
            var videos = job.table("videos");
            var plays = videos.integer("plays");
            var totals = job.table("totals");
            var sum = totals.integer("sum");
            var played = views.keyBy(video)
                    .inEventTime(
                            views.eventTime(at, Duration.ofMillis(LATENESS_MILLIS))
                                    .waitForStreams(Duration.ZERO),
                            at)
                    .fold("play", videos, (view, row, context) -> {
                        if (view.get(at) % 10_000 == UNPLAYABLE) throw new IllegalStateException("cannot play");
                        row.add(plays, 1);
                        context.emit(view);
                    });
            played.keyBy(user).fold("count", totals, (_, row, _) -> row.add(sum, 1));
            var seen = job.output("seen", Duration.ofSeconds(15));
            played.sendTo(seen, (view, record) -> record.set(seen.key(), view, user));
        }
    }

    @BeforeAll
    static void deploy() throws IOException {
        run("job", "deploy", LedgerJob.writeJar(Views.class, folder.resolve("views.jar")))
                .json();
    }

    @Test
    void itWaitsForARecordUnderAnotherKeyAndThenForTheOutputAndEndsWithoutItsCaller() throws IOException {
        view("~alice-forgotten", "cats");
        JsonNode begun = run("erase", "totals", "~alice-forgotten", "--no-wait").json();
        assertThat(begun.get("gone").asBoolean()).isFalse();
        assertThat(begun.get("waits_for").toString()).contains("videos:held:play");

        passTheClock();
        await().atMost(LONG)
                .until(() -> progress(begun).get("waits_for").toString().contains("output:seen"));
        await().atMost(LONG).until(() -> progress(begun).get("gone").asBoolean());

        assertThat(row("~alice-forgotten").isNull()).isTrue();
        assertThat(EraseCommandTest.filesWith(cluster.dir(), "alice-forgotten")).isEmpty();
        assertThat(run("get", "videos", "cats").json().at("/rows/0/plays").asLong())
                .isOne();
    }

    @Test
    void itAsksAboutATableInWhichAWaitingRecordMakesARow() throws IOException {
        view("&erin-forgotten", "owls");
        JsonNode begun = run("erase", "videos", "&erin-forgotten", "--no-wait").json();
        assertThat(begun.get("kept_in")).isEmpty();

        passTheClock();
        await().atMost(LONG).until(() -> advance(begun).get("undecided").toString(), "[\"totals\"]"::equals);

        run("erase", "totals", "&erin-forgotten", "--resume", begun.get("erasure"))
                .json();
        assertThat(EraseCommandTest.filesWith(cluster.dir(), "erin-forgotten")).isEmpty();
    }

    @Test
    void itWaitsForTheDeadLetterThatAWaitingRecordBecomes() throws IOException {
        view("%dave-forgotten", "mice", UNPLAYABLE);
        JsonNode begun = run("erase", "videos", "%dave-forgotten", "--no-wait").json();
        assertThat(begun.get("kept_letters")).isEmpty();

        passTheClock();
        await().atMost(LONG)
                .until(() -> !advance(begun).get("waits_for").toString().contains("videos:held:play"));

        String letter = run("dead-letters", "list").json().findValue("key").asString();
        assertThat(progress(begun).get("waits_for").toString()).contains(letter);
        run("update", "dead_letters", letter, "--delete").json();
        await().atMost(LONG).until(() -> advance(begun).get("gone").asBoolean());
        assertThat(EraseCommandTest.filesWith(cluster.dir(), "dave-forgotten")).isEmpty();
    }

    /** The clock passes one viewer's record in each epoch, so some record is folded at each step of the erasures. */
    @Test
    @Order(Integer.MAX_VALUE) // The erasures that it leaves pending would delay the other tests'.
    void aRecordThatIsFoldedDuringTheErasureDoesNotBringItsRowBack() throws Exception {
        List<RowKey> viewers = IntStream.range(0, 12)
                .mapToObj(i -> RowKey.of("totals", "racer" + i))
                .toList();
        try (Tidetable client = cluster.connect();
                var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            long first = clock += 10_000;
            var waiting = new EventBatch(client.source("views"));
            for (int i = 0; i < viewers.size(); i++) addView(waiting, "racer" + i, first + i);
            client.send("race", 0, waiting).get();

            var begun = viewers.stream()
                    .map(viewer -> callers.submit(() -> client.erase(List.of(viewer))))
                    .toList();
            for (int i = 0; i <= viewers.size(); i++) {
                var tick = new EventBatch(client.source("views"));
                addView(tick, "bob", first + LATENESS_MILLIS + i);
                client.send("race", viewers.size() + i, tick).get();
            }
            List<RowKey> notErasedAgain = new ArrayList<>();
            for (int i = 0; i < viewers.size(); i++)
                if (!begun.get(i).get().waitsFor().toString().contains("videos:held:play"))
                    notErasedAgain.add(viewers.get(i));

            Session session = client.session();
            session.sync();
            assertThat(notErasedAgain)
                    .isNotEmpty()
                    .allMatch(viewer -> session.get(viewer).row() == null);
        }
    }

    private static void addView(EventBatch batch, String user, long at) {
        batch.setString(0, user).setString(1, "races").setLong(2, at).endEvent();
    }

    @Test
    void aNewControllerKnowsWhatItWaitsForAndAsksForItsKeys() throws IOException {
        view("^carol-forgotten", "dogs");
        JsonNode begun = run("erase", "totals", "^carol-forgotten", "--no-wait").json();
        JsonNode number = begun.get("erasure");
        String controller = run("status").json().get("controller").asString();
        for (var node : cluster.nodes()) if (node.id().equals(controller)) node.kill();
        cluster.revive();
        await().atMost(LONG).until(() -> progress(begun).get("needs_keys").asBoolean());
        assertThat(run("erase", "totals", "^other", "--resume", number, "--no-wait")
                        .error())
                .contains("do not name these keys");
        passTheClock();
        await().atMost(LONG).until(() -> !row("^carol-forgotten").isNull());

        assertThat(progress(begun).get("gone").asBoolean()).isFalse();
        assertThat(run("status").toString()).contains("needs its keys again");
        assertThat(run("erase", "--resume", number).error()).contains("erase TABLES KEYS --resume " + number);
        assertThat(run("erase", "totals", "a", "b", "--resume", number).error()).contains("the same tables and keys");
        assertThat(run("erase", "totals", "^carol-forgottne", "--resume", number)
                        .error())
                .as("once no waiting record can show the mistake")
                .contains("other keys or tables");
        assertThat(run("erase", "videos", "^carol-forgotten", "--resume", number)
                        .error())
                .contains("other keys or tables");
        JsonNode ended =
                run("erase", "totals", "^carol-forgotten", "--resume", number).json();

        assertThat(ended.get("gone").asBoolean()).isTrue();
        assertThat(row("^carol-forgotten").isNull()).isTrue();
        assertThat(EraseCommandTest.filesWith(cluster.dir(), "carol-forgotten")).isEmpty();
    }

    @Test
    void itWaitsForTheIdOfAnUpdateUnderTheCallersOwnKeyAndLeavesNoHashOfIt() throws IOException {
        Update update = Update.of("totals", "#hashed").add("sum", 1).withKey("order-1");
        var options = LocalCluster.Options.DEFAULTS
                .with("partitions", 16)
                .with("job", jar)
                .with("interval", "100ms")
                .with("key-lifetime", "20s");
        try (LocalCluster idle = LocalCluster.start(folder.resolve("idle"), options);
                Tidetable client = idle.connect()) {
            Saved first = client.session().update(update);
            Erasure erasure = client.erase(List.of(update.row()));
            assertThat(erasure.waitsFor()).singleElement().asString().contains("request ids");
            assertThat(client.session().update(update).position()).isEqualTo(first.position());
            await().atMost(LONG)
                    .until(() -> !filesWith(
                                    idle, update.identity().orElseThrow().high())
                            .isEmpty());

            await().atMost(LONG).until(() -> client.erasure(erasure.number()).gone());

            assertThat(filesWith(idle, update.identity().orElseThrow().high())).isEmpty();
            byte[] body = RowUpdate.CODEC.encode(update.resolve(client.table("totals")));
            assertThat(filesWith(idle, Partitioning.hash(body, 0, body.length))).isEmpty();
            assertThat(Run.on(idle, "get", "totals", "#hashed", "--sync")
                            .json()
                            .at("/rows/0")
                            .isNull())
                    .isTrue();
            assertThat(filesWith(idle, RowTag.of("totals", RowUpdate.keyHash(body))))
                    .isEmpty();
            assertThatThrownBy(() -> client.session().update(update)).hasMessageContaining("before an erasure");
        }
    }

    private static List<Path> filesWith(LocalCluster nodes, long hash) throws IOException {
        return EraseCommandTest.filesWith(
                nodes.dir(),
                new String(ByteBuffer.allocate(Long.BYTES).putLong(hash).array(), ISO_8859_1));
    }

    private static JsonNode progress(JsonNode begun) {
        return run("erase", "--resume", begun.get("erasure"), "--no-wait").json();
    }

    /** Takes the controller's next step now, since the controller rests for a long time after a slow one. */
    private static JsonNode advance(JsonNode begun) throws IOException {
        try (Tidetable client = cluster.connect()) {
            client.admin().advanceErasures();
        }
        return progress(begun);
    }

    private static void passTheClock() throws IOException {
        view("bob", "birds");
        view("bob", "birds");
    }

    private static void view(String user, String video) throws IOException {
        view(user, video, 0);
    }

    private static void view(String user, String video, long extraMillis) throws IOException {
        clock += 10_000;
        VIEWS.append("%s,%s,%d\n".formatted(user, video, clock + extraMillis));
        run("ingest", file(VIEWS.toString()), "--stream", "views").json();
    }
}
