package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.system.backup.Fixtures;
import io.tidetable.system.support.Backups;
import io.tidetable.system.support.LedgerJob;
import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Neither an import nor a deploy leaves the job's tables wrong without being told to. */
@Timeout(180)
class DerivedRowsTest {
    public static final class Members implements Job {
        @Override
        public void define(JobBuilder job) {
            var members = job.table("members");
            members.integer("visits");
            job.table("passes").expireAfter(Duration.ofHours(1)).integer("level");
            var notices = job.table("notices");
            var times = notices.integer("times");
            var changes = members.changes();
            changes.keyBy(changes.key()).fold("notice", notices, (_, row, _) -> row.add(times, 1));

            var plays = job.source("plays");
            var viewer = plays.key("viewer");
            var at = plays.integer("at");
            var counts = job.table("counts");
            var count = counts.integer("count");
            plays.keyBy(viewer)
                    .inEventTime(plays.eventTime(at, Duration.ofMinutes(1)).waitForStreams(Duration.ZERO), at)
                    .fold(job.parameter("stage", "count"), counts, (_, row, _) -> row.add(count, 1));
        }
    }

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        Path jar = LedgerJob.writeJar(Members.class, folder.resolve("job.jar"));
        cluster = LocalCluster.start(folder.resolve("cluster"), LocalCluster.Options.DEFAULTS.with("partitions", 4));
        Run.on(cluster, "job", "deploy", jar).json(); // The default job has had no input, so its duties need no names.
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void anImportMakesChangesUnlessItIsToldNotTo() throws IOException {
        Run.on(cluster, "import", "members", file("{\"key\": \"ann\", \"row\": {\"visits\": 1}}"))
                .json();
        Run.on(cluster, "import", "members", file("{\"key\": \"bob\", \"row\": {\"visits\": 2}}"), "--no-changes")
                .json();

        assertThat(Fixtures.export(cluster, folder, "members"))
                .extracting(line -> line.at("/row/visits").asInt())
                .containsExactlyInAnyOrder(1, 2);
        assertThat(Fixtures.export(cluster, folder, "notices"))
                .singleElement()
                .hasToString("{\"key\":\"ann\",\"row\":{\"times\":1}}");

        Run.on(cluster, "import", "notices", file("{\"key\": \"cat\", \"row\": {\"times\": 1}}"))
                .json();
        Path cat = file("{\"key\": \"cat\", \"row\": {\"visits\": 1}}");
        assertThat(Run.on(cluster, "import", "members", cat).error())
                .contains("'notices'", "--no-changes", "--changes");
        Run.on(cluster, "import", "members", cat, "--no-changes").json();
        Run.on(cluster, "import", "members", file("{\"key\": \"dan\", \"row\": {}}"), "--changes")
                .json();
        assertThat(Fixtures.export(cluster, folder, "notices"))
                .extracting(line -> line.at("/row/times").asInt())
                .containsExactly(1, 1, 1);
    }

    @Test
    void anImportedRowExpiresWhenItsLineSays() throws IOException {
        long now = System.currentTimeMillis();
        String line = "{\"key\": \"%s\", \"expires_ms\": %d, \"row\": {}}\n";
        Path rows = file(line.formatted("gone", now - 1) + line.formatted("live", now + 600_000)
                + line.formatted("far", Long.MAX_VALUE - 1) + "{\"key\": \"plain\", \"row\": {}}");
        assertThat(Run.on(cluster, "import", "passes", rows).err()).contains("left out 1 rows");
        Path backup = folder.resolve("backup");
        Run.on(cluster, "backup", backup).json();
        Map<String, Long> minutesLeft = new TreeMap<>();
        for (JsonNode row : extracted(backup, "passes"))
            minutesLeft.put(row.get("key").asString(), (row.get("expires_ms").asLong() - now + 300_000) / 600_000 * 10);
        assertThat(minutesLeft).isEqualTo(Map.of("live", 10L, "far", 60L, "plain", 60L));

        assertThat(Run.on(cluster, "import", "counts", rows).error()).contains("has no TTL", "--restart-lifetimes");
        Run.on(cluster, "import", "passes", rows, "--restart-lifetimes").json();
        assertThat(Fixtures.export(cluster, folder, "passes")).hasSize(4);
    }

    @Test
    void aStageIsRenamedOnlyIfNoRecordWaitsForItOrTheDeploySaysSo() throws IOException {
        Run.on(cluster, "job", "deploy", "--param", "stage=tally").json();
        Run.on(cluster, "ingest", file("{\"viewer\": \"ann\", \"at\": 1700000000000}"))
                .json();

        assertThat(Run.on(cluster, "job", "deploy", "--param", "stage=sum").error())
                .contains("--drop stage:counts.tally");
        assertThat(Run.on(cluster, "job", "deploy", "--param", "stage=sum", "--drop", "tally")
                        .err())
                .contains("KIND:NAME");

        Run.on(cluster, "job", "deploy", "--param", "stage=sum", "--drop", "stage:counts.tally")
                .json();
        Run.on(cluster, "job", "deploy", "--again").json();
    }

    @Test
    void anotherJobMustNameWhatItDropsOnceTheClusterHasHadInput() throws IOException {
        Run.on(cluster, "update", "counts", "zed", "--set", "count=1").json();
        Path other = LedgerJob.writeJar(LedgerJob.class, folder.resolve("other.jar"));

        assertThat(Run.on(cluster, "job", "deploy", other, "--drop-param", "*").error())
                .contains("--drop writers:counts --drop writers:notices --drop changes:members");
    }

    private static List<JsonNode> extracted(Path backup, String table) throws IOException {
        try (var lines = new GZIPInputStream(Files.newInputStream(Backups.extracted(backup, table)))) {
            return JsonMapper.shared()
                    .readerFor(JsonNode.class)
                    .<JsonNode>readValues(lines)
                    .readAll();
        }
    }

    private static Path file(String line) throws IOException {
        return Files.writeString(Files.createTempFile(folder, "input", ".jsonl"), line + "\n");
    }
}
