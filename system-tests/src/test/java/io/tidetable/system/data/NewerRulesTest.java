package io.tidetable.system.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.cli.data.IngestCommand;
import io.tidetable.client.Producer;
import io.tidetable.client.Tidetable;
import io.tidetable.system.support.LedgerCluster;
import io.tidetable.system.support.LedgerJob;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Files that were sent, wholly or in part, before a deploy raised a lower bound or added a field. */
@Tag(LedgerCluster.SHORT_EPOCHS)
class NewerRulesTest extends LedgerCluster {
    private static final String CSV = "user,size\ncsv,1\ncsv,2\n";
    private static final String MIXED = line("mixed", -5) + line("mixed", 1);

    public static final class Sizes implements Job {
        @Override
        public void define(JobBuilder job) {
            boolean strict = job.intParameter("strict", 0) == 1;
            var events = job.source("sizes");
            var user = events.key("user");
            var size = events.integer("size", strict ? 10 : 0);
            if (strict) events.key("land");
            var bonuses = IntStream.range(0, job.intParameter("bonuses", 0))
                    .mapToObj(number -> events.integer("bonus" + number))
                    .toList();
            var totals = job.table("totals");
            var sum = totals.integer("sum");
            events.keyBy(user).fold("sum_sizes", totals, (event, row, _) -> {
                row.add(sum, event.get(size));
                bonuses.forEach(bonus -> row.add(sum, event.get(bonus)));
            });
        }
    }

    @BeforeAll
    static void sendAndTighten() throws IOException {
        run("job", "deploy", LedgerJob.writeJar(Sizes.class, folder.resolve("sizes.jar")))
                .json();
        run("ingest", at("csv", CSV)).json();
        run("ingest", at("json", old("json"))).json();
        run("ingest", file(old("named")), "--stream", "named").json();
        run("ingest", at("skips", "?\n" + old("skips")), "--skip-bad-lines").json();
        run("ingest", at("mixed", MIXED), "--skip-bad-lines").json();
        run("ingest", file(old("vouched")), "--stream", "vouched").json();
        run("ingest", file(line("unclear", -5) + line("unclear", 1)), "--stream", "unclear", "--skip-bad-lines")
                .json();
        run("job", "deploy", "--param", "strict=1").json();
    }

    @Test
    void aCommittedFileIsKnownAndANewOneMustMeetTheRules() throws IOException {
        assertThat(run("ingest", at("csv", CSV)).json().get("already_committed").asInt())
                .isEqualTo(2);
        assertThat(run("ingest", at("csv", CSV + "csv,30\n")).error()).contains("line 4: field 'land' is missing");
        assertThat(run("ingest", file("user,size\ncsv,40\n")).error()).contains("no column for field 'land'");
        assertThat(sum("csv")).isEqualTo(3);
    }

    @Test
    void aGrownFileGoesOnAndOnlyItsNewLinesMustMeetThem() throws IOException {
        assertThat(run("ingest", at("json", old("json") + fuller("json", 3))).error())
                .contains("line 3: field 'size' is 10 or more");
        run("ingest", at("json", old("json") + fuller("json", 30))).json();
        run("ingest", at("json", old("json") + fuller("json", 30) + fuller("json", 400)))
                .json();
        assertThat(sum("json")).isEqualTo(433);
    }

    @Test
    void theExcusedLinesOfANamedStreamAreStillCompared() throws IOException {
        String other = line("named", 7) + line("named", 2) + fuller("named", 30);
        assertThat(run("ingest", file(other), "--stream", "named").error()).contains("holds other events");
        run("ingest", resaved(old("named") + fuller("named", 30)), "--stream", "named")
                .json();
        assertThat(sum("named")).isEqualTo(33);
    }

    @Test
    void committedLinesAreNotCountedAsSkipped() throws IOException {
        String grown = "?\n" + old("skips") + fuller("skips", 3) + fuller("skips", 30);
        for (int times = 0; times < 2; times++)
            assertThat(run("ingest", at("skips", grown), "--skip-bad-lines")
                            .json()
                            .get("skipped_lines")
                            .asInt())
                    .isEqualTo(2);
        assertThat(sum("skips")).isEqualTo(33);
    }

    @Test
    void vouchingForLinesThatANewerRuleSkipsLosesNoNewOnes() throws IOException {
        String grown = old("vouched") + fuller("vouched", 10) + fuller("vouched", 200) + fuller("vouched", 3000);
        run("ingest", resaved(grown), "--stream", "vouched", "--skip-bad-lines", "--assume-same")
                .json();
        assertThat(sum("vouched")).isEqualTo(3213);
    }

