package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.client.EventBatch;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputPage;
import io.tidetable.client.Producer;
import io.tidetable.client.Query;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.Update;
import io.tidetable.client.json.OutputJson;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Duty;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.catalog.DroppedTables;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Senders and commands that outlive a deploy, a rollback or a table's drop. The job is a named one, which has a process of its own. */
@Timeout(300)
class ChangingAJobTest {
    /** More than a command deletes at once, so that rows are left when it first reports progress. */
    private static final int MANY_ROWS = 60_000;

    /** The parameter "field" names the source's number, and "table" names a second table, if there is to be one. */
    public static final class Plays implements Job {
        @Override
        public void define(JobBuilder job) {
            var plays = job.source("plays");
            var byViewer = plays.keyBy(plays.key("viewer"));
            plays.optional(plays.integer("optional"));
            plays.ignores("trace");
            var watched = plays.integer(job.parameter("field", "watch_ms"), job.intParameter("least", 0));
            var viewers = job.table("viewers");
            var total = viewers.integer("total");
            byViewer.fold("add", viewers, (play, row, _) -> row.add(total, play.get(watched)));
            if (job.parameter("table", "none").equals("none")) return;
            var counts = job.table(job.parameter("table", "none"));
            var count = counts.integer("count");
            byViewer.fold("count", counts, (_, row, _) -> row.add(count, 1));
        }
    }

    /** The job main. It has a watermark, and an output with one field. */
    public static final class Bans implements Job {
        @Override
        public void define(JobBuilder job) {
            var watch = job.source(job.parameter("source", "watch"));
            var viewer = watch.key("viewer");
            watch.eventTime(watch.integer("at"), Duration.ofSeconds(5));
            var bans = job.output(job.parameter("output", "bans"), Duration.ofMinutes(10));
            var banned = bans.bool(job.parameter("field", "banned"));
            watch.sendTo(bans, (event, ban) -> {
                ban.set(bans.key(), event, viewer);
                ban.set(banned, true);
            });
        }
    }

    @TempDir
    private static Path folder;

    private static LocalCluster nodes;
    private static Tidetable cluster;
    private static Tidetable job;
    private static HttpClient http;

    @BeforeAll
    static void start() throws IOException {
        nodes = LocalCluster.start(
                folder.resolve("cluster"),
                LocalCluster.Options.DEFAULTS
                        .with("partitions", 8)
                        .with("memory-limit", "4GiB")
                        .with("workers", 2)
                        .with("job", LedgerJob.writeJar(Bans.class, folder.resolve("bans.jar"))));
        deploy(LedgerJob.writeJar(Plays.class, folder.resolve("plays.jar")), "--partitions=4");
        cluster = Tidetable.connect(nodes.clientOptions().withTimeout(Duration.ofSeconds(60)));
        job = cluster.job("plays");
        http = HttpClient.newHttpClient();
    }

    /** Each test starts without a second table. */
    @AfterEach
    void undeclareAll() {
        job.refresh().join();
        job.map().catalog().duties().stream()
                .map(Duty::name)
                .filter(table -> !table.equals("viewers"))
                .forEach(ChangingAJobTest::undeclare);
    }

    @AfterAll
    static void stop() throws IOException {
        http.close();
        cluster.close();
        nodes.close();
    }

    @Test
    void aRefusedRollbackPrintsTheCommandToRun() {
        declare("bills");
        assertThat(run("job", "rollback", "plays").error())
                .contains("tidetable job rollback plays --dir ")
                .endsWith(" --drop writers:bills\n");
        run("job", "rollback", "plays", "--drop", "writers:bills").json();
    }

    @Test
    void anImportThatOutlivesItsTableIsRefused() {
        declare("imported");
        Producer producer = job.producer("import:imported");
        undeclare("imported");
        run("table", "drop", "imported").json();
        declare("imported");

        assertThatThrownBy(() -> send(producer, producer.newBatch().set(0, "ann")))
                .hasMessageContaining("has been dropped");
    }

    @Test
    void aDropLeavesTheTableThatARollbackBringsBackMeanwhile() {
        fill("revived");
        undeclare("revived");
        long freed = job.admin().dropTable("revived", once(() -> {
            run("job", "rollback", "plays").json();
            writeSome("revived");
        }));

        assertThat(freed).isEqualTo(MANY_ROWS);
        assertThat(rowsOf("revived")).isEqualTo(100);
    }

    @Test
    void aDeleteStopsWhenItsTableIsMadeAnew() {
        fill("remade");
        undeclare("remade");
        LongConsumer remake = once(() -> {
            // The deletes that are under way end first, so that the next ones meet the new table.
            job.session().sync();
            run("table", "drop", "remade").json();
            declare("remade");
            writeSome("remade");
        });

        assertThatThrownBy(() -> job.admin().deleteRows("remade", List.of(), remake))
                .isInstanceOf(TidetableException.class);
        assertThat(rowsOf("remade")).isEqualTo(100);
    }

