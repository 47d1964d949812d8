package io.tidetable.system.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidetable.cli.Main;
import io.tidetable.client.RefusedException;
import io.tidetable.client.Snapshot;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.Backups;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import io.tidetable.tools.backup.BackupAddress;
import io.tidetable.tools.backup.BackupParts;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import tools.jackson.databind.JsonNode;

/** Backups that the nodes write and load: in a real S3-compatible store behind a faulty network, and in a shared folder. */
@Tag(LedgerCluster.SHORT_EPOCHS)
class BackupsByNodesTest extends LedgerCluster {
    private static final int ROWS = 20_000;

    /** More than a backup's manifests and keys take, and under half of what its rows do. */
    private static final int MIDWAY_BYTES = 250_000;

    private static final String PLACE = "s3://" + Seaweed.BUCKET + "/nightly & weekly/a+b=c";

    @BeforeAll
    static void fill() throws IOException {
        run(
                        "import",
                        "totals",
                        file(IntStream.range(0, ROWS)
                                .mapToObj(i ->
                                        "{\"key\": \"user%d\", \"row\": {\"sum\": %d, \"note\": \"%s\", \"vector\": [1, 2]}}\n"
                                                .formatted(i, i, UUID.randomUUID()))
                                .collect(Collectors.joining())))
                .json();
    }

    @Test
    @EnabledIfEnvironmentVariable(
            named = "TIDETABLE_OUTSIDE_PROGRAMS",
            matches = "1",
            disabledReason = "it needs SeaweedFS")
    void aBucketGivesTheSameRowsThoughTransfersCommandsAndNodesAreCutOff() throws Exception {
        try (var store = Seaweed.start(folder.resolve("store"));
                var relay = new FlakyRelay(store.port())) {
            store.makeBucket();
            Map<String, String> variables = variables(relay, Seaweed.SECRET);
            assertThatThrownBy(() -> BackupAddress.ofBucket(PLACE, variables(relay, "wrong"))
                            .read())
                    .hasMessageContaining("403 SignatureDoesNotMatch");

            relay.stallAfter(MIDWAY_BYTES);
            Process killed = start(variables, cluster, "backup", PLACE);
            awaitStall(relay);
            killed.destroyForcibly().waitFor();
            relay.heal();
            assertThatThrownBy(() -> BackupAddress.ofBucket(PLACE, variables).read())
                    .hasMessageContaining("not a finished backup");

            run("update", "totals", "user1", "--add", "sum=5", "--id", "once").json();
            relay.cutEvery(MIDWAY_BYTES * 3);
            assertThat(finish(start(variables, cluster, "backup", PLACE))
                            .json()
                            .get("backup")
                            .asString())
                    .startsWith("000002");
            assertThat(relay.heal()).isPositive();

            relay.stallAfter(MIDWAY_BYTES);
            Process backup = start(variables, cluster, "backup", PLACE, "--full", "--keep=1");
            awaitStall(relay);
            cluster.nodes().get(2).kill();
            relay.heal();
            finish(backup).json();
            cluster.revive();

            run("update", "totals", "user2", "--delete").json();
            run("update", "totals", "user3", "--set", "sum=0").json();
            assertThat(finish(start(variables, cluster, "backup", PLACE, "--keep=1"))
                            .json()
                            .get("written_bytes")
                            .asLong())
                    .isLessThan(5000);

            restoreThroughTheLossOfANode(relay, variables);
        }
    }

    private static void restoreThroughTheLossOfANode(FlakyRelay relay, Map<String, String> variables) throws Exception {
        try (var second = LocalCluster.start(
                folder.resolve("second"),
                LocalCluster.Options.DEFAULTS
                        .withNodes(6)
                        .with("partitions", 23)
                        .with("interval", "100ms"))) {
            // A restore reads each file twice, and this stalls the second reading.
            relay.stallAfter(MIDWAY_BYTES * 3);
            Process restore = start(variables, second, "restore", PLACE);
            awaitStall(relay);
            assertThat(Run.on(second, "status").out()).contains("a restore has not finished");
            second.nodes().get(3).kill();
            relay.heal();
            finish(restore).json();
            Run.on(second, "update", "totals", "user1", "--add", "sum=5", "--id", "once")
                    .json();
            assertThat(rows(second)).hasSizeGreaterThan(ROWS - 10).isEqualTo(rows(cluster));
            for (LocalNode node : Stream.concat(cluster.nodes().stream(), second.nodes().stream())
                    .toList())
                assertThat(Files.readString(node.log(), ISO_8859_1)).doesNotContain(Seaweed.SECRET, Seaweed.KEY_ID);
        }
    }