    @Test
    void vouchingIsRefusedWhereNoReadingShowsWhichLinesWereTaken() throws IOException {
        String grown = line("unclear", -5) + line("unclear", 1) + fuller("unclear", 10) + fuller("unclear", 200);
        assertThat(run("ingest", resaved(grown), "--stream", "unclear", "--skip-bad-lines", "--assume-same")
                        .error())
                .contains("cannot tell where to go on");
        assertThat(sum("unclear")).isOne();
    }

    @Test
    void aFileWithALineThatAnEarlierBoundSkippedGoesOn() throws IOException {
        run("ingest", at("mixed", MIXED + fuller("mixed", 30)), "--skip-bad-lines")
                .json();
        assertThat(sum("mixed")).isEqualTo(31);
    }

    @Test
    void aCopyWhoseFirstEventIsNowABadLineIsStillKnown() throws IOException {
        assertThat(run("ingest", file(old("json") + fuller("json", 70)), "--skip-bad-lines")
                        .error())
                .contains("--same-as");
    }

    @Test
    void aFieldThatIsAddedDuringARunGetsTheFilesValuesFromThenOn() throws IOException {
        int rows = 100_000;
        Path file = file("user,size,land,bonus1\n" + "during,10,DE,1\n".repeat(rows));
        AtomicLong takenWithout = new AtomicLong();
        // The file has no values for the first new field, and has some for the second.
        String said = ingest(List.of(file.toString()), (batches, producer) -> {
            if (batches > 2) return;
            takenWithout.set(producer.nextOffset());
            run("job", "deploy", "--param", "bonuses=" + batches).json();
        });
        assertThat(said).containsOnlyOnce("reading the input again").contains("added the field 'bonus1'");
        assertThat(takenWithout.get()).isLessThan(rows);
        assertThat(sum("during")).isEqualTo(11 * rows - takenWithout.intValue());
    }

    @Test
    void aRunThatIsCutShortGoesOnAfterItsLastBatchAlsoIfTheFileHasGrown() throws IOException {
        String lines = IntStream.range(0, 60_000)
                .mapToObj(n -> fuller("cut", 10 + n % 7) + (n % 1000 == 0 ? "?\n\n" : ""))
                .collect(Collectors.joining());
        Path file = file(lines);
        assertThatThrownBy(
                        () -> ingest(List.of(file.toString(), "--skip-bad-lines"), (_, producer) -> producer.abort()))
                .hasMessageContaining("run this again");
        Files.writeString(file, lines + fuller("cut", 1000));
        JsonNode second = run("ingest", file, "--skip-bad-lines").json();
        assertThat(second.get("already_committed").asInt()).isBetween(1, 59_999);
        assertThat(second.get("skipped_lines").asInt()).isEqualTo(60);
        assertThat(sum("cut"))
                .isEqualTo(IntStream.range(0, 60_000).map(n -> 10 + n % 7).sum() + 1000);
    }

    /** Runs the command, calls back each time that one more batch has committed, and returns the command's remarks. */
    private static String ingest(List<String> arguments, BiConsumer<Integer, Producer> afterBatch) throws IOException {
        var command = new IngestCommand();
        var said = new StringWriter();
        new CommandLine(command)
                .setOut(new PrintWriter(said))
                .setErr(new PrintWriter(said))
                .parseArgs(arguments.toArray(String[]::new));
        AtomicInteger batches = new AtomicInteger();
        try (Tidetable client = cluster.connect()) {
            command.run(watched(
                    Tidetable.class,
                    client,
                    (_, made) -> !(made instanceof Producer producer)
                            ? made
                            : watched(Producer.class, producer, (method, result) -> {
                                if (method.equals("send")) {
                                    producer.flush();
                                    afterBatch.accept(batches.incrementAndGet(), producer);
                                }
                                return result;
                            })));
        }
        return said.toString();
    }

    private static <T> T watched(Class<T> type, T target, BiFunction<String, Object, Object> afterCall) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return afterCall.apply(method.getName(), method.invoke(target, arguments));
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    private static Path at(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text);
    }

    /** A stream does not know these bytes, so the cluster must compare the events. */
    private static Path resaved(String text) throws IOException {
        return file(text.replace("\n", "\r\n"));
    }

    private static int sum(String user) {
        return row(user).get("sum").asInt();
    }

    private static String old(String user) {
        return line(user, 1) + line(user, 2);
    }

    private static String line(String user, int size) {
        return "{\"user\": \"%s\", \"size\": %d}\n".formatted(user, size);
    }

    private static String fuller(String user, int size) {
        return line(user, size).replace("}", ", \"land\": \"DE\"}");
    }
}
