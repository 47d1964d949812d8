package io.tidetable.cli.data;

import static java.nio.charset.StandardCharsets.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Files that are sent again, have grown, are damaged, or are saved as people save them. */
class IngestCommandTest extends LedgerCluster {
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
    void anEditedFileIsRefusedWhereverTheEditIs() throws IOException {
        String lines = payments("edited", 1, 101);
        run("ingest", file(lines)).json();
        for (int cents : new int[] {1, 30, 60, 100}) {
            String line = payment("edited", cents);
            for (String edit : new String[] {payment("edited", 0), "", payment("edited", 0) + line})
                assertThat(run("ingest", file(lines.replace(line, edit) + payments("edited", 200, 200 + 9 * cents)))
                                .error())
                        .contains("Nothing was applied", "--apply-whole");
        }
        assertThat(row("edited").get("sum").asInt()).isEqualTo(5050);
    }

    @Test
    void aFileWhoseSkippedLinesAreMendedIsRefused() throws IOException {
        String lines = (payment("mended", 7) + payment("mended", 1)).repeat(3);
        run("ingest", file(lines.replace("7", "?")), "--skip-bad-lines").json();
        assertThat(run("ingest", file(lines)).error()).contains("a file of their own");
        run("ingest", file(payment("mended", 7).repeat(3))).json();
        assertThat(row("mended").get("sum").asInt()).isEqualTo(24);
    }

    @Test
    void growthIsRecognisedBesideALongerFileWithTheSameStart() throws IOException {
        String shared = payments("beside", 1, 101);
        run("ingest", file(shared + payments("other", 1, 9))).json();
        run("ingest", file(shared + payment("beside", 0)), "--apply-whole").json();
        run("ingest", file(shared + payment("beside", 0) + payment("beside", 7)))
                .json();
        assertThat(row("beside").get("sum").asInt()).isEqualTo(2 * 5050 + 7);
    }

    @Test
    void aFileThatTheFifthReleaseSentIsKnownWhenItHasGrownOrBeenEdited() throws IOException {
        byte[] old = payments("old", 1, 201).getBytes(UTF_8);
        Fingerprint print = fingerprint(old);
        run("ingest", file(old), "--stream", "file-" + print.whole()).json();
        try (Tidetable client = cluster.connect()) {
            new Registers(client, source(client))
                    .set("file-start-" + print.starts().lastEntry().getValue(), old.length)
                    .join();
        }
        run("ingest", file(old)).json();
        run("ingest", file(payments("old", 1, 202))).json();
        assertThat(run("ingest", file(payments("old", 1, 200) + payment("old", 0)))
                        .error())
                .contains("--apply-whole");
        assertThat(row("old").get("sum").asInt()).isEqualTo(201 * 202 / 2);
    }

    @Test
    void runsThatOverlapOnAGrowingFileAgreeOnItsStreamBeforeEitherHasSentAnything() throws Exception {
        try (Tidetable client = cluster.connect()) {
            for (boolean shorterFirst : new boolean[] {true, false}) {
                Path log = file(payments("race" + shorterFirst, 1, 3));
                Callable<String> shorter = unfinishedRun(client, log);
                Files.writeString(log, payments("race" + shorterFirst, 1, 300));
                Callable<String> longer = unfinishedRun(client, log);
                assertThat((shorterFirst ? shorter : longer).call())
                        .isEqualTo((shorterFirst ? longer : shorter).call());
            }
        }
    }

    /** Reads the file now, and finds its stream when it is called. */
    private static Callable<String> unfinishedRun(Tidetable client, Path log) throws IOException {
        try (Spool spool = new Spool(source(client))) {
            EventFile events = new EventFile();
            var content = events.read("log", log.toString(), false, spool, events.remarks(_ -> {}));
            var streams = new FileStreams(new Registers(client, spool.source()), log, content);
            return () -> streams.find(spool.records(), false).stream();
        }
    }

    private static Schema source(Tidetable client) {
        return client.source("payments");
    }

    private static Fingerprint fingerprint(byte[] content) throws IOException {
        try (var taker = new Fingerprint.Taker(new ByteArrayInputStream(content), Fingerprint.standardLengths())) {
            taker.readAllBytes();
            return taker.result();
        }
    }

    private static String payments(String user, int fromCents, int toCents) {
        return IntStream.range(fromCents, toCents)
                .mapToObj(cents -> payment(user, cents))
                .collect(Collectors.joining());
    }

    @Test
    void aRowThatWasSentHalfWrittenIsNotSentAgain() throws IOException {
        run("ingest", file("user,amount_cents\nhalf,1")).json();
        assertThat(run("ingest", file("user,amount_cents\nhalf,12\n")).error()).contains("holds other events");
    }

    @Test
    void aPipeThatHasGrownGoesOnWithItsStream() throws Exception {
        String first = payment("piped", 1) + payment("piped", 2);
        run("ingest", file(first)).json();
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        var writing = new FutureTask<>(() -> Files.writeString(pipe, first + payment("piped", 4)));
        Thread.ofPlatform().daemon().start(writing);

        assertThat(run("ingest", pipe).err()).contains("goes on with that stream");
        writing.get();
        assertThat(row("piped").get("sum").asInt()).isEqualTo(7);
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

    private static byte[] zipped(String text) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
