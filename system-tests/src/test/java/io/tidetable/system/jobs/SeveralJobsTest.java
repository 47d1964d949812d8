package io.tidetable.system.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.client.Futures;
import io.tidetable.client.OutputCursor;
import io.tidetable.client.RowKey;
import io.tidetable.client.Session;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TimedKey;
import io.tidetable.client.Update;
import io.tidetable.net.auth.AccountsFile;
import io.tidetable.net.auth.Grant;
import io.tidetable.net.transport.Address;
import io.tidetable.system.support.Run;
import io.tidetable.system.support.TeamJob;
import io.tidetable.tools.backup.BackupAddress;
import io.tidetable.tools.backup.JobBackup;
import io.tidetable.tools.cluster.ClusterFolder;
import io.tidetable.tools.cluster.LocalNode;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Reply;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** Two named jobs behind one set of ports, accounts and commands. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SeveralJobsTest {
    @TempDir
    static Path folder;

    private static Teams teams;
    private static Tidetable client;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @BeforeAll
    static void start() throws IOException {
        teams = Teams.start(folder.resolve("cluster"), options -> options.with("interval", "250ms"));
        client = teams.connect();
        teams.deploy("red", "--param", "reports=600").json();
        teams.deploy("blue", "--param", "follows=red").json();
        // The jobs' epochs must differ, or mixing them up would go unnoticed.
        for (int i = 0; i < 5; i++) Teams.add(client.job("red"), "ahead", 1);
    }

    @AfterAll
    static void stop() throws IOException {
        client.close();
        teams.close();
    }

    @Test
    void aTakenNameOrAJobThatDoesNotFitStartsNothing() {
        assertThat(teams.deploy("green", "--param", "table=red").error()).contains("table 'red' is taken by job 'red'");
        assertThat(teams.deploy("green", "--memory", "2GiB").error()).contains("does not fit in memory");
        assertThat(teams.deploy(
                                "blue",
                                "--param",
                                "table=red",
                                "--drop",
                                "writers:blue",
                                "--drop",
                                "writers:blue_looks",
                                "--drop",
                                "writers:blue_copy",
                                "--drop",
                                "writers:blue_heard")
                        .error())
                .contains("taken by job 'red'");
        assertThat(teams.run("job", "deploy", teams.jar(), "--param", "table=blue")
                        .error())
                .contains("taken by job 'blue'");
        assertThat(teams.run("job", "deploy", "--name", "blue", "--memory", "3GiB")
                        .error())
                .contains("does not fit in memory");
        assertThat(teams.run("job", "deploy", "--name", "blue", "--partitions", 9)
                        .error())
                .contains("fixed for its life");
        assertThat(teams.deploy("green", "--param", "crash_while=" + teams.jar())
                        .error())
                .contains("ended its process");
        assertThat(teams.run("job", "deploy", teams.jar(), "--name", "../x").error())
                .contains("a job's name is");
        assertThat(teams.run("job", "remove", "main").error()).contains("cannot be removed");
        assertThat(teams.run("job", "pause", "green").error()).contains("unknown job 'green'");
        assertThat(teams.run("job", "list").json().findValuesAsString("name")).containsExactly("main", "red", "blue");
        assertThat(teams.listed("blue").get("tables").toString())
                .startsWith("[\"blue\"")
                .doesNotContain("red");
    }

    @Test
    void aSessionHasAPositionInEachJob() throws IOException {
        Session first = client.session();
        Session second = client.session();
        first.update(Update.of("red", "ann").set("sum", 1));
        second.update(Update.of("blue", "ann").set("sum", 2));
        try (Tidetable other = teams.connect()) {
            Session both = other.session(
                    other.session(first.token() + "," + second.token()).token());
            assertThat(both.get("blue", "ann").row()).hasToString("{\"sum\":2}");
            assertThat(both.get("red", "ann").row()).hasToString("{\"sum\":1}");
            first.update(Update.of("blue", "ann").set("sum", 3));
            both.sync();
            assertThat(both.get("blue", "ann").row()).hasToString("{\"sum\":3}");
            assertThatThrownBy(() -> both.getAll(List.of(RowKey.of("red", "ann"), RowKey.of("blue", "ann"))))
                    .hasMessageContaining("Jobs share no epoch");
            assertThatThrownBy(() -> both.get("green", "ann"))
                    .hasMessageContaining("there are: dead_letters, red, blue");
        }
    }

    @Test
    void httpReachesEveryJobAtAnyNode() throws Exception {
        String event = "{\"key\": \"bob\", \"amount\": 4}";
        assertThat(call(0, "/v1/sources/events/events?stream=s&offset=0", event).body())
                .contains("name the job");
        HttpResponse<String> posted = call(0, "/v1/sources/events/events?stream=s&offset=0&job=red", event);
        HttpResponse<String> updated = call(1, "/v1/tables/blue/rows/bob", "{\"set\": {\"sum\": 7}}", session(posted));
        assertThat(call(3, "/v1/tables/blue/rows/bob", "").body())
                .as("a read without the token")
                .contains("\"sum\":7");
        assertThat(call(2, "/v1/tables/blue/rows/bob", "", session(updated)).body())
                .contains("\"sum\":7");
        assertThat(call(3, "/v1/read", "{\"keys\": [{\"table\": \"red\", \"key\": \"bob\"}]}", session(updated))
                        .body())
                .contains("\"sum\":4");
        assertThat(call(
                                4,
                                "/v1/read",
                                "{\"keys\": [{\"table\": \"red\", \"key\": \"bob\"}, {\"table\": \"blue\", \"key\": \"bob\"}]}")
                        .statusCode())
                .isEqualTo(400);
        assertThat(call(4, "/v1/tables/blue/rows?where=sum:7", "").body()).contains("bob");
        assertThat(call(4, "/v1/outputs/red_seen", "").body()).contains("bob");
        assertThat(call(0, "/v1/status?job=blue", "").body())
                .contains("\"name\":\"blue\"")
                .doesNotContain("\"name\":\"red\"");
        List<String> metrics = call(0, "/metrics", "").body().lines().toList();
        assertThat(metrics)
                .doesNotHaveDuplicates()
                .noneMatch(line -> line.matches(".*job_name.*job_name.*"))
                .anyMatch(line -> line.startsWith("tidetable_table_rows{job_name=\"red\",table=\"red\"}"))
                .contains("tidetable_partitions{job_name=\"red\"} 8.0")
                .anyMatch(line -> line.startsWith("tidetable_node_memory_limit_bytes{job_name=\"blue\"} 1.07"))
                .anyMatch(line -> line.startsWith("tidetable_node_memory_limit_bytes 2.14"));
    }

    @Test
    void oneRedisPipelineReadsBothJobs() {
        Address port = teams.cluster().nodes().get(2).address().resp();
        try (var redis = new Jedis(port.host(), port.port(), 30_000)) {
            for (String table : List.of("red", "blue"))
                redis.sendCommand(
                        () -> "TT.UPDATE".getBytes(StandardCharsets.UTF_8),
                        table + ":cy",
                        "id",
                        "SET",
                        "sum",
                        Integer.toString(table.length()));
            var pipeline = redis.pipelined();
            var answers = Stream.of("red", "red", "blue", "red", "blue", "blue")
                    .map(table -> pipeline.hmget(table + ":cy", "sum", "_stale"))
                    .toList();
            pipeline.close();
            assertThat(answers).map(Supplier::get).map(List::getFirst).containsExactly("3", "3", "4", "3", "4", "4");
            assertThatThrownBy(() -> redis.exists("red:cy", "blue:cy")).hasMessageContaining("Jobs share no epoch");
        }
    }

    @Test
    void commandsFindTheJobAndEachHasItsOwnDeadLetters() throws IOException {
        Path events = Files.writeString(
                folder.resolve("events.jsonl"),
                "{\"key\": \"di\", \"amount\": 5}\n{\"key\": \"di\", \"amount\": -1}\n");
        assertThat(teams.run("ingest", events).error()).contains("--job");
        teams.run("ingest", events, "--job", "blue").json();
        assertThat(teams.run("get", "blue", "di", "--sync")
                        .json()
                        .at("/rows/0/sum")
                        .asLong())
                .isEqualTo(5);
        assertThat(teams.run("get", "blue", "di", "--job", "red").error()).contains("belongs to job 'blue'");
        assertThat(teams.run("dead-letters", "list", "--job", "blue")
                        .json()
                        .get("total")
                        .asLong())
                .isOne();
        assertThat(teams.run("dead-letters", "list", "--job", "red")
                        .json()
                        .get("total")
                        .asLong())
                .isZero();
    }

    @Test
    void aPausedJobTakesNoEventsUntilItIsResumed() throws Exception {
        Tidetable blue = client.job("blue");
        teams.run("job", "pause", "blue").json();
        CompletableFuture<Reply.Committed> waiting = Teams.add(blue, "paused", 0, List.of("ed"), 1);
        Session session = blue.session();
        session.update(Update.of("blue", "ed").set("sum", 10));
        Teams.add(client.job("red"), "ed", 1);
        session.sync();
        assertThat(session.get("blue", "ed").row()).hasToString("{\"sum\":10}");
        assertThat(teams.listed("blue").get("state").asString()).isEqualTo("paused");
        var posted =
                call(0, "/v1/sources/events/events?stream=p&offset=0&job=blue", "{\"key\": \"ed\", \"amount\": 7}");
        assertThat(posted.statusCode()).isEqualTo(503);
        assertThat(posted.body()).contains("the job is paused");
        assertThat(waiting).isNotDone();
        teams.run("job", "resume", "blue").json();
        session.advanceTo(Futures.await(waiting).epoch());
        assertThat(session.get("blue", "ed").row()).hasToString("{\"sum\":11}");
    }

    @Test
    void anAccountIsToldOnlyOfTheJobsThatItMayRead() throws IOException {
        for (String job : List.of("main", "red")) {
            String secret = AccountsFile.add(accounts(), job + "-only", List.of(Grant.parse("read:job=" + job)));
            await().atMost(Teams.PATIENCE).ignoreExceptions().untilAsserted(() -> {
                try (Tidetable limited =
                        Tidetable.connect(teams.cluster().clientOptions().withCredentials(job + "-only", secret))) {
                    assertThat(limited.jobs().list())
                            .extracting(listed -> listed.name() + " " + listed.state())
                            .containsExactly(job + " running");
                    // The catalog has a component "resumption" of its own.
                    assertThat(limited.job("blue").map().catalog().toString().replace("resumption=", ""))
                            .doesNotContain("sum", "amount");
                }
            });
        }
    }

    @Test
    void anAccountSeesTheFieldsOfATableOnceItHasARightOnThatTable() throws Exception {
        String secret = AccountsFile.add(accounts(), "growing", List.of(Grant.parse("read:table=blue_copy")));
        String[] login = basic("growing", secret);
        await().atMost(Teams.PATIENCE)
                .untilAsserted(() -> assertThat(
                                call(0, "/v1/tables?job=blue", "", login).body())
                        .contains("\"sum\"")
                        .doesNotContain("amount"));
        assertThat(call(0, "/v1/tables/red/rows/ahead?fields=nope", "", login).body())
                .doesNotContain("sum");
        await().atMost(Teams.PATIENCE)
                .until(() -> call(0, "/v1/tables/red/rows/ahead?fields=sum", "", login)
                                .statusCode()
                        == 403);

        Files.writeString(accounts(), Files.readString(accounts()).replace("table=blue_copy", "table=red"));

        await().atMost(Teams.PATIENCE)
                .untilAsserted(() -> assertThat(call(0, "/v1/tables/red/rows/ahead?fields=sum", "", login)
                                .body())
                        .contains("\"sum\":5"));
    }

    private static Path accounts() {
        return new ClusterFolder(teams.cluster().dir()).secrets().accounts();
    }

    private static String[] basic(String account, String secret) {
        byte[] login = (account + ":" + secret).getBytes(StandardCharsets.UTF_8);
        return new String[] {"Authorization", "Basic " + Base64.getEncoder().encodeToString(login)};
    }

    @Test
    void rightsCanBeLimitedToAJobOrATable() throws Exception {
        String secret = AccountsFile.add(
                accounts(),
                "team",
                Stream.of("read:table=red", "update:job=blue", "ingest:job=red")
                        .map(Grant::parse)
                        .toList());
        String[] login = basic("team", secret);
        Map<String, Integer> reads = Map.of(
                "/v1/tables/red/rows/ahead",
                200,
                "/v1/tables/red/rows",
                200,
                "/v1/tables/blue/rows/x",
                403,
                "/v1/tables/blue/rows",
                403,
                "/v1/tables/dead_letters/rows/0-x",
                403,
                "/v1/tables/dead_letters/rows?job=red",
                403,
                "/v1/outputs/red_seen",
                403,
                "/v1/status?job=red",
                403,
                "/metrics",
                403);
        // Each process reads the accounts once a second.
        await().atMost(Teams.PATIENCE).untilAsserted(() -> {
            for (int node = 0; node < 5; node++)
                for (var read : reads.entrySet())
                    assertThat(call(node, read.getKey(), "", login).statusCode())
                            .as(read.getKey())
                            .isEqualTo(read.getValue());
        });
        assertThat(call(0, "/v1/tables/blue/rows/fi", "{\"set\": {\"sum\": 1}}", login)
                        .statusCode())
                .isEqualTo(200);
        assertThat(call(0, "/v1/tables/blue/rows/fi", "{\"set\": {\"sum\": 2}, \"if\": {\"sum\": 1}}", login)
                        .statusCode())
                .isEqualTo(403);
        assertThat(call(0, "/v1/tables/red/rows/fi", "{\"set\": {\"sum\": 1}}", login)
                        .statusCode())
                .isEqualTo(403);
        assertThat(call(1, "/v1/read", "{\"keys\": [{\"table\": \"red\", \"key\": \"ahead\"}]}", login)
                        .body())
                .contains("\"sum\":5");
        String event = "{\"key\": \"fi\", \"amount\": 1}";
        assertThat(call(0, "/v1/sources/events/events?stream=t&offset=0&job=red", event, login)
                        .statusCode())
                .isEqualTo(200);
        assertThat(call(0, "/v1/sources/events/events?stream=t&offset=0&job=blue", event, login)
                        .statusCode())
                .isEqualTo(403);
    }

    @Test
    void theBackupOfOneJobHasItsResources() throws IOException {
        teams.run("backup", folder.resolve("only-red"), "--shared", "--job", "red")
                .json();
        List<JobBackup> saved =
                BackupAddress.ofFolder(folder.resolve("only-red")).read();
        assertThat(JobBackup.named("red", saved).resources())
                .isEqualTo(client.map().jobs().named("red").orElseThrow().resources());
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void aRemovedJobComesBackFromABackupAndItsFollowerLoadsItAgain() throws IOException {
        Map<String, Long> rows = Teams.sums(client, "red");
        teams.run("job", "deploy", "--name", "red", "--param", "token=hunter2").json();
        Run saved = teams.run("backup", folder.resolve("backup"), "--shared");
        saved.json();
        assertThat(saved.err()).contains("[token] of job 'red'");
        // That would delete the only backup of the other jobs.
        assertThat(teams.run("backup", folder.resolve("backup"), "--job", "main", "--keep", 1)
                        .error())
                .contains("holds backups of all jobs");
        Teams.add(client.job("red"), "after the backup", 1);
        await().atMost(Teams.PATIENCE)
                .until(() -> Teams.sums(client, "blue_copy").containsKey("after the backup"));
        teams.run("job", "remove", "red").json();
        assertThat(teams.processesOf("red")).isEmpty();

        assertThat(teams.run("restore", folder.resolve("backup"), "--shared").error())
                .contains("--param red:token=VALUE");
        assertThat(teams.run("restore", folder.resolve("backup"), "--shared", "--job=red", "--param=blue:token=other")
                        .error())
                .contains("token=VALUE");
        Path mains = Files.writeString(folder.resolve("main.conf"), "param = token=of-main\n");
        assertThat(teams.run("restore", folder.resolve("backup"), "--shared", "--job=red", "--config", mains)
                        .error())
                .contains("--param red:token=VALUE");
        assertThat(teams.listed("red").isMissingNode()).isTrue();
        assertThat(teams.run("restore", folder.resolve("backup"), "--shared", "--job=red", "--param=token=hunter2")
                        .error())
                .contains("--accept-repeats blue");
        teams.run(
                        "restore",
                        folder.resolve("backup"),
                        "--shared",
                        "--job=red",
                        "--param=red:token=hunter2",
                        "--accept-repeats=blue")
                .json();
        Futures.await(client.refresh());
        assertThat(client.job("red").admin().job().job().parameters())
                .contains(new JobSpec.Parameter("token", "hunter2"));

        assertThat(client.session().get("red", "ahead").row()).hasToString("{\"sum\":5}");
        assertThat(Teams.sums(client, "red")).isEqualTo(rows);
        await().atMost(Teams.PATIENCE).until(() -> Teams.sums(client, "blue_copy"), rows::equals);

        // The restored output has its records again, and the feed that has had those must not take them twice.
        assertThat(client.readOutput("red_seen", OutputCursor.oldest(), 1000, Duration.ZERO)
                        .records())
                .filteredOn(record -> record.key().equals("ahead"))
                .hasSize(5);
        teams.run("job", "deploy", "--name", "blue", "--param", teams.awaitSkipAdvice("red_seen"))
                .json();
        Teams.add(client.job("red"), "after the restore", 1);
        await().atMost(Teams.PATIENCE)
                .until(() -> Teams.sums(client, "blue_heard").containsKey("after the restore"));
        assertThat(Teams.sums(client, "blue_heard")).containsEntry("ahead", 5L);
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void aRollbackEndsTheProcessOfALoopingFold() {
        teams.deploy("blue", "--param", "trouble=loop").json();
        List<ProcessHandle> before = teams.processesOf("blue");
        var _ = Teams.add(client.job("blue"), "loop", 0, List.of(TeamJob.POISON), 1);
        await().atMost(Teams.PATIENCE).until(() -> teams.run("status").out().contains(TeamJob.POISON));
        Teams.add(client.job("red"), "meanwhile", 1);
        await().atMost(Teams.PATIENCE)
                .untilAsserted(() -> assertThat(call(0, "/metrics", "").body().lines())
                        .contains("tidetable_job_healthy 1.0", "tidetable_healthy 0.0")
                        .noneMatch(line -> line.matches("tidetable_healthy\\b.* 1\\.0")));

        teams.run("job", "rollback", "blue").json();

        await().atMost(Teams.PATIENCE).until(() -> !before.stream().allMatch(ProcessHandle::isAlive));
    }

    @Test
    @Order(Order.DEFAULT + 3)
    void noChildOutlivesItsNodeNotEvenAStoppedOne() throws Exception {
        LocalNode node = teams.cluster().node("n2");
        List<ProcessHandle> children = await().until(() -> Teams.childrenOf(node), running -> running.size() == 2);
        // The process of red has been running for long enough to have asked the kernel.
        ProcessHandle red = teams.processesOf("red").stream()
                .filter(children::contains)
                .findFirst()
                .orElseThrow();
        assertThat(new ProcessBuilder("sh", "-c", "kill -STOP " + red.pid())
                        .start()
                        .waitFor())
                .isZero();

        node.kill();

        Teams.awaitEnd(children);
    }

    private static String[] session(HttpResponse<String> answer) {
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        return new String[] {
            "Tidetable-Session",
            answer.headers().firstValue("Tidetable-Session").orElseThrow()
        };
    }

    /** A post, if it has a body. */
    private HttpResponse<String> call(int node, String target, String body, String... headers)
            throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(URI.create(
                "http://" + teams.cluster().nodes().get(node).address().http() + target));
        if (headers.length > 0) request.headers(headers);
        if (!body.isEmpty())
            request.header("Idempotency-Key", TimedKey.next()).POST(HttpRequest.BodyPublishers.ofString(body));
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }
}
