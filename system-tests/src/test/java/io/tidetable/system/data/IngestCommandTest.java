package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.*;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Files that are sent again, have grown, are damaged, or are saved as people save them. */
@Tag(LedgerCluster.SHORT_EPOCHS)
class IngestCommandTest extends LedgerCluster {
    @Test
    void aFileOfManyBatchesIsAppliedOnceAlsoWhenItHasGrownOrIsZipped() throws IOException {
        String lines = (payment("once", 1) + "\n").repeat(60_000);
        Path file = file(lines);
        assertThat(run("ingest", file).json().get("applied").asInt()).isEqualTo(60_000);
        Files.write(file, zipped(lines));
        assertThat(run("ingest", file).json().get("applied").asInt()).isZero();
        Files.write(file, zipped(lines + payment("once", 2).repeat(40_000)));
        assertThat(run("ingest", file).json().get("applied").asInt()).isEqualTo(40_000);
        assertThat(row("once").get("sum").asInt()).isEqualTo(140_000);
    }

    @Test
    void aPipeThatHasGrownGoesOnWithItsStream() throws Exception {
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        String first = payment("piped", 1) + payment("piped", 2);
        for (String text : List.of(first, first + payment("piped", 4))) {
            var writing = new FutureTask<>(() -> Files.writeString(pipe, text));
            Thread.ofPlatform().daemon().start(writing);
            run("ingest", pipe).json();
            writing.get();
        }
        assertThat(row("piped").get("sum").asInt()).isEqualTo(7);
    }

    @Test
    void aMisnamedFieldIsRefusedBeforeAnythingIsSent() throws IOException {
        Path csv = file("user,amount,note\nmisnamed,1,\n");
        Path json = file("{\"user\": \"misnamed\", \"amount\": 20, \"note\": null}");
        Path rows = file("{\"key\": \"misnamed\", \"row\": {\"total\": 7, \"note\": \"\", \"vector\": [0, 0]}}");
        assertThat(run("ingest", csv).error()).contains("'amount_cents'", "'amount'", "--missing amount_cents");
        assertThat(run("ingest", json, "--ignore-unknown").error()).contains("--missing amount_cents");
        assertThat(run("import", "totals", rows, "--ignore-unknown").error()).contains("'total'", "--missing sum");
        assertThat(run("ingest", csv, "--missing", "note").error()).contains("--missing amount_cents");
        assertThat(row("misnamed").isNull()).isTrue();

        Files.writeString(csv, "user,amount_cents,note\nmisnamed,1,\n");
        run("ingest", csv).json();
        run("ingest", json, "--ignore-unknown", "--missing", "amount_cents").json();
        assertThat(row("misnamed").get("sum").asInt()).isOne();
    }

    @Test
    void aFieldThatAGrownFileHadEarlierIsNotMissing() throws IOException {
        Path file = file("{\"user\": \"rare\", \"amount_cents\": 1, \"note\": \"x\", \"id\": 1}\n");
        run("ingest", file, "--ignore-unknown").json();
        Files.writeString(file, "{\"user\": \"rare\", \"id\": 2}\n", StandardOpenOption.APPEND);
        assertThat(run("ingest", file, "--ignore-unknown").json().get("applied").asInt())
                .isOne();
    }

    @Test
    void aUrlOrTheEndingOfAnotherFormatIsRefusedAndNothingIsMade() throws IOException {
        for (Run refused : List.of(
                run("backup", "gs://bucket/x"),
                run("restore", "gs://bucket/x"),
                run("export", "totals", "-o", "gs://bucket/x.jsonl"))) {
            assertThat(refused.exitCode()).isNotZero();
            assertThat(refused.err()).contains("is a URL");
        }
        assertThat(Path.of("gs:")).doesNotExist();
        Path out = Files.createDirectory(folder.resolve("out"));
        for (String name : List.of("x.parquet.gz", "x.CSV", "x.csv.gz", "x.jsonl.zst"))
            assertThat(run("export", "totals", "-o", out.resolve(name)).error()).contains("only JSON Lines");
        assertThat(run("backup", out.resolve("x.tar.gz")).error()).contains("a backup is a folder");
        assertThat(run("restore", file("")).error()).contains("a backup is a folder");
        assertThat(out).isEmptyDirectory();
        run("export", "totals", "-o", out.resolve("totals.2027-01-31")).json();
    }

    @Test
    void anImportThatLacksAFieldIsRefusedIfAStoredRowHasAValueThere() throws IOException {
        Path notes = file("id,note\nlacks-new,a\nlacks-old,b\n");
        run("import", "totals", notes, "--key", "id").json();
        run("import", "totals", notes, "--key", "id").json();
        run("update", "totals", "lacks-old", "--set", "sum=5").json();
        Path flat = file("{\"id\": \"lacks-old\", \"note\": \"c\"}\n");
        String refusal = "";
        for (Path file : List.of(notes, flat)) {
            refusal = run("import", "totals", file, "--key", "id").error();
            assertThat(refusal).contains("lacks-old would lose its sum", "Nothing was sent");
        }
        assertThat(row("lacks-old").get("sum").asLong()).isEqualTo(5);
        run("import", "totals", flat, "--key", "id", "--missing", refusal.replaceAll("(?s).*--missing (\\S+).*", "$1"))
                .json();
        assertThat(row("lacks-old").get("sum").asLong()).isZero();
    }

