package io.tidetable.cli.data;

import static java.nio.charset.StandardCharsets.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.cli.cluster.LocalCluster;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.client.Update;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** The data commands against five node processes that run {@link LedgerJob}. Each test has users of its own. */
@Timeout(180)
class DataCommandsTest {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static Path jar;

    @BeforeAll
    static void start() throws IOException {
        jar = LedgerJob.writeJar(folder.resolve("ledger.jar"));
        cluster = LocalCluster.start(
                folder.resolve("first"),
                LocalCluster.Options.DEFAULTS.with("partitions", 16).with("job", jar));
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aFileIsAppliedOnceAndAChangedOneIsNotSkipped() throws IOException {
        String lines = payment("once", 1).repeat(60_000);
        assertThat(run("ingest", file(lines.getBytes(UTF_8)))
                        .json()
                        .get("applied")
                        .asInt())
                .isEqualTo(60_000);
        assertThat(run("ingest", file(zipped(lines))).json().get("applied").asInt())
                .isZero();
        assertThat(run("ingest", file(lines.substring(payment("once", 1).length()) + payment("once", 5)))
                        .json()
                        .get("applied")
                        .asInt())
                .isEqualTo(60_000);
        assertThat(row("once").get("sum").asInt()).isEqualTo(120_004);
    }

    @Test
    void aFileThatHasGrownGoesOnWithItsStreamThoughNoneIsNamed() throws IOException {
        String first = "user,amount_cents\ngrown,1\n";
        String second = first + "grown,10\n".repeat(20_000);
        run("ingest", file(first)).json();
        assertThat(run("ingest", file(zipped(second))).err()).contains("goes on with that stream");
        run("ingest", file(second + "grown,1000000\n")).json();
        run("ingest", file(first)).json();
        assertThat(run("ingest", file(first + "grown,7\n".repeat(30_000))).error())
                .contains("holds other events");
        assertThat(row("grown").get("sum").asInt()).isEqualTo(1_200_001);
    }

    @Test
    void aStreamThatWasCutShortGoesOnAndOneThatDiffersIsRefused() throws IOException {
        String start = payment("cut", 1).repeat(200_000);
        run("ingest", file(start), "--stream", "named").json();
        run("ingest", file(start + payment("cut", 2)), "--stream", "named").json();
        assertThat(run(
                                "ingest",
                                file(start.replaceFirst("1", "7") + payment("cut", 2) + payment("cut", 9)),
                                "--stream",
                                "named")
                        .error())
                .contains("holds other events");
        assertThat(row("cut").get("sum").asInt()).isEqualTo(200_002);
    }

    @Test
    void aClosedStreamIsRefusedAndNotAppliedAgain() throws IOException {
        Path events = file(payment("closed", 3));
        run("ingest", events, "--stream", "old-1").json();
        run("close-streams", "old-", "--for-good").json();
        assertThat(run("ingest", events, "--stream", "old-1").error()).contains("closed for good");
        assertThat(row("closed").get("sum").asInt()).isEqualTo(3);
    }

    @Test
    void theNamesThatNewStreamsGetCannotBeClosed() {
        for (String prefix : new String[] {"p", "stdin-", "import-2"})
            assertThat(run("close-streams", prefix, "--for-good").error()).contains("get today");
        run("close-streams", "producer-2001-01", "--for-good").json();
    }

    @Test
    void aBadLineFarIntoAFileChangesNothingUnlessItIsToBeSkipped() throws IOException {
        Path file = file(payment("bad", 1).repeat(70_000) + "{\"user\": [3]}\n" + payment("bad", 1));
        assertThat(run("ingest", file).error()).contains("line 70001: field 'user' takes a string");
        assertThat(row("bad").isNull()).isTrue();
        assertThat(run("ingest", file, "--skip-bad-lines").err()).contains("skipping line 70001");
        assertThat(row("bad").get("sum").asInt()).isEqualTo(70_001);
    }

    @Test
    void aSecondRunThatSkipsOtherLinesIsRefused() throws IOException {
        // Among lines that are all alike, only a comparison of the whole stream shows a shift.
        String same = payment("shifted", 1).repeat(300_000);
        Path file = file(same + "{\"user\": \"shifted\", \"amount_cents\": 100, \"x\": 1}\n" + same);
        run("ingest", file, "--skip-bad-lines").json();
        assertThat(run("ingest", file, "--ignore-unknown").error())
                .contains("holds other events", "Nothing was applied");
        assertThat(run("ingest", file, "--skip-bad-lines").json().get("applied").asInt())
                .isZero();
        assertThat(row("shifted").get("sum").asInt()).isEqualTo(600_000);
    }

    @Test
    void aUserMayVouchForTheStartOfAStream() throws IOException {
        run("ingest", file(payment("vouched", 1)), "--stream", "vouched").json();
        Path other = file(payment("vouched", 2) + payment("vouched", 10));
        assertThat(run("ingest", other, "--stream", "vouched").error()).contains("--assume-same");
        assertThat(run("ingest", other, "--stream", "vouched", "--assume-same")
                        .json()
                        .get("uncompared")
                        .asInt())
                .isOne();
        assertThat(row("vouched").get("sum").asInt()).isEqualTo(11);
    }

    @Test
    void linesThatWereSkippedAfterTheLastEventAreTakenByALaterRun() throws IOException {
        Path file = file(payment("late", 1) + "{\"user\": \"late\", \"amount_cents\": 10, \"x\": 1}\n");
        run("ingest", file, "--skip-bad-lines").json();
        run("ingest", file, "--ignore-unknown").json();
        assertThat(row("late").get("sum").asInt()).isEqualTo(11);
    }

    @Test
    void aFileThatGrowsKeepsItsSkipsAndItsUnfinishedLineWaits() throws IOException {
        String start = "user,amount_cents\ngrows,?\ngrows,1\ngrows,12";
        Run first = run("ingest", file(start), "--stream", "grows", "--skip-bad-lines");
        assertThat(first.json().get("held_back_from_line").asInt()).isEqualTo(4);
        assertThat(first.err()).contains("holding back line 4");
        Path grown = file(start + "50\ngrows,!\ngrows,7");
        run("ingest", grown, "--stream", "grows", "--skip-bad-lines").json();
        assertThat(row("grows").get("sum").asInt()).isEqualTo(1251);
        run("ingest", grown, "--stream", "grows", "--skip-bad-lines", "--finished")
                .json();
        assertThat(row("grows").get("sum").asInt()).isEqualTo(1258);
    }

    static Stream<Arguments> csvAsPeopleSaveIt() throws IOException {
        return Stream.of(
                Arguments.of(
                        "c1",
                        "\uFEFFsep=;\r\nNote;Amount Cents;USER;Remark\r\n\r\n\"é; ok\";12.0;c1;x\r\n;;;\r\n"
                                .getBytes(UTF_8),
                        "'Remark'"),
                Arguments.of("c2", "\uFEFFuser\tamount_cents\tnote\nc2\t12\té; ok".getBytes(UTF_16LE), ""),
                Arguments.of(
                        "c3",
                        zipped("Payments in May\nuser, amountCents, note\nc3, 12, \"é; ok\"\n"),
                        "ignoring line 1"),
                Arguments.of(
                        "c4",
                        "\uFEFF\"user\",note,amount_cents\nc4,x,5\n\uFEFF\"user\",note,amount_cents\nc4,é; ok,7\n"
                                .getBytes(UTF_8),
                        "ignoring line 3, which repeats the header"));
    }

    @ParameterizedTest
    @MethodSource
    void csvAsPeopleSaveIt(String user, byte[] csv, String remark) throws IOException {
        assertThat(run("ingest", file(csv)).err()).contains(remark);
        assertThat(row(user).toString()).startsWith("{\"sum\":12,\"note\":\"é; ok\"");
    }

    static Stream<Arguments> damagedInputIsNamed() throws IOException {
        byte[] gzip = zipped(payment("damaged", 1));
        return Stream.of(
                Arguments.of(
                        "user,note\ndamaged,\"two\nlines\"\ndamaged,a,b\n".getBytes(UTF_8), "line 4: it has 3 cells"),
                Arguments.of(
                        "user,note\ndamaged,\"open\ndamaged,b\n".getBytes(UTF_8), "line 2: a quote is never closed"),
                Arguments.of("user,note\ndamaged,\"a\"b\n".getBytes(UTF_8), "line 2"),
                Arguments.of("user,note\ndamaged,café\n".getBytes(ISO_8859_1), "line 2: field 'note' is not UTF-8"),
                Arguments.of("user,amount_cents\ndamaged,1.500\n".getBytes(UTF_8), "not '1.500'"),
                Arguments.of("user,note\ndamaged,a\nnote,user\nb,damaged\n".getBytes(UTF_8), "line 3: it is a header"),
                Arguments.of("user,User\na,b\n".getBytes(UTF_8), "2 columns for field 'user'"),
                Arguments.of("damaged,12\n".getBytes(UTF_8), "neither JSON Lines nor CSV"),
                Arguments.of(Arrays.copyOf(gzip, gzip.length - 3), "cut short"));
    }

    @ParameterizedTest
    @MethodSource
    void damagedInputIsNamed(byte[] content, String cause) throws IOException {
        assertThat(run("ingest", file(content)).error()).contains(cause, "Nothing was sent");
        assertThat(row("damaged").isNull()).isTrue();
    }

    @Test
    void anUpdateWithAnIdIsAppliedOnceAndAnImportPutsTheRowBack() throws IOException {
        for (int i = 0; i < 2; i++)
            run("update", "totals", "edited", "--add", "sum=4", "--set", "vector=1.5,-2", "--id", "case-1")
                    .json();
        Path export = folder.resolve("totals.jsonl");
        run("export", "totals", "-o", export).json();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(export)))
                .isEqualTo("rw-------");
        run("update", "totals", "edited", "--delete").json();
        assertThat(row("edited").isNull()).isTrue();
        run("import", "totals", export).json();
        assertThat(row("edited").toString()).isEqualTo("{\"sum\":4,\"note\":\"\",\"vector\":[1.5,-2.0]}");
    }

    @Test
    void deadLettersAreListedAndSentAgainOnce() throws IOException {
        run("ingest", file(payment("refunded", 10) + payment("refunded", -3) + payment("refunded", -4)))
                .json();
        JsonNode letters = run("dead-letters", "list").json().get("letters");
        assertThat(letters).hasSize(2);
        assertThat(letters.at("/0/cause").asString()).contains("no refunds");
        assertThat(letters.at("/0/record/amount_cents").asInt()).isEqualTo(-3);
        Path kept = folder.resolve("letters.jsonl");
        run("export", Catalog.DEAD_LETTERS, "-o", kept).json();

        run("job", "deploy", jar, "--param", "refunds=1").json();
        assertThat(run("dead-letters", "resend").json().get("resent").asInt()).isEqualTo(2);
        // As if that run had ended before it removed them.
        run("import", Catalog.DEAD_LETTERS, kept).json();
        run("dead-letters", "resend").json();

        assertThat(row("refunded").get("sum").asInt()).isEqualTo(3);
        assertThat(run("dead-letters", "list").json().get("total").asInt()).isZero();

        // As if another cluster had made them, long ago.
        String older = Files.readString(kept).replaceAll("\"time\":\\d+", "\"time\":1000");
        run("import", Catalog.DEAD_LETTERS, file(older)).json();
        assertThat(run("dead-letters", "resend").error()).contains("imported", "--stream");
        run("dead-letters", "resend", "--stream", "other").json();
        assertThat(row("refunded").get("sum").asInt()).isEqualTo(-4);
        assertThat(run("dead-letters", "list").json().get("total").asInt()).isZero();
    }

    @Test
    void lettersThatNoSourceTakesAreNamedAndHoldUpNoOthers() throws IOException {
        String letter = """
                {"key": "%s", "row": {"stage": "%s", "source": "%s", "time": %d, "record": "%s"}}
                """;
        String payment;
        try (Tidetable client = cluster.connect()) {
            var batch = new EventBatch(client.source("payments"));
            batch.setString(0, "resent").setLong(1, 7).endEvent();
            payment = Base64.getEncoder().encodeToString(Arrays.copyOfRange(batch.toBytes(), 1, batch.sizeBytes()));
        }
        String letters = letter.formatted("0-tombstone", "(read)", "", 1, "")
                + letter.formatted("0-orphan", "a_gone", "backup:gone", 1, payment)
                + letter.formatted("0-sound", "z_last", "payments", 1, payment);
        run("import", Catalog.DEAD_LETTERS, file(letters)).json();

        Run resend = run("dead-letters", "resend");

        assertThat(resend.json().toString()).isEqualTo("{\"resent\":1,\"kept\":2}");
        assertThat(resend.err()).contains("0-tombstone", "hold no event", "0-orphan", "no source 'backup:gone'");
        assertThat(row("resent").get("sum").asInt()).isEqualTo(7);
        for (String key : List.of("0-tombstone", "0-orphan")) {
            assertThat(run("dead-letters", "list").json().findValuesAsString("key"))
                    .contains(key);
            run("update", Catalog.DEAD_LETTERS, key, "--delete").json();
        }
    }

    @Test
    void parametersCarryOverUntilTheyAreDroppedByName() {
        run("job", "deploy", jar, "--param", "refunds=2").json();
        run("job", "deploy", jar).json();
        assertThat(run("job", "show").json().get("parameters").toString()).isEqualTo("{\"refunds\":\"2\"}");
        assertThat(run("job", "deploy", "--drop-param", "refund").error()).contains("no parameter [refund]");
        assertThat(run("job", "deploy", "--drop-param", "refunds").json().get("parameters"))
                .isEmpty();
    }

    @Test
    void aBackupIsRestoredIntoAClusterOfAnotherSizeWithItsJobAndOffsets() throws IOException {
        Path events = file(
                IntStream.range(0, 500).mapToObj(i -> payment("kept-" + i, i)).collect(Collectors.joining()));
        run("ingest", events).json();
        run("ingest", events, "--stream", "backed-up").json();
        run("import", "totals", file("{\"key_base64\": \"/wA=\", \"row\": {\"sum\": 1}}"))
                .json();
        Path backup = folder.resolve("backup");
        run("backup", backup).json();
        assertThat(run("restore", backup).error()).contains("only into an empty cluster");

        try (var second = LocalCluster.start(
                folder.resolve("second"),
                LocalCluster.Options.DEFAULTS.withNodes(6).with("partitions", 23))) {
            Run.on(second, "restore", backup).json();
            Run.on(second, "restore", backup).json();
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
            DataCommand.inGroups(names, 10_000, name -> client.send(name, 0, 1, nothing));

            Run.on(own, "backup", backup).json();

            assertThat(BackupManifest.read(backup).streams().stream()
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
            Run.on(first, "update", "totals", "ann", "--set", "visits=3").json();
            Run.on(first, "job", "deploy", jar, "--param", "extended=0").json();
            Run.on(first, "backup", backup).json();
        }
        // This cluster starts with Tidewater, whose viewers have other fields, and 'banned' another type.
        try (var second = LocalCluster.start(folder.resolve("fifth"), options)) {
            Run.on(second, "restore", backup).json();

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
        Catalog before = BackupCatalog.read(backup, BackupManifest.read(backup));
        Catalog after = BackupCatalog.read(again, BackupManifest.read(again));
        assertThat(after.tables()).isEqualTo(before.tables());
        assertThat(after.sources()).containsExactlyInAnyOrderElementsOf(before.sources());
        assertThat(BackupManifest.read(again).rows()).isEqualTo(2);
    }

    @Test
    void aRestoreHidesNoRowThatIsWrittenMeanwhile() throws IOException {
        Path backup = folder.resolve("raced");
        run("backup", backup).json();
        BackupManifest manifest = BackupManifest.read(backup);
        Catalog catalog = BackupCatalog.read(backup, manifest);
        try (var target = LocalCluster.start(
                        folder.resolve("sixth"), LocalCluster.Options.DEFAULTS.with("partitions", 8));
                Tidetable restorer = target.connect();
                Tidetable service = target.connect()) {
            Update like = Update.of("videos", "v").add("likes", 1);
            service.session().update(like);

            assertThatThrownBy(() -> RestoreCommand.replaceJob(restorer, manifest.job(backup), catalog, manifest))
                    .hasMessageContainingAll(Catalog.REPLACED_PREFIX, "videos' has rows");
            assertThatThrownBy(() ->
                            service.session().withTimeout(Duration.ofSeconds(3)).update(like))
                    .isInstanceOf(TidetableException.class);
            assertThatThrownBy(() -> service.table("videos")).hasMessageContaining("unknown table");
            String replaced = restorer.map().catalog().tables().stream()
                    .map(Catalog.Table::name)
                    .filter(name -> name.endsWith(":videos"))
                    .findFirst()
                    .orElseThrow();
            Path export = folder.resolve("replaced.jsonl");
            Run.on(target, "export", replaced, "-o", export).json();
            assertThat(export).content().contains("\"likes\":1");
        }
    }

    @Test
    void statusListsTheNodesAndAMistypedOneIsNotRetired() {
        assertThat(run("status").json().get("nodes")).hasSize(5);
        assertThat(run("retire", "n55").error()).contains("no node 'n55'");
    }

    private static List<String> rows(LocalCluster of) throws IOException {
        Path export = Files.createTempFile(folder, "export", "");
        Run.on(of, "export", "totals", "-o", export).json();
        return Files.readAllLines(export).stream()
                .map(line -> line.replaceFirst("\"epoch\":\\d+", ""))
                .sorted()
                .toList();
    }

    private static JsonNode row(String user) {
        return run("get", "totals", user, "--sync").json().at("/rows/0");
    }

    private static String payment(String user, int cents) {
        return "{\"user\": \"%s\", \"amount_cents\": %d}\n".formatted(user, cents);
    }

    private static Path file(String content) throws IOException {
        return file(content.getBytes(UTF_8));
    }

    private static Path file(byte[] content) throws IOException {
        return Files.write(Files.createTempFile(folder, "input", ""), content);
    }

    private static byte[] zipped(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static Run run(Object... arguments) {
        return Run.on(cluster, arguments);
    }
}
