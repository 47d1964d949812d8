package io.tidetable.system.backup;

import static java.nio.charset.StandardCharsets.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.Update;
import io.tidetable.system.support.Backups;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import io.tidetable.tools.backup.BackupManifest;
import io.tidetable.tools.backup.RestoreTarget;
import io.tidetable.tools.cluster.LocalCluster;
import io.tidetable.tools.input.Groups;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Backups, and restores into other clusters. */
class BackupCommandTest extends LedgerCluster {
    @Test
    void aBackupIsRestoredIntoAClusterOfAnotherSizeWithItsJobAndOffsets() throws IOException {
        Path events = file(
                IntStream.range(0, 500).mapToObj(i -> payment("kept-" + i, i)).collect(Collectors.joining()));
        run("ingest", events).json();
        run("ingest", events, "--stream", "backed-up").json();
        run("import", "totals", file("{\"key_base64\": \"/wA=\", \"row\": {\"sum\": 1}}"))
                .json();
        sendLargestLetterAndARow(cluster);
        run("update", "totals", "loaded", "--set", "sum=2").json();
        Path backup = folder.resolve("backup");
        run("job", "deploy", "--param", "token=hunter2").json();
        assertThat(run("backup", backup).err()).contains("leaves out the secret parameters [token]");
        run("backup", folder.resolve("with-secrets"), "--with-secrets").json();
        run("backup", folder.resolve("with-token"), "--with-param=token").json();
        run("job", "deploy", "--drop-param", "token").json();
        assertThat(filesWith("hunter2", folder.resolve("with-token"))).hasSize(1);
        assertThat(filesWith("hunter2", backup)).isEmpty();
        assertThat(filesWith("hunter2", folder.resolve("with-secrets"))).hasSize(1);
        String secret = "--param=token=hunter2";
        assertThat(run("restore", backup, secret).error()).contains("only into an empty cluster");

        try (var second = LocalCluster.start(
                folder.resolve("second"),
                LocalCluster.Options.DEFAULTS.withNodes(6).with("partitions", 23))) {
            assertThat(Run.on(second, "restore", backup).error()).contains("--param token=VALUE");
            assertThat(Run.on(second, "restore", backup, secret, "--param=refunds=1")
                            .error())
                    .contains("[refunds]");
            Run.on(second, "restore", backup, "--config", file("id = n1\nparam = token=hunter2\n"))
                    .json();
            Run.on(second, "restore", backup, "--param=main:token=hunter2").json();
            try (Tidetable client = second.connect()) {
                assertThat(client.admin().job().job().parameters()).contains(new JobSpec.Parameter("token", "hunter2"));
            }
            sendLargestLetterAndARow(second);
            assertThat(Run.on(second, "dead-letters", "list")
                            .json()
                            .get("total")
                            .asInt())
                    .isEqualTo(1);
            assertThat(Run.on(second, "ingest", events).json().get("applied").asInt())
                    .isZero();
            assertThat(Run.on(second, "ingest", events, "--stream", "backed-up")
                            .json()
                            .get("uncompared")
                            .asInt())
                    .isZero();
            Path other = file(Files.readString(events).replace("kept-250", "other"));
            assertThat(Run.on(second, "ingest", other, "--stream", "backed-up").error())
                    .contains("differ");
            Path part = file(payment("kept-0", 0) + payment("other", 1));
            assertThat(Run.on(second, "ingest", part, "--stream", "backed-up").error())
                    .contains("offsets 1 to 2", "can no longer be compared");
            assertThat(rows(second)).hasSizeGreaterThan(500).isEqualTo(rows(cluster));

            Run.on(second, "update", "totals", "kept-1", "--delete").json();
            assertThat(Run.on(second, "restore", backup, secret).error()).contains("'totals' has changed since");
        }
    }