    @Test
    void aColumnThatAnOptionNamesLooselyIsNotTakenFromItsOwnField() throws IOException {
        run("import", "totals", file("Note,Sum\nloose-di,3\n"), "--key", "Note").json();
        assertThat(row("loose-di").get("note").asString()).isEqualTo("loose-di");
        run("import", "totals", file("Note,note\nloose-ed,own\n"), "--key", "Note")
                .json();
        assertThat(row("loose-ed").get("note").asString()).isEqualTo("own");
        assertThat(run("import", "totals", file("id,Sum\nloose-flo,3\n"), "--key", "id", "--column", "note=Sum")
                        .error())
                .contains("two fields would be read from");
    }

    @Test
    void rowsComeInFromCsvOrFlatJsonAndGoOutAsParquet() throws IOException {
        Path csv = Files.writeString(folder.resolve("rows.csv"), "\uFEFFUser ID;Sum;note\r\ncsv-ann;5;\"a;b\"\r\n");
        assertThat(run("import", "totals", csv).error()).contains("--key COLUMN");
        assertThat(run("import", "totals", csv, "--key", "user").error()).contains("no column for field 'user'");
        run("import", "totals", csv, "--key", "User ID").json();
        Path flat = file("{\"id\": \"flat-bob\", \"cents\": 7}\n");
        run("import", "totals", flat, "--key", "id", "--column", "sum=cents").json();
        assertThat(row("csv-ann").get("sum").asLong()).isEqualTo(5);
        assertThat(row("csv-ann").get("note").asString()).isEqualTo("a;b");
        assertThat(row("flat-bob").get("sum").asLong()).isEqualTo(7);

        run("import", "totals", file("note,sum\nboth-cy,3\n"), "--key", "note").json();
        run("import", "totals", file("{\"sum\": 4711}\n"), "--key", "sum").json();
        assertThat(row("both-cy").get("note").asString()).isEqualTo("both-cy");
        assertThat(row("both-cy").get("sum").asLong()).isEqualTo(3);
        assertThat(row("4711").get("sum").asLong()).isEqualTo(4711);
        Run pointed = run("import", "totals", file("id,sum\n4711.0,1\n"), "--key", "id");
        assertThat(pointed.err()).contains("another key than the whole number");

        Path parquet = folder.resolve("totals.parquet");
        long rows = run("export", "totals", "-o", folder.resolve("totals.jsonl"))
                .json()
                .get("rows")
                .asLong();
        assertThat(run("export", "totals", "--fields", "sum", "-o", parquet)
                        .json()
                        .get("rows")
                        .asLong())
                .isEqualTo(rows);
        assertThat(Files.readString(parquet, ISO_8859_1))
                .startsWith("PAR1")
                .endsWith("PAR1")
                .doesNotContain("vector");
        assertThat(run("export", "totals", "--fields", "smu", "-o", parquet).error())
                .contains("smu");
        assertThat(run("export", "totals", "--format", "parquet").error()).contains("--output");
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
    void aSecondRunThatWouldSkipOtherLinesAppliesNothingAndSaysSo() throws IOException {
        String same = payment("shifted", 1).repeat(30_000);
        Path file = file(same + "{\"user\": \"shifted\", \"amount_cents\": 100, \"x\": 1}\n" + same);
        run("ingest", file, "--skip-bad-lines").json();
        assertThat(run("ingest", file, "--ignore-unknown").err()).contains("an earlier run skipped 1 bad lines");
        assertThat(row("shifted").get("sum").asInt()).isEqualTo(60_000);
    }

    @Test
    void aResavedCopyThatSkipsOtherLinesOfANamedStreamIsRefused() throws IOException {
        // Among lines that are all alike, only a comparison of the whole stream shows a shift.
        String same = payment("alike", 1).repeat(300_000);
        String text = same + "{\"user\": \"alike\", \"amount_cents\": 100, \"x\": 1}\n" + same;
        run("ingest", file(text), "--stream", "alike", "--skip-bad-lines").json();
        Path resaved = file(text.replace("\n", "\r\n"));
        assertThat(run("ingest", resaved, "--stream", "alike", "--ignore-unknown")
                        .error())
                .contains("holds other events", "Nothing was applied");
        run("ingest", resaved, "--stream", "alike", "--skip-bad-lines").json();
        assertThat(row("alike").get("sum").asInt()).isEqualTo(600_000);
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
    void linesThatWereSkippedAfterTheLastEventAreNotTakenByALaterRun() throws IOException {
        Path file = file(payment("late", 1) + "{\"user\": \"late\", \"amount_cents\": 10, \"x\": 1}\n");
        run("ingest", file, "--skip-bad-lines").json();
        assertThat(run("ingest", file, "--ignore-unknown", "--missing", "note").error())
                .contains("a file of their own");
        assertThat(row("late").get("sum").asInt()).isOne();
    }

    @Test
    void aFileThatGrowsKeepsItsSkipsAndItsUnfinishedLineWaits() throws IOException {
        String start = "user,amount_cents\ngrows,?\ngrows,1\ngrows,12";
        Run first = run("ingest", file(start), "--stream", "grows", "--skip-bad-lines", "--growing");
        assertThat(first.json().get("held_back_from_line").asInt()).isEqualTo(4);
        assertThat(first.err()).contains("holding back line 4");
        Path grown = file(start + "50\ngrows,!\ngrows,7");
        run("ingest", grown, "--stream", "grows", "--skip-bad-lines", "--growing")
                .json();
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

    private static byte[] zipped(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