    @Test
    void aDropThatWasCutShortCanBeRunAgain() {
        fill("notes");
        undeclare("notes");
        assertThatThrownBy(() -> job.admin().dropTable("notes", _ -> {
                    throw new IllegalStateException("killed");
                }))
                .hasMessage("killed");
        String remains = DroppedTables.remainsOf(job.map().catalog(), "notes").getFirst();
        assertThat(rowsOf(remains)).isPositive();

        run("table", "drop", "notes").json();
        assertThat(rowsOf(remains)).isZero();
    }

    @Test
    void postsWithAReplacedFieldAreRefusedAfterADeployAndAfterItsRollback() throws Exception {
        replaceField("a");
        assertThat(post("resent", "\"a\":1")).isEqualTo(200);
        replaceField("b");
        assertThat(post("old", "\"a\":1")).isEqualTo(400);
        assertThat(post("resent", "\"a\":1")).isEqualTo(200);
        assertThat(post("both", "\"a\":1,\"b\":1")).isEqualTo(200);
        assertThat(post("null", "\"a\":1,\"b\":null")).isEqualTo(400);
        assertThat(post("zero", "\"a\":1,\"b\":0")).isEqualTo(200);

        assertThat(post("unfit", "\"a\":{\"x\":[1]},\"b\":1")).isEqualTo(200);

        run("job", "rollback", "plays").json();
        assertThat(post("moved", "\"b\":1")).isEqualTo(400);
        assertThat(post("moved", "\"a\":1")).isEqualTo(200);
    }

    @Test
    void eventsThatAreOnTheirWayAtAReplacementCountOrAreRefused() {
        replaceField("e");
        job.refresh().join();
        Schema plays = job.source("plays");
        var renamed = CompletableFuture.runAsync(() -> replaceField("f"));
        List<CompletableFuture<Integer>> acknowledged = new ArrayList<>();
        while (!renamed.isDone()) {
            var event = new EventBatch(plays).set(0, "under way").set(plays.field("e"), 1);
            event.endEvent();
            acknowledged.add(
                    job.send("way" + acknowledged.size(), 0, event).handle((_, failure) -> failure == null ? 1 : 0));
            LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        }
        renamed.join();
        long total = acknowledged.stream().mapToLong(CompletableFuture::join).sum();
        var session = job.session();
        session.sync();
        assertThat(Optional.ofNullable(session.get("viewers", "under way").row())
                        .map(row -> row.getLong("total"))
                        .orElse(0L))
                .isEqualTo(total);
    }

    @Test
    void filesAndProducersWithAReplacedFieldAreRefused() throws IOException {
        replaceField("c");
        job.refresh().join();
        Producer producer = job.producer("plays");
        EventBatch event =
                producer.newBatch().set(0, "ann").set(job.source("plays").field("c"), 5);
        replaceField("d");
        assertThatThrownBy(() -> send(producer, event)).hasMessageContaining("no longer reads 'c'");

        Path csv = Files.writeString(folder.resolve("old.csv"), "viewer,c\nann,5\n");
        Path json = Files.writeString(folder.resolve("old.jsonl"), "{\"viewer\":\"ann\",\"c\":7}\n");
        assertThat(run("ingest", csv, "--job=plays").error()).contains("no longer reads 'c'");
        assertThat(run("ingest", json, "--job=plays").error()).contains("no longer reads 'c'");
        run("ingest", csv, "--job=plays", "--column=d=c").json();
        run("ingest", json, "--job=plays", "--missing=d").json();
        Path both = Files.writeString(folder.resolve("both.csv"), "viewer,c,d\nann,9,\nann,SPRING,20\n");
        assertThat(run("ingest", both, "--job=plays").error()).contains("line 2", "no longer reads 'c'");
        run("ingest", both, "--job=plays", "--missing=d").json();
        var session = job.session();
        session.sync();
        assertThat(session.get("viewers", "ann").row().getLong("total")).isEqualTo(25);
    }