    private static List<Path> filesWith(String text, Path place) throws IOException {
        List<Path> found = new ArrayList<>();
        try (var files = Files.walk(place)) {
            for (Path file : files.filter(Files::isRegularFile).toList())
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) found.add(file);
        }
        return found;
    }

    private static void sendLargestLetterAndARow(LocalCluster to) throws IOException {
        try (Tidetable client = to.connect()) {
            var undecodable = new EventBatch(client.source("payments"));
            undecodable.addPacked(new byte[Limits.EVENT_BYTES], 0, Limits.EVENT_BYTES);
            Futures.await(client.send("largest", 0, undecodable));
            var row = new EventBatch(client.source("import:totals"));
            row.setString(0, "loaded").endEvent();
            Futures.await(client.send("loader", 0, row));
        }
    }

    @Test
    void aBackupHoldsMoreStreamsThanOneFrameCouldName() throws IOException {
        int streams = Limits.FRAME_BYTES / Limits.STREAM_NAME_BYTES + 1;
        Path backup = folder.resolve("many-streams");
        try (var own = LocalCluster.start(
                        folder.resolve("third"),
                        LocalCluster.Options.DEFAULTS.with("partitions", 16).with("job", jar));
                Tidetable client = Tidetable.connect(own.clientOptions().withTimeout(Duration.ofMinutes(2)))) {
            var nothing = new EventBatch(client.source("payments"));
            List<String> names = IntStream.range(0, streams)
                    .mapToObj(i -> ("%0" + Limits.STREAM_NAME_BYTES + "d").formatted(i))
                    .toList();
            Groups.inGroups(names, 10_000, name -> client.send(name, 0, 1, nothing));

            Run.on(own, "backup", backup).json();

            assertThat(Backups.mainJob(backup).manifest().streams().stream()
                            .map(BackupManifest.Offset::stream)
                            .sorted()
                            .toList())
                    .isEqualTo(names);
        }
    }

    @Test
    void aRestoreGivesTheTablesAndFieldsThatWereBackedUpAndNoOthers() throws IOException {
        Path backup = folder.resolve("after-a-rollback");
        Path again = folder.resolve("of-the-restored");
        var options = LocalCluster.Options.DEFAULTS.with("partitions", 16);
        try (var first = LocalCluster.start(folder.resolve("fourth"), options.with("job", jar))) {
            Run.on(first, "job", "deploy", jar, "--param", "extended=1").json();
            Run.on(first, "update", "viewers", "ann", "--set", "banned=why").json();
            Run.on(first, "update", "totals", "ann", "--add", "visits=3", "--id", "once")
                    .json();
            Run.on(first, "job", "deploy", jar, "--param", "extended=0").json();
            Run.on(first, "backup", backup).json();
        }
        // This cluster starts with Tidewater, whose viewers have other fields, and 'banned' another type.
        try (var second = LocalCluster.start(folder.resolve("fifth"), options)) {
            Run.on(second, "restore", backup).json();

            Run.on(second, "update", "totals", "ann", "--add", "visits=3", "--id", "once")
                    .json();
            assertThat(Run.on(second, "update", "totals", "ann", "--add", "visits=4", "--id", "once")
                            .error())
                    .contains("used for another update");
            assertThat(Run.on(second, "get", "viewers", "ann", "--sync").json().at("/rows/0"))
                    .hasToString("{\"banned\":\"why\"}");
            assertThat(rows(second)).singleElement().asString().contains("\"visits\":3");
            assertThat(Run.on(second, "get", "videos", "v").error())
                    .contains("unknown table 'videos'")
                    .doesNotContain(Catalog.REPLACED_PREFIX);
            Run.on(second, "ingest", file(payment("ann", 2))).json();
            second.stop();
            second.revive();
            Run.on(second, "backup", again).json();
        }
        Catalog before = Backups.mainJob(backup).catalog();
        Catalog after = Backups.mainJob(again).catalog();
        assertThat(after.tables()).isEqualTo(before.tables());
        assertThat(after.sources()).containsExactlyInAnyOrderElementsOf(before.sources());
        assertThat(Backups.mainJob(again).manifest().rows()).isEqualTo(2);
        assertThat(deadline(again, "viewers")).isPositive().isEqualTo(deadline(backup, "viewers"));
    }

    /** Of the table's only row. */
    private static long deadline(Path backup, String table) throws IOException {
        try (var line = new GZIPInputStream(Files.newInputStream(Backups.extracted(backup, table)))) {
            return JsonMapper.shared().readTree(line).path("expires_ms").asLong(0);
        }
    }

    @Test
    void aRestoreHidesNoRowThatIsWrittenMeanwhile() throws IOException {
        Path backup = folder.resolve("raced");
        run("backup", backup).json();
        BackupManifest manifest = Backups.mainJob(backup).manifest();
        Catalog catalog = Backups.mainJob(backup).catalog();
        try (var target = LocalCluster.start(
                        folder.resolve("sixth"), LocalCluster.Options.DEFAULTS.with("partitions", 8));
                Tidetable restorer = target.connect();
                Tidetable service = target.connect()) {
            Update like = Update.of("videos", "v").add("likes", 1);
            service.session().update(like);

            assertThatThrownBy(() -> new RestoreTarget(restorer, manifest)
                            .begin(Backups.mainJob(backup).spec(), catalog))
                    .hasMessageContainingAll(Catalog.REPLACED_PREFIX, "videos' has rows");
            assertThatThrownBy(() ->
                            service.session().withTimeout(Duration.ofSeconds(3)).update(like))
                    .isInstanceOf(TidetableException.class);
            assertThat(Run.on(target, "job", "deploy", jar).error()).contains("a restore has not finished");
            assertThatThrownBy(() -> service.session()
                            .withTimeout(Duration.ofSeconds(1))
                            .update(Update.of("totals", "ann").add("sum", 1)))
                    .hasMessageContaining("a restore of this cluster has not finished");
            assertThatThrownBy(() -> service.table("videos")).hasMessageContaining("unknown table");
            String replaced = restorer.map().catalog().tables().stream()
                    .map(Catalog.Table::name)
                    .filter(name -> name.endsWith(":videos"))
                    .findFirst()
                    .orElseThrow();
            Path export = folder.resolve("replaced.jsonl");
            assertThat(Run.on(target, "export", "totals", "-o", export).error()).contains("a restore has not finished");
            assertThat(export).doesNotExist();
            Run.on(target, "export", replaced, "-o", export).json();
            assertThat(export).content().contains("\"likes\":1");
        }
    }

    private static List<String> rows(LocalCluster of) throws IOException {
        Path export = Files.createTempFile(folder, "export", "");
        Run.on(of, "export", "totals", "-o", export).json();
        return Files.readAllLines(export).stream()
                .map(line -> line.replaceFirst("\"epoch\":\\d+", ""))
                .sorted()
                .toList();
    }
}