    @Test
    void aSharedFolderReusesFilesUntilAnErasureOrTheirLoss() throws IOException {
        Path place = folder.resolve("shared");
        Path first = place.resolve(
                run("backup", place, "--shared").json().get("backup").asString());
        run("update", "totals", "user10", "--delete").json();
        JsonNode second = run("backup", place, "--shared").json();
        assertThat(second.get("reused_bytes").asLong())
                .isGreaterThan(100 * second.get("written_bytes").asLong());
        assertThat(Backups.mainJob(first).manifest().rows())
                .isEqualTo(second.get("rows").asLong() + 1);

        Files.delete(place.resolve(BackupParts.read(Backups.mainJob(place).folder())
                .of("totals")
                .getFirst()
                .layers()
                .getFirst()
                .dataFile(0)));
        run("backup", place, "--shared").json();
        assertThat(lines(place))
                .hasLineCount(rows(cluster).size())
                .doesNotContain("\"user10\"")
                .contains("\"user11\"");

        run("erase", "totals", "user11").json();
        JsonNode erased = run("backup", place, "--shared", "--keep=1").json();
        assertThat(erased.get("reused_bytes").asLong()).isZero();
        try (Stream<Path> files = Files.walk(place)) {
            assertThat(files.filter(Files::isRegularFile))
                    .filteredOn(file ->
                            !file.toString().contains(erased.get("backup").asString()))
                    .as("only the note of which place uses the data")
                    .map(file -> Files.readString(file))
                    .containsExactly(place.toRealPath().toString());
        }
        assertThat(lines(place)).hasLineCount(rows(cluster).size()).doesNotContain("\"user11\"");
        assertThat(run("backup", folder).error()).contains("is not an empty folder");
    }

    @Test
    void aSnapshotKeepsOnlyThePartitionsThatItHasNotReleased() throws IOException {
        try (Tidetable client = cluster.connect();
                Snapshot snapshot = client.snapshot()) {
            snapshot.release(List.of(3));
            await().untilAsserted(() -> assertThatThrownBy(
                            () -> snapshot.scan("totals", partition -> partition == 3, 1, _ -> {}))
                    .isInstanceOf(RefusedException.class));
            var rows = new LongAdder();
            snapshot.scan("totals", partition -> partition != 3, 1, page -> page.forEach((_, _) -> rows.increment()));
            assertThat(rows.sum()).isGreaterThan(ROWS * 9 / 10);
        }
    }

    private static void awaitStall(FlakyRelay relay) {
        await().atMost(Duration.ofMinutes(1)).until(relay::isStalled);
    }

    private static Map<String, String> variables(FlakyRelay relay, String secret) {
        return Map.of(
                "AWS_ENDPOINT_URL",
                "http://127.0.0.1:" + relay.port(),
                "AWS_ACCESS_KEY_ID",
                Seaweed.KEY_ID,
                "AWS_SECRET_ACCESS_KEY",
                secret);
    }

    /** The command runs in a process of its own, whose only AWS variables are the given ones. */
    private static Process start(Map<String, String> variables, LocalCluster on, String... words) throws IOException {
        List<String> line = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                Main.class.getName()));
        line.addAll(List.of(words));
        line.addAll(List.of("--dir", on.dir().toString(), "--json"));
        var builder = new ProcessBuilder(line)
                .redirectOutput(folder.resolve("out").toFile())
                .redirectError(folder.resolve("err").toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        builder.environment().putAll(variables);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    private static Run finish(Process command) throws IOException, InterruptedException {
        return new Run(
                command.waitFor(), Files.readString(folder.resolve("out")), Files.readString(folder.resolve("err")));
    }

    private static String lines(Path place) throws IOException {
        try (var in = new GZIPInputStream(Files.newInputStream(Backups.extracted(place, "totals")))) {
            return new String(in.readAllBytes(), ISO_8859_1);
        }
    }

    private static Map<String, String> rows(LocalCluster of) throws IOException {
        Map<String, String> rows = new ConcurrentHashMap<>();
        try (Tidetable client = of.connect();
                Snapshot snapshot = client.snapshot()) {
            snapshot.scan(
                    "totals",
                    4,
                    page -> page.forEach((key, row) -> rows.put(new String(key, ISO_8859_1), row.toString())));
        }
        return rows;
    }
}
