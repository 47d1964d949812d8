package io.tidetable.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files {@code ingest} takes for edited copies of earlier ones. */
class EditedFilesTest extends LedgerCluster {
    private static final String HEADER = "request,user,amount_cents\n";

    @Test
    void filesThatDifferOnlyInWhatTheJobIgnoresAreBothApplied() throws IOException {
        for (String hour : new String[] {"a", "b"}) {
            run("ingest", file(HEADER + lines(100, n -> hour + n + ",ignored," + n)))
                    .json();
            String json = lines(100, n -> "{\"id\":\"" + hour + "\",\"user\":\"ignored\",\"amount_cents\":" + n + "}");
            run("ingest", file(json), "--ignore-unknown").json();
        }
        assertThat(row("ignored").get("sum").asInt()).isEqualTo(4 * 4950);
    }

    @Test
    void aShortRunOfLinesThatRepeatIsSharedByChance() throws IOException {
        for (String amounts : new String[] {"12131121", "12132211"})
            run(
                            "ingest",
                            file(lines(
                                    8,
                                    n -> payment("few", amounts.charAt(n) - '0').strip())))
                    .json();
        assertThat(row("few").get("sum").asInt()).isEqualTo(25);
    }

    @Test
    void partsOfOneLengthAreAppliedAndTheirMendedCopiesAreNot() throws IOException {
        for (int part = 1; part <= 2; part++)
            run("ingest", file(part(part, "?")), "--skip-bad-lines").json();
        for (int part = 1; part <= 2; part++)
            assertThat(run("ingest", file(part(part, "1"))).error()).contains("--apply-whole");
        assertThat(row("parts").get("sum").asInt()).isEqualTo(2 * 98 + 1 + 2);
    }

    @Test
    void anOlderCopyThatWasNeverSentIsRefused() throws IOException {
        IntFunction<String> line = n -> n + ",older," + n;
        run("ingest", file(HEADER + lines(2000, line))).json();
        for (int count : new int[] {1000, 1400, 1600})
            assertThat(run("ingest", file(HEADER + lines(count, line))).error()).contains("--apply-whole");
        assertThat(row("older").get("sum").asInt()).isEqualTo(1999 * 1000);
    }

    @Test
    void expectedToFailSoIsOneOfUnderHalfTheLength() throws IOException {
        IntFunction<String> line = n -> n + ",oldest," + 1;
        for (int count : new int[] {2000, 600})
            run("ingest", file(HEADER + lines(count, line))).json();
        assertThat(row("oldest").get("sum").asInt()).as("2,000 would be right").isEqualTo(2600);
    }

    @Test
    void joinedFilesAreRefusedButOneThatRepeatsItselfHasGrown() throws IOException {
        String monday = day("joined", "mon");
        String week = HEADER + monday + day("joined", "tue") + day("joined", "wed");
        run("ingest", file(HEADER + monday)).json();
        run("ingest", file(HEADER + day("joined", "tue"))).json();
        assertThat(run("ingest", file(week)).error()).contains("would count twice");
        assertThat(row("joined").get("sum").asInt()).isEqualTo(200);

        run("ingest", file(HEADER + monday + monday)).json();
        assertThat(row("joined").get("sum").asInt()).isEqualTo(300);
    }

    @Test
    void expectedToFailSoAreTheyIfNewLinesComeBetween() throws IOException {
        for (String day : new String[] {"mon", "wed"})
            run("ingest", file(HEADER + day("gap", day))).json();
        run("ingest", file(HEADER + day("gap", "mon") + day("gap", "tue") + day("gap", "wed")))
                .json();
        assertThat(row("gap").get("sum").asInt()).as("300 would be right").isEqualTo(400);
    }

    private static String day(String user, String name) {
        return lines(100, n -> name + n + "," + user + ",1");
    }

    /** Parts differ only in one line, far from their start. */
    private static String part(int number, String badAmount) {
        return HEADER + lines(100, n -> ",parts," + (n == 9 || n == 70 ? badAmount : n == 90 ? 1 + number : 1));
    }

    @Test
    void aCopyWithoutItsBadLinesIsRefusedHoweverItIsSaved() throws IOException {
        String lines = lines(100, n -> n + ",resaved," + (n % 10 == 3 ? "?" : 1));
        run("ingest", file(HEADER + lines), "--skip-bad-lines").json();
        String resaved = (HEADER + lines.replaceAll(".*\\?\n", ""))
                .replace(",resaved,", ",\"resaved\",")
                .replace(',', ';')
                .replace("\n", "\r\n");
        assertThat(run("ingest", file(resaved)).error()).contains("--apply-whole");
    }

    @Test
    void aFileThatHasGrownIsKnownAtItsNewLength() throws IOException {
        IntFunction<String> line = n -> n + ",longer," + (n % 10 == 1 ? "?" : 1);
        for (int count : new int[] {5, 100})
            run("ingest", file(HEADER + lines(count, line)), "--skip-bad-lines").json();
        String grown = HEADER + lines(100, line);
        assertThat(run("ingest", file(grown.replace('?', '1'))).error()).contains("--apply-whole");
        assertThat(run("ingest", file(grown.replace("\n2,longer,1", "\n2,longer,7")), "--skip-bad-lines")
                        .error())
                .contains("--apply-whole");
        assertThat(row("longer").get("sum").asInt()).isEqualTo(90);
    }

    @Test
    void aFileThatIsEditedInBothOfItsRunsIsRefused() throws IOException {
        run("ingest", file(HEADER + lines(100, n -> n + ",twice,1"))).json();
        assertThat(run("ingest", file(HEADER + lines(100, n -> n + ",twice," + (n % 50 == 10 ? 0 : 1))))
                        .error())
                .contains("--apply-whole");
        assertThat(row("twice").get("sum").asInt()).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 45})
    void aShortFileOrOneWithALineThatRepeatsIsKnownToo(int count) throws IOException {
        String user = "short" + count;
        String text = HEADER + lines(count, n -> (n == 7 ? 6 : n) + "," + user + ",1");
        run("ingest", file(text)).json();
        assertThat(run("ingest", file(text.replace("\n1," + user + ",1", "\n1," + user + ",5")))
                        .error())
                .contains("--apply-whole");
        assertThat(row(user).get("sum").asInt()).isEqualTo(count);
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
    }
}