    @Test
    void aRenamedFieldGetsItsValuesFromEveryWayInAlsoAfterARollback() throws Exception {
        replaceField("old");
        job.refresh().join();
        Producer producer = job.producer("plays");
        EventBatch event =
                producer.newBatch().set(0, "renamed").set(job.source("plays").field("old"), 1);
        assertThat(run("job", "deploy", "--name=plays", "--param=field=new").error())
                .contains("--renamed plays.old=NEW", "--drop field:plays.old");
        deploy("--param=field=new", "--renamed=plays.old=new");

        send(producer, event);
        assertThat(post("former", "renamed", "\"old\":20,\"trace\":{\"span\":[1]}"))
                .isEqualTo(200);
        run(
                        "ingest",
                        Files.writeString(folder.resolve("former.csv"), "viewer,old,more\nrenamed,300,1\n"),
                        "--job=plays")
                .json();
        run(
                        "ingest",
                        Files.writeString(folder.resolve("former.jsonl"), "{\"viewer\":\"renamed\",\"old\":4000}\n"),
                        "--job=plays")
                .json();
        assertThat(post("words", "renamed", "\"old\":\"many\"")).isEqualTo(400);
        run("job", "rollback", "plays").json();
        assertThat(run("job", "show", "plays").json().toString())
                .contains("plays.new is renamed to old", "plays.trace is ignored");
        assertThat(post("later", "renamed", "\"new\":50000")).isEqualTo(200);

        var session = job.session();
        session.sync();
        assertThat(session.get("viewers", "renamed").row().getLong("total")).isEqualTo(54_321);
    }

    @Test
    void aPortGoesByANewRuleAtOnce() throws Exception {
        replaceField("e");
        assertThat(post("before", "\"e\":0")).isEqualTo(200);
        deploy("--param=least=1");
        assertThat(post("after", "\"e\":0")).isEqualTo(400);
        deploy("--param=least=0");
    }

    @Test
    void noTableMayShareItsNameWithAWatermarkOfMain() {
        assertThat(run("job", "deploy", "--name=plays", "--param=table=watch_time")
                        .error())
                .contains("'watch_time' is taken by job 'main'");
        declare("view_time");
        assertThat(run("job", "deploy", "--param=source=view").error()).contains("'view_time' is taken by job 'plays'");
    }

    @Test
    void anOutputsRecordShowsOnlyTheFieldsThatItWasGiven() {
        for (String field : List.of("banned", "is_banned")) {
            run("job", "deploy", "--param=field=" + field).json();
            var event = new EventBatch(cluster.source("watch")).set(0, "ann");
            event.endEvent();
            cluster.send(field, 0, event).join();
        }
        run("job", "rollback", "main").json();
        cluster.session().sync();

        OutputPage page = cluster.readOutput("bans", OutputCursor.oldest(), 10, Duration.ZERO);
        assertThat(new String(OutputJson.lines(page, Long.MAX_VALUE), StandardCharsets.UTF_8))
                .contains("{\"key\":\"ann\",\"banned\":true}", "{\"key\":\"ann\",\"is_banned\":true}");
    }

    private static void replaceField(String name) {
        String running = job.admin().job().job().parameters().stream()
                .filter(parameter -> parameter.name().equals("field"))
                .map(JobSpec.Parameter::value)
                .findAny()
                .orElse("watch_ms");
        if (!running.equals(name)) deploy("--param=field=" + name, "--replaced=plays." + running + "=" + name);
    }

    private static int post(String stream, String members) throws IOException, InterruptedException {
        return post(stream, "poster", members);
    }

    private static int post(String stream, String viewer, String members) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(
                        "http://" + nodes.nodes().getFirst().address().http()
                                + "/v1/sources/plays/events?offset=0&stream=" + stream))
                .POST(HttpRequest.BodyPublishers.ofString("{\"viewer\":\"" + viewer + "\"," + members + "}"));
        return http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private static void declare(String table) {
        deploy("--param=table=" + table);
        job.refresh().join();
    }

    private static void undeclare(String table) {
        deploy("--param=table=none", "--drop=writers:" + table);
    }

    private static void fill(String table) {
        declare(table);
        var rows = new EventBatch(job.source("import:" + table));
        for (int row = 0; row < MANY_ROWS; row++) rows.set(0, "k" + row).endEvent();
        job.send("rows", 0, rows).join();
    }

    private static void writeSome(String table) {
        for (int row = 0; row < 100; row++)
            job.session().update(Update.of(table, "k" + row).set("count", 1));
    }

    /** Up to a thousand. */
    private static int rowsOf(String table) {
        var session = job.session();
        session.sync();
        return session.query(Query.of(table).limit(1000)).rows().size();
    }

    private static LongConsumer once(Runnable action) {
        var done = new AtomicBoolean();
        return _ -> {
            if (!done.getAndSet(true)) action.run();
        };
    }

    private static void send(Producer producer, EventBatch event) {
        try {
            event.endEvent();
            producer.send(event).join();
        } finally {
            producer.abort();
        }
    }

    private static void deploy(Object... more) {
        run(Stream.concat(Stream.of("job", "deploy", "--name=plays"), Stream.of(more))
                        .toArray())
                .json();
    }

    private static Run run(Object... arguments) {
        return Run.on(nodes, arguments);
    }
}
