package io.tidetable.system.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.Run;
import io.tidetable.tools.upgrade.ReleasedFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files {@code ingest} goes on with, which it refuses, and which are new. */
@Tag(LedgerCluster.SHORT_EPOCHS)
class EditedFilesTest extends LedgerCluster {
    private static final String HEADER = "user,amount_cents,note\n";

    @Test
    void aFileThatEqualsAnotherOrBeginsWithItIsRefusedUntilTheUserDecides() throws IOException {
        String one = csv("days", 1, 1);
        String stream = streamOf(run("ingest", file(one)));
        for (Path other : List.of(file(one), file(csv("days", 1, 2)))) {
            assertThat(run("ingest", other).error())
                    .contains("Nothing was applied", "--same-as " + stream, "--apply-whole");
            assertThat(applied(other, "--apply-whole")).isPositive();
            assertThat(List.of(applied(other, "--apply-whole"), applied(other), applied(other, "--same-as", stream)))
                    .containsOnly(0);
            Files.writeString(other, rows("days", 100, 100), APPEND);
            assertThat(applied(other)).isOne();
        }
        assertThat(sum("days")).isEqualTo(1 + 101 + 103);
    }

    @Test
    void aRotatedLogIsNewAndItsOldPartGoesOnUnderItsNewName() throws IOException {
        Path log = file(csv("rotated", 1, 3));
        String stream = streamOf(run("ingest", log));
        Files.writeString(log, rows("rotated", 4, 4), APPEND);
        Path old = Files.move(log, folder.resolve("rotated.1"));
        Files.writeString(log, csv("rotated", 5, 6));

        assertThat(run("ingest", log).err()).contains("all events of this one are new");
        assertThat(run("ingest", old).error()).contains(log.toString(), "--same-as " + stream);
        assertThat(applied(old, "--same-as", stream)).isOne();
        assertThat(List.of(
                        applied(old, "--same-as", stream), applied(old, "--apply-whole"), applied(old), applied(log)))
                .containsOnly(0);
        assertThat(sum("rotated")).isEqualTo(21);
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "middle", "removed", "added", "trimmed", "resaved", "most"})
    void aFileThatIsEditedInPlaceIsRefusedAndGoesOnAfterItsOldEvents(String edit) throws IOException {
        String old = csv(edit, 1, 9);
        Path file = file(old);
        String stream = streamOf(run("ingest", file));
        String grown = old + rows(edit, 100, 100);
        Files.writeString(
                file,
                switch (edit) {
                    case "first" -> grown.replace(",1,", ",0,");
                    case "middle" -> grown.replace(",5,", ",0,");
                    case "removed" -> grown.replace(rows(edit, 5, 5), "");
                    case "added" -> grown.replace(rows(edit, 5, 5), rows(edit, 20, 22) + rows(edit, 5, 5));
                    case "trimmed" -> grown.replace(rows(edit, 1, 7), "");
                    case "resaved" ->
                        grown.replace(edit, '"' + edit + '"').replace(',', ';').replace("\n", "\r\n");
                    default -> grown.replaceAll(",[2-8],", ",0,");
                });
        assertThat(run("ingest", file).error()).contains("Nothing was applied", "--same-as " + stream);
        assertThat(applied(file, "--same-as", stream)).isOne();
        assertThat(applied(file)).isZero();
        assertThat(sum(edit)).isEqualTo(145);
    }

    @Test
    void anEditedLastEventLooksLikeANewOneInItsPlaceSoTheUserMustVouchForIt() throws IOException {
        Path file = file(csv("last", 1, 4));
        String stream = streamOf(run("ingest", file));
        Files.writeString(file, csv("last", 1, 3) + rows("last", 99, 100));
        assertThat(run("ingest", file, "--same-as", stream).error())
                .contains("If line 5 is that event", "--assume-same");
        assertThat(applied(file, "--same-as", stream, "--assume-same")).isOne();
        assertThat(sum("last")).isEqualTo(110);
    }

    @Test
    void sameAsDoesNotGoByLineNumberOnceLinesHaveShifted() throws IOException {
        String stream = streamOf(run("ingest", file(csv("shift", 1, 8))));
        for (String copy : List.of(
                csv("shift", 1, 3) + rows("shift", 20, 21),
                csv("shift", 1, 3) + rows("shift", 20, 29),
                csv("shift", 1, 1) + "\n\n" + rows("shift", 2, 7) + rows("shift", 20, 21)))
            assertThat(run("ingest", file(copy), "--same-as", stream, "--assume-same")
                            .error())
                    .contains("cannot tell where");
        assertThat(sum("shift")).isEqualTo(36);
    }

    @Test
    void amongRepeatedLinesSameAsNeedsAllOfThemUnchanged() throws IOException {
        String pair = rows("pairs", 1, 2);
        String old = HEADER + pair + rows("pairs", 3, 3) + pair;
        String stream = streamOf(run("ingest", file(old)));
        for (String copy :
                List.of(csv("pairs", 1, 3) + rows("pairs", 7, 9), HEADER + pair + rows("pairs", 1, 1) + pair))
            assertThat(run("ingest", file(copy), "--same-as", stream).error()).contains("cannot tell where");
        assertThat(applied(file((old + pair).replace("\n", "\r\n\r\n")), "--same-as", stream))
                .isEqualTo(2);
        assertThat(sum("pairs")).isEqualTo(12);
    }

    @Test
    void onlyTheLastFileAtAPathGoesOnByItself() throws IOException {
        Path file = file(csv("turns", 1, 1));
        run("ingest", file).json();
        run("ingest", Files.writeString(file, csv("turns", 10, 11))).json();
        Files.writeString(file, csv("turns", 1, 2));
        assertThat(run("ingest", file).error()).contains("--same-as", "--apply-whole");
        assertThat(List.of(applied(file, "--apply-whole"), applied(file, "--apply-whole")))
                .containsExactly(2, 0);
        assertThat(sum("turns")).isEqualTo(25);
    }

    @Test
    void aFileThatHasMovedAwayLeavesItsPathToNewFiles() throws IOException {
        Path log = file(csv("left", 1, 1));
        String stream = streamOf(run("ingest", log));
        assertThat(applied(Files.move(log, folder.resolve("left.1")), "--same-as", stream))
                .isZero();
        assertThat(applied(Files.writeString(log, csv("left", 1, 2)), "--apply-whole"))
                .isEqualTo(2);
    }

    @Test
    void theWholeOfAnIngestedFileIsRefusedAnywhereInAnother() throws IOException {
        Path first = file(csv("held", 1, 2));
        Path second = file(csv("held", 10, 12));
        for (Path file : List.of(first, second)) run("ingest", file).json();
        Files.writeString(first, csv("held", 10, 12), APPEND);
        Path around = file(csv("held", 100, 150) + rows("held", 10, 14));
        for (Path file : List.of(first, around))
            assertThat(run("ingest", file).error()).contains("all 3 events of " + second, "--apply-whole");
        assertThat(sum("held")).isEqualTo(36);
        assertThat(applied(first, "--apply-whole")).isEqualTo(3);
        assertThat(applied(Files.writeString(first, rows("held", 5, 5), APPEND)))
                .isOne();
    }

    @Test
    void aPartOfAnIngestedFileIsRefused() throws IOException {
        Path whole = file(csv("parted", 1, 200));
        run("ingest", whole).json();
        for (String part : List.of(csv("parted", 193, 200), csv("parted", 70, 90), csv("parted", 150, 250)))
            assertThat(run("ingest", file(part)).error()).contains("a part of " + whole, "--apply-whole");
        assertThat(run("ingest", file(csv("parted", 0, 0) + rows("parted", 2, 200)))
                        .error())
                .contains("a part of " + whole);
        assertThat(sum("parted")).isEqualTo(20_100);
    }

    @Test
    void aFewRepeatedLinesAreNewInputAndAReorderedCopyIsRefused() throws IOException {
        run("ingest", file(csv("few", 1, 20))).json();
        assertThat(applied(file(csv("few", 5, 7)))).isEqualTo(3);
        String reversed = String.join("\n", rows("few", 1, 20).lines().toList().reversed());
        Path copy = file(HEADER + reversed + "\n");
        assertThat(run("ingest", copy).error())
                .contains("in another order", "--apply-whole")
                .doesNotContain("--same-as");
        assertThat(sum("few")).isEqualTo(210 + 18);
        assertThat(applied(copy, "--apply-whole")).isEqualTo(20);
        assertThat(sum("few")).isEqualTo(210 + 18 + 210);
    }

    @ParameterizedTest
    @ValueSource(strings = {"day.csv", ""})
    void aLinkStandsForTheFileThatItLeadsTo(String target) throws IOException {
        String user = "linked" + target;
        Path link = folder.resolve(user);
        Path named = target.isEmpty() ? link.resolve("day.csv") : link;
        Path monday = Files.createTempDirectory(folder, "monday");
        Path tuesday = Files.createTempDirectory(folder, "tuesday");
        Files.createSymbolicLink(link, monday.resolve(target));
        Files.writeString(monday.resolve("day.csv"), csv(user, 1, 1));
        assertThat(applied(named)).isOne();
        assertThat(applied(Files.writeString(named, rows(user, 2, 2), APPEND))).isOne();

        Files.delete(link);
        Files.createSymbolicLink(link, tuesday.resolve(target));
        for (String text : List.of(csv(user, 1, 2), csv(user, 2, 3), csv(user, 1, 3)))
            assertThat(run("ingest", Files.writeString(named, text)).error()).contains("--same-as", "--apply-whole");
        assertThat(applied(named, "--apply-whole")).isEqualTo(3);
        assertThat(List.of(applied(named), applied(monday.resolve("day.csv")), applied(tuesday.resolve("day.csv"))))
                .containsOnly(0);
        assertThat(sum(user)).isEqualTo(3 + 6);
    }

    /** An earlier release stored a link's own path, which is all that the cluster knows of a file that has since become a link. */
    @Test
    void aFileThatIsKnownByWhatIsNowALinkGoesOnAndIsThenKnownByItsTarget() throws IOException {
        Path link = file(csv("relinked", 1, 1));
        run("ingest", link).json();
        Files.createSymbolicLink(link, Files.move(link, folder.resolve("relinked")));
        assertThat(applied(link)).isZero();
        Files.delete(link);
        Files.createSymbolicLink(link, file(csv("relinked", 1, 2)));
        assertThat(run("ingest", link).error()).contains("--apply-whole");
        assertThat(applied(Files.writeString(folder.resolve("relinked"), rows("relinked", 5, 5), APPEND)))
                .isOne();
    }

    @Test
    void aPipesNameSaysNothingOfItsFile() throws Exception {
        String stream = streamOf(piped(csv("piped", 1, 1)));
        assertThat(piped(csv("piped", 1, 2)).error()).contains("--same-as " + stream, "--apply-whole");
        assertThat(piped(csv("piped", 1, 1)).error()).contains("--same-as " + stream, "--stream");
        piped(csv("piped", 1, 1), "--same-as", stream).json();
        piped(csv("piped", 1, 2), "--apply-whole").json();
        assertThat(piped(csv("piped", 1, 2), "--apply-whole").error()).contains("Nothing was applied");
        for (int run = 0; run < 2; run++)
            piped(csv("piped", 1, 1) + rows("piped", 10, 10), "--same-as", stream)
                    .json();
        assertThat(sum("piped")).isEqualTo(1 + 3 + 10);
    }

    @Test
    void aNamedStreamTakesAFinishedFileWholeAndAsksAboutAPipe() throws Exception {
        assertThat(applied(file(HEADER + "whole,1,"), "--stream", "whole")).isOne();
        Path log = file("user,amount_cents\nwhole,2");
        try (var _ = Files.newOutputStream(log, APPEND)) {
            assertThat(applied(log, "--stream", "open")).isZero();
        }
        String text = csv("whole", 10, 10) + "whole,20,";
        assertThat(piped(text, "--stream", "pipe").error()).contains("Nothing was applied", "--finished", "--growing");
        assertThat(sum("whole")).isOne();
        piped(text, "--stream", "pipe", "--growing").json();
        assertThat(sum("whole")).isEqualTo(11);
        piped(text, "--stream", "pipe", "--finished").json();
        assertThat(sum("whole")).isEqualTo(31);
    }

    @Test
    void aFileThatIsRewrittenInPlaceWithTheSameFirstBytesHasGrown() throws IOException {
        Path batch = file(csv("replaced", 1, 1));
        run("ingest", batch).json();
        Files.writeString(batch, csv("replaced", 1, 2));
        assertThat(run("ingest", batch, "--apply-whole").error()).contains("skip its first 1 events", "--stream");
        assertThat(sum("replaced")).isOne();
        assertThat(applied(batch)).isOne();
        assertThat(applied(batch, "--stream", "replaced")).isEqualTo(2);
    }

    @Test
    void oneWhoseNewLinesRepeatEarlierOnesTakesBothFlags() throws IOException {
        String lines = csv("synced", 1, 20);
        Path log = file(lines);
        String stream = streamOf(run("ingest", log));
        Files.move(file(lines + lines.substring(HEADER.length())), log, REPLACE_EXISTING);
        assertThat(run("ingest", log, "--same-as", stream).error()).contains("add --apply-whole");
        assertThat(applied(log, "--same-as", stream, "--apply-whole")).isEqualTo(20);
        assertThat(sum("synced")).isEqualTo(420);
    }

    @Test
    void aFileThatReplacesAnotherAndBeginsWithItIsRefusedUntilTheUserDecides() throws IOException {
        Path batch = file(csv("swapped", 1, 1));
        String stream = streamOf(run("ingest", batch));
        for (int last = 1; last <= 2; last++) {
            Files.move(file(csv("swapped", 1, last)), batch, REPLACE_EXISTING);
            assertThat(run("ingest", batch).error()).contains("has replaced", "--same-as " + stream, "--apply-whole");
            assertThat(applied(batch, "--same-as", stream)).isEqualTo(last - 1);
            assertThat(applied(batch)).isZero();
        }
        Files.move(file(csv("swapped", 1, 2)), batch, REPLACE_EXISTING);
        assertThat(List.of(applied(batch, "--apply-whole"), applied(batch, "--apply-whole"), applied(batch)))
                .containsExactly(2, 0, 0);
        assertThat(sum("swapped")).isEqualTo(6);
    }

    @Test
    void aNamedStreamRemembersLinesThatWereSkippedWithoutAnEvent() throws IOException {
        Path log = file(csv("alone", 1, 1));
        run("ingest", log, "--stream", "alone").json();
        for (int line = 0; line < 2; line++) {
            Files.write(log, "alone,100,caf\u00e9\n".getBytes(ISO_8859_1), APPEND);
            assertThat(applied(log, "--stream", "alone", "--skip-bad-lines")).isZero();
        }
        assertThat(run("ingest", log, "--stream", "alone", "--encoding", "latin1")
                        .error())
                .contains("skipped 2 bad lines that can be read");
        assertThat(applied(log, "--stream", "alone", "--encoding", "latin1", "--assume-same"))
                .isZero();
        for (int amount = 2; amount <= 3; amount++) {
            Files.writeString(log, rows("alone", amount, amount), APPEND);
            assertThat(applied(log, "--stream", "alone", "--encoding", "latin1"))
                    .isOne();
        }
        assertThat(applied(file(csv("alone", 1, 4)), "--stream", "alone")).isOne();
        assertThat(sum("alone")).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--stream=never", "--source=payments"})
    void soDoesAStreamThatHasNoEventYet(String how) throws IOException {
        String user = "never" + how;
        Path log = file((HEADER + user + ",100,caf\u00e9\n").getBytes(ISO_8859_1));
        for (int run = 0; run < 2; run++)
            assertThat(applied(log, how, "--skip-bad-lines")).isZero();
        assertThat(applied(file(HEADER + user + ",100,caf\u00e9\n"))).isOne();
        assertThat(run("ingest", log, how, "--encoding", "latin1").error()).contains("skipped 1 bad lines");
        assertThat(applied(log, how, "--encoding", "latin1", "--assume-same")).isZero();
        for (int amount = 1; amount <= 2; amount++)
            assertThat(applied(Files.writeString(log, rows(user, amount, amount), APPEND), how, "--encoding", "latin1"))
                    .isOne();
        assertThat(sum(user)).isEqualTo(103);
    }

    @ParameterizedTest
    @ValueSource(strings = {"--stream=retried", "--source=payments"})
    void aFileThatWasWhollySkippedIsAppliedOnceIfTheUserSaysSo(String how) throws IOException {
        String user = "retried" + how;
        String text = HEADER + user + ",100,caf\u00e9\n";
        Path log = file(text.getBytes(ISO_8859_1));
        assertThat(applied(log, how, "--skip-bad-lines")).isZero();
        assertThat(run("ingest", Files.writeString(log, text), how).error()).contains("skipped 1 bad lines there");
        Files.write(log, text.getBytes(ISO_8859_1));
        assertThat(run("ingest", log, how, "--encoding", "latin1").error()).contains("--apply-whole");
        for (int events : List.of(1, 0))
            assertThat(applied(log, how, "--encoding", "latin1", "--apply-whole"))
                    .isEqualTo(events);
        assertThat(sum(user)).isEqualTo(100);
    }

    @Test
    void aNamedStreamsSkippedLastLinesOutlastAnEdit() throws IOException {
        String text = csv("noted", 1, 1) + "noted,?,\nnoted,100,caf\u00e9\n";
        Path log = file(text.getBytes(ISO_8859_1));
        assertThat(applied(log, "--stream", "noted", "--skip-bad-lines")).isOne();
        Files.writeString(log, text.replace("?", "10"));
        assertThat(run("ingest", log, "--stream", "noted").error()).contains("skipped 2 bad lines there");
        assertThat(sum("noted")).isOne();
        assertThat(applied(log, "--stream", "noted", "--assume-same")).isEqualTo(2);
    }

    @Test
    void linesAreNotSkippedWhereThatCannotBeRecorded() throws IOException {
        Path log = file(csv("long", 1, 1));
        assertThat(run("ingest", log, "--stream", "n".repeat(243), "--skip-bad-lines")
                        .err())
                .contains("up to 242 bytes");
        assertThat(applied(log, "--stream", "n".repeat(242), "--skip-bad-lines"))
                .isOne();
    }

    @Test
    void anUnendedRowWaitsWhileTheFileIsOpenForWriting() throws IOException {
        Path log = file("user,amount_cents\nopen,1\n");
        try (var writer = Files.newOutputStream(log, APPEND)) {
            writer.write("open,12".getBytes(UTF_8));
            assertThat(run("ingest", log).json().get("held_back_from_line").asInt())
                    .isEqualTo(3);
            assertThat(sum("open")).isOne();
            writer.write("34".getBytes(UTF_8));
            assertThat(List.of(applied(log), applied(log, "--finished"), applied(log)))
                    .containsExactly(0, 1, 0);
            writer.write("\nopen,2".getBytes(UTF_8));
        }
        assertThat(applied(log)).isOne();
        assertThat(sum("open")).isEqualTo(1237);
    }

    @Test
    void orWhileItChanges() throws IOException {
        Path log = file("user,amount_cents,note\nchanging,1,\nchanging,2,x");
        var running = inThread(log);
        while (!running.isDone()) append(log, " ");
        assertThat(running.join().json().get("applied").asInt()).isOne();
        assertThat(sum("changing")).isOne();
    }

    @Test
    void anAppendedFileIsKnownAlthoughItHasGrownSince() throws IOException {
        Path log = file(csv("since", 1, 2));
        Path other = file(csv("since", 10, 12));
        for (Path file : List.of(log, other)) run("ingest", file).json();
        Files.writeString(log, rows("since", 100, 150) + rows("since", 10, 12), APPEND);
        for (int first : List.of(20, 30))
            run("ingest", Files.writeString(other, rows("since", first, first + 9), APPEND))
                    .json();
        assertThat(run("ingest", log).error()).contains("a part of " + other);
    }

    @Test
    void aFileThatRepeatsItsOwnLinesIsRefusedOnlyTheFirstTime() throws IOException {
        Path log = file(csv("cycle", 1, 10));
        run("ingest", log).json();
        assertThat(run("ingest", Files.writeString(log, csv("cycle", 1, 10), APPEND))
                        .error())
                .contains("its own earlier lines");
        assertThat(applied(log, "--apply-whole")).isEqualTo(10);
        assertThat(applied(Files.writeString(log, rows("cycle", 1, 10), APPEND)))
                .isEqualTo(10);
    }

    @Test
    void listsThatSharePassagesAndCyclesNeedNoFlag() throws IOException {
        for (String text : List.of(
                csv("lists", 1, 60),
                csv("lists", 2, 20) + rows("lists", 22, 60),
                HEADER + rows("lists", 101, 120).repeat(3),
                csv("lists", 105, 120) + rows("lists", 101, 120)))
            assertThat(applied(file(text))).isEqualTo((int) text.lines().count() - 1);
    }

    @Test
    void aFlagCanBeRepeatedOnAFileThatHasBeenCopied() throws IOException {
        Path file = file(csv("copied", 1, 2));
        String stream = streamOf(run("ingest", file, "--apply-whole"));
        assertThat(applied(file(csv("copied", 1, 2)), "--same-as", stream)).isZero();
        assertThat(applied(file, "--apply-whole")).isZero();
    }

    @Test
    void anAppendedFileIsKnownDespiteItsByteOrderMark() throws IOException {
        String marked = "\uFEFF" + payment("marked", 2) + payment("marked", 3);
        run("ingest", file(marked)).json();
        assertThat(run("ingest", file(payment("marked", 1) + marked)).error()).contains("holds all 2 events");
    }

    @Test
    void aLineThatWasHeldBackDoesNotReopenTheSkippedLineAboveIt() throws IOException {
        Path log = file((csv("above", 1, 1) + "above,100,caf\u00e9\nabove,1").getBytes(ISO_8859_1));
        assertThat(applied(log, "--stream", "above", "--skip-bad-lines", "--growing"))
                .isOne();
        run("ingest", Files.writeString(log, "0,\n", APPEND), "--stream", "above", "--encoding", "latin1")
                .error();
        assertThat(sum("above")).isEqualTo(11);
    }

    @Test
    void eventsThatMerelyRepeatNeedNoFlag() throws IOException {
        String one = rows("repeat", 1, 1);
        String two = rows("repeat", 2, 2);
        String three = rows("repeat", 3, 3);
        for (String rows : List.of(one, two + one + one + three, three + two + three + one + three))
            run("ingest", file(HEADER + rows)).json();
        assertThat(sum("repeat")).isEqualTo(20);
    }

    @Test
    void aCopyIsKnownAlthoughItsSkippedFirstLineIsNowAnEvent() throws IOException {
        String text = HEADER + "accent,100,caf\u00e9\n" + rows("accent", 1, 3);
        String stream = streamOf(run("ingest", file(text.getBytes(ISO_8859_1)), "--skip-bad-lines"));
        assertThat(run("ingest", file(text)).error()).contains("--same-as " + stream);
        assertThat(run("ingest", file(text.getBytes(ISO_8859_1)), "--encoding", "latin1")
                        .error())
                .contains("--same-as " + stream);
        assertThat(sum("accent")).isEqualTo(6);
    }

    @Test
    void aRunThatCanReadSkippedLinesLeavesThemOutAndFailsUntilTheUserKnows() throws IOException {
        byte[] bad = "latin,100,caf\u00e9\n".getBytes(ISO_8859_1);
        Path file = Files.write(file(csv("latin", 1, 2)), bad, APPEND);
        assertThat(applied(file, "--skip-bad-lines")).isEqualTo(2);
        assertThat(applied(Files.write(file, bad, APPEND), "--skip-bad-lines")).isZero();
        Files.writeString(file, rows("latin", 3, 3), APPEND);
        for (int run = 0; run < 2; run++)
            assertThat(run("ingest", file, "--encoding", "latin1").error())
                    .contains("skipped 2 bad lines that can be read");
        assertThat(applied(file, "--encoding", "latin1", "--assume-same")).isZero();
        assertThat(applied(file, "--encoding", "latin1")).isZero();
        assertThat(sum("latin")).isEqualTo(6);
    }

    @Test
    void aLineThatWasSkippedWhileHalfWrittenIsSentOnceItIsWhole() throws IOException {
        String second = payment("torn", 10);
        Path log = file(payment("torn", 1) + second.substring(0, 9));
        assertThat(applied(log, "--skip-bad-lines")).isOne();
        assertThat(applied(Files.writeString(log, second.substring(9), APPEND), "--skip-bad-lines"))
                .isOne();
        assertThat(sum("torn")).isEqualTo(11);
    }

    @Test
    void aFileWhoseSkippedLinesAreMendedIsRefusedAndOnceAcceptedGrowsAsBefore() throws IOException {
        String mended = csv("mended", 1, 4);
        Path file = file(mended.replace(",2,", ",?,"));
        String stream = streamOf(run("ingest", file, "--skip-bad-lines"));
        Files.writeString(file, mended);
        assertThat(run("ingest", file).error()).contains("--apply-whole");
        assertThat(run("ingest", file, "--same-as", stream).err()).contains("a file of their own");
        assertThat(applied(file(csv("mended", 2, 2)))).isOne();
        Files.writeString(file, rows("mended", 5, 5), APPEND);
        assertThat(applied(file)).isOne();
        assertThat(sum("mended")).isEqualTo(15);
    }

    @Test
    void anOlderCopyAndAJoinOfFilesAreRefused() throws IOException {
        String stream = streamOf(run("ingest", file(csv("joined", 1, 10))));
        run("ingest", file(csv("joined", 21, 30))).json();
        Path older = file(csv("joined", 1, 2));
        assertThat(run("ingest", older).error()).contains("--same-as " + stream);
        assertThat(run("ingest", older, "--same-as", stream).error()).contains("cannot tell where");
        assertThat(run("ingest", file(csv("joined", 1, 30))).error()).contains("would count twice");
        assertThat(sum("joined")).isEqualTo(55 + 255);
    }

    @Test
    void anEarlierLineThatEqualsTheLastEventIsNotTakenForIt() throws IOException {
        String start = csv("equal", 1, 4);
        String stream = streamOf(run("ingest", file(start + rows("equal", 2, 2))));
        for (String copy : List.of(start, start + rows("equal", 20, 21)))
            assertThat(run("ingest", file(copy), "--same-as", stream).error()).contains("cannot tell where");
        assertThat(sum("equal")).isEqualTo(12);
    }

    @Test
    void sameAsIsRefusedWhereNothingShowsThePlace() throws IOException {
        String stream = streamOf(run("ingest", file(csv("lost", 1, 3))));
        assertThat(run("ingest", file(csv("lost", 7, 12)), "--same-as", stream).error())
                .contains("none of its lines");
        assertThat(run("ingest", file(csv("lost", 3, 4) + rows("lost", 3, 4)), "--same-as", stream)
                        .error())
                .contains("2 of its lines");
        assertThat(run("ingest", file(csv("lost", 7, 9)), "--same-as", "file-typo")
                        .error())
                .contains("no file's stream 'file-typo'");
        assertThat(sum("lost")).isEqualTo(6);
    }

    @Test
    void aLastLineWithoutItsEndIsSentButNotTwice() throws IOException {
        Path whole = file(HEADER + "unended,1,");
        Path half = file("user,amount_cents\nhalf,1");
        for (Path file : List.of(whole, half)) assertThat(applied(file)).isOne();
        Files.writeString(whole, "\nunended,2,", APPEND);
        Files.writeString(half, "2\nhalf,100\n", APPEND);
        assertThat(applied(whole)).isOne();
        String refusal = run("ingest", half).error();
        assertThat(refusal).contains("more text in line 2", "Nothing was applied");
        assertThat(applied(half, "--same-as", refusal.replaceAll("(?s).*--same-as (\\S+).*", "$1")))
                .isOne();
        assertThat(List.of(sum("unended"), sum("half"))).containsExactly(3, 101);
    }

    @Test
    void aFileInAnotherEncodingGrowsToo() throws IOException {
        Path file = file(("\uFEFF" + csv("wide", 1, 2)).getBytes(UTF_16LE));
        assertThat(applied(file)).isEqualTo(2);
        Files.write(file, rows("wide", 3, 3).getBytes(UTF_16LE), APPEND);
        assertThat(applied(file)).isOne();
    }

    @Test
    void filesThatDifferOnlyInWhatTheJobIgnoresAreBothApplied() throws IOException {
        for (String hour : List.of("a", "b")) {
            run("ingest", file("request," + HEADER + hour + ",ignored,1,\n")).json();
            String json = "{\"id\":\"" + hour + "\",\"user\":\"ignored\",\"amount_cents\":1,\"note\":null}";
            run("ingest", file(json), "--ignore-unknown").json();
        }
        assertThat(sum("ignored")).isEqualTo(4);
    }

    @Test
    void runsThatOverlapOnAGrowingFileApplyEachLineOnce() throws Exception {
        Path log = file(csv("race", 1, 1));
        var runs = IntStream.rangeClosed(2, 7)
                .mapToObj(cents -> {
                    var started = inThread(log);
                    append(log, rows("race", cents, cents));
                    return started;
                })
                .toList();
        runs.forEach(started -> started.join().json());
        run("ingest", log).json();
        assertThat(sum("race")).isEqualTo(28);
    }

    @Test
    void ofEqualFilesThatAreSentAtOnceOnlyOneIsSaidToBeApplied() throws IOException {
        String text = csv("twins", 1, 3);
        var runs = Stream.of(file(text), file(text), file(text))
                .map(EditedFilesTest::inThread)
                .toList();
        assertThat(runs.stream().map(started -> started.join().exitCode())).containsExactlyInAnyOrder(0, 1, 1);
        assertThat(sum("twins")).isEqualTo(6);
    }

    /** {@code ReleasedFilesTest} has the files of 0.6.0. */
    @Test
    void aFileThatVersion05SentIsKnownWhenItHasGrownOrBeenEdited() throws Exception {
        byte[] old = csv("old", 1, 600).getBytes(UTF_8);
        int start = ReleasedFiles.standardLengths().floor((long) old.length).intValue();
        try (Tidetable client = cluster.connect()) {
            var events = new EventBatch(client.source("payments"));
            client.send("file-start-" + sha256(Arrays.copyOf(old, start)), 0, old.length, events)
                    .join();
            for (int cents = 1; cents <= 600; cents++)
                events.setString(0, "old").setLong(1, cents).endEvent();
            client.send("file-" + sha256(old), 0, events).join();
        }
        assertThat(run("ingest", file(csv("old", 1, 599) + rows("old", 0, 0))).error())
                .contains("--apply-whole");
        assertThat(applied(file(csv("old", 1, 601)))).isOne();
        assertThat(run("ingest", file(csv("old", 1, 602))).error()).contains("--same-as file-" + sha256(old));
        assertThat(sum("old")).isEqualTo(601 * 602 / 2);
    }

    private static String sha256(byte[] bytes) throws Exception {
        return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    }

    private static CompletableFuture<Run> inThread(Path file) {
        return CompletableFuture.supplyAsync(
                () -> run("ingest", file), task -> Thread.ofPlatform().start(task));
    }

    /** A little later, so that each run reads another length. */
    private static void append(Path file, String text) {
        try {
            Thread.sleep(150);
            Files.writeString(file, text, APPEND);
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static int applied(Path file, String... options) {
        return run(Stream.concat(Stream.of("ingest", file), Stream.of(options)).toArray())
                .json()
                .get("applied")
                .asInt();
    }

    /** Through a pipe without a name of its own. As with a shell's /dev/fd/63, the same link leads to each. */
    private static Run piped(String text, String... options) throws IOException {
        Process holder = new ProcessBuilder("sleep", "180").start();
        Path link = Files.createSymbolicLink(folder.resolve("63"), Path.of("/proc/" + holder.pid() + "/fd/0"));
        try {
            try (var pipe = holder.getOutputStream()) {
                pipe.write(text.getBytes(UTF_8));
            }
            return run(
                    Stream.concat(Stream.of("ingest", link), Stream.of(options)).toArray());
        } finally {
            holder.destroy();
            Files.delete(link);
        }
    }

    private static String streamOf(Run run) {
        return run.json().get("stream").asString();
    }

    private static int sum(String user) {
        return row(user).get("sum").asInt();
    }

    private static String csv(String user, int first, int last) {
        return HEADER + rows(user, first, last);
    }

    private static String rows(String user, int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(cents -> user + "," + cents + ",\n")
                .collect(Collectors.joining());
    }
}
