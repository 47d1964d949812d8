package io.tidetable.system.backup;

import static io.tidetable.system.backup.Fixtures.export;
import static io.tidetable.system.backup.Fixtures.rows;
import static io.tidetable.system.backup.Fixtures.unpack;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.Run;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.wire.Catalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The files that a release ingested, and the dead letters that it resent. {@code src/test/fixtures/files/make} shows them. */
@Timeout(180)
class ReleasedFilesTest {
    @TempDir
    Path folder;

    /** Since 0.7.0 a stream remembers its file's path, so the first run on each of these is refused. */
    private final Set<String> moved = ConcurrentHashMap.newKeySet();

    static List<Path> archives() throws IOException {
        return Fixtures.archives("src/test/fixtures/files");
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theNodesFoldersRememberThem(Path archive) throws Exception {
        open(archive);
        try (var cluster = LocalCluster.start(folder, LocalCluster.Options.DEFAULTS)) {
            assertNoFileIsAppliedTwice(cluster);
            assertNoLetterIsAppliedTwice(cluster);
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void theBackupRemembersThem(Path archive) throws Exception {
        open(archive);
        try (var cluster =
                LocalCluster.start(folder.resolve("new"), LocalCluster.Options.DEFAULTS.with("partitions", 7))) {
            Run.on(cluster, "restore", folder.resolve("backup")).json();
            assertNoFileIsAppliedTwice(cluster);
            assertNoLetterIsAppliedTwice(cluster);
        }
    }

    private void open(Path archive) throws Exception {
        unpack(archive, folder);
        if (!archive.endsWith("8692ae8.tar.xz"))
            moved.addAll(
                    List.of("plain.jsonl", "table.csv", "zipped.jsonl.gz", "skips.csv", "grown.jsonl", "lone.csv"));
    }

    private void assertNoFileIsAppliedTwice(LocalCluster cluster) throws IOException {
        assertThat(applied(cluster, "table.csv", "zipped.jsonl.gz", "grown.jsonl", "lone.csv"))
                .containsOnly(0);
        assertThat(export(cluster, folder, "totals"))
                .isEqualTo(rows(Files.newInputStream(folder.resolve("rows/totals.jsonl"))));

        // Its first event gives an edited copy away, although no run of this version has seen the file.
        Files.writeString(
                input("edited.jsonl"), Files.readString(input("plain.jsonl")).replace(":100}", ":0}"));
        assertThat(Run.on(cluster, "ingest", input("edited.jsonl")).error()).contains("--apply-whole");
        String newLines = "{\"user\": \"joined\", \"cents\": 1}\n".repeat(40);
        Files.writeString(input("joined.jsonl"), newLines + Files.readString(input("plain.jsonl")));
        if (moved.contains("plain.jsonl"))
            assertThat(Run.on(cluster, "ingest", input("joined.jsonl")).error()).contains("holds all 200 events");

        Files.writeString(input("plain.jsonl"), "{\"user\": \"plain\", \"cents\": 1}\n", APPEND);
        Files.writeString(input("grown.jsonl"), "{\"user\": \"grown\", \"cents\": 1}\n", APPEND);
        Files.writeString(input("named.jsonl"), "{\"user\": \"named\", \"cents\": 1}\n", APPEND);
        Files.writeString(input("skips.csv"), "skips,1\n", APPEND);
        Files.writeString(input("lone.csv"), "\nlone,1\n", APPEND);
        String[] grown = {
            "plain.jsonl", "grown.jsonl", "named.jsonl --stream named", "skips.csv --skip-bad-lines", "lone.csv"
        };
        assertThat(applied(cluster, grown)).containsOnly(1);
        assertThat(applied(cluster, grown)).containsOnly(0);
        assertThat(Stream.of("plain", "grown", "named", "skips", "lone").map(user -> total(cluster, user, "count")))
                .containsExactly(201, 301, 101, 101, 2);
    }

    /** The release applied refunds of 6 cents from dead letters, and left letters of 41 cents. */
    private void assertNoLetterIsAppliedTwice(LocalCluster cluster) {
        Run.on(cluster, "import", Catalog.DEAD_LETTERS, folder.resolve("resent-letters.jsonl"))
                .json();
        Run.on(cluster, "job", "deploy", "--param", "most_refund=100").json();
        assertThat(Run.on(cluster, "dead-letters", "resend").error()).contains("sent 2 dead letters again", "kept 3");
        assertThat(total(cluster, "refunds", "sum")).isEqualTo(-47);
    }

    /** Ingests all at once. Each call is a file's name and its options. */
    private List<Integer> applied(LocalCluster cluster, String... calls) {
        return Stream.of(calls)
                .parallel()
                .map(call -> ingest(cluster, call))
                .map(run -> run.json().get("applied").asInt())
                .toList();
    }

    private Run ingest(LocalCluster cluster, String call) {
        Run run = Run.on(cluster, (Object[]) ("ingest " + input(call)).split(" "));
        if (!moved.remove(call.split(" ", 2)[0])) return run;
        assertThat(run.error()).contains("begins with the whole of");
        return ingest(cluster, call + run.error().replaceAll("(?s).*( --same-as \\S+).*", "$1"));
    }

    private static int total(LocalCluster cluster, String user, String field) {
        return Run.on(cluster, "get", "totals", user, "--sync")
                .json()
                .at("/rows/0/" + field)
                .asInt();
    }

    private Path input(String name) {
        return folder.resolve("input").resolve(name);
    }
}
