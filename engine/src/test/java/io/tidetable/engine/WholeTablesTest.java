package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.kind.TableKind;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * P6: a table that an epoch does not mark is whole. Each {@link GeneratedJob} runs twice on the same input. One run is left alone.
 * The other has its due work held back, is paused, and gets its indexes and derived tables by a late deploy.
 */
class WholeTablesTest {
    private static final int EPOCHS = 30, LAST_DISTURBED = 24, LAST_INPUT = 20;
    private static final JobSpec PAUSED =
            new JobSpec(new byte[0], List.of(new JobSpec.Parameter(JobSpec.TIMERS_PAUSED, "true")));

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("jobs", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachUnmarkedTableIsAsInAnUndisturbedRun(long seed) {
        var random = new Random(~seed);
        int deployAt = 2 + random.nextInt(LAST_DISTURBED - 2);
        try (var calm = new Rig(new GeneratedJob(seed, true), 4, 2);
                var disturbed = new Rig(new GeneratedJob(seed, false), 4, 2)) {
            for (int epoch = 1; epoch <= EPOCHS; epoch++) {
                if (epoch == deployAt) disturbed.deploy(new GeneratedJob(seed, true));
                if (epoch == LAST_DISTURBED + 1) disturb(disturbed, false, ShuffleBudget.ALL_ROUNDS);
                else if (epoch <= LAST_DISTURBED && random.nextInt(3) == 0)
                    disturb(
                            disturbed,
                            random.nextInt(4) == 0,
                            random.nextBoolean() ? ShuffleBudget.ALL_ROUNDS : random.nextInt(5) - 1);
                int keys = epoch > LAST_INPUT ? 1 : 1 + random.nextInt(20);
                for (Rig rig : List.of(calm, disturbed)) {
                    for (int key = 0; key < keys; key++)
                        rig.send("events", Packing.pack(epoch + "-" + key, Rig.time(epoch)));
                    rig.commit();
                }
                assertThat(marked(calm))
                        .as("marks of the undisturbed run in epoch %d", epoch)
                        .isEmpty();
                compare(calm, disturbed);
            }
            assertThat(marked(disturbed))
                    .as("marks once the work has been made up")
                    .isEmpty();
        }
    }

    private static void disturb(Rig rig, boolean paused, int lastDueRound) {
        rig.shuffleBudget = new ShuffleBudget(ShuffleBudget.Work.ALL, Long.MAX_VALUE, lastDueRound, Origins.ALL);
        rig.deploy(paused ? PAUSED : Rig.NO_PARAMETERS);
    }

    private static void compare(Rig calm, Rig disturbed) {
        Set<String> marked = marked(disturbed);
        assertThat(marked).as("nothing is upstream of the first table").doesNotContain(GeneratedJob.ARRIVALS);
        // After a stop a watermark may take an epoch to confirm its step. Until then the later records are not due.
        Object watermark = watermark(disturbed, disturbed.committed);
        long atSameWatermark = LongStream.iterate(calm.committed, epoch -> epoch > 0, epoch -> epoch - 1)
                .filter(epoch -> watermark(calm, epoch).equals(watermark))
                .findFirst()
                .orElse(calm.committed);
        for (Catalog.Table table : disturbed.catalog.tables()) {
            String name = table.name();
            if (marked.contains(name)) {
                assertThat(marked).containsAll(builtOn(name, disturbed.catalog));
            } else if (hasResults(table, disturbed.catalog))
                assertThat(results(disturbed, name, disturbed.committed))
                        .as("the unmarked table %s in epoch %d, at %s", name, disturbed.committed, watermark)
                        .isIn(results(calm, name, calm.committed), results(calm, name, atSameWatermark));
        }
        assertThat(disturbed.scan(Catalog.DEAD_LETTERS, disturbed.committed)).isEmpty();
    }

    /** What a table's logs hold depends on when its changes came, so they are only checked for their marks. */
    private static List<String> builtOn(String table, Catalog catalog) {
        return catalog.tables().stream()
                .filter(other -> switch (other.kind()) {
                    case TableKind.History history -> history.table().equals(table);
                    case TableKind.Index index -> index.table().equals(table);
                    case TableKind.Log log ->
                        log.output().equals(table + "_feed") || log.output().equals(table + "_out");
                    default -> false;
                })
                .map(Catalog.Table::name)
                .toList();
    }

    private static boolean hasResults(Catalog.Table table, Catalog catalog) {
        return table.kind() instanceof TableKind.Declared
                && !catalog.clockTables().contains(table.name())
                && !table.name().startsWith("join");
    }

    private static Object watermark(Rig rig, long epoch) {
        return results(rig, "events_time", epoch);
    }

    /** The first field of each row, unless it is 0. */
    private static Map<String, Object> results(Rig rig, String table, long epoch) {
        return rig.scan(table, epoch).entrySet().stream()
                .filter(row -> !row.getValue().getFirst().equals(0L))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, row -> row.getValue().getFirst()));
    }

    private static Set<String> marked(Rig rig) {
        return rig.results.stream()
                .flatMap(result -> result.timers().delays().unfinishedTables().stream())
                .map(table -> rig.catalog.tables().get(table).name())
                .collect(Collectors.toSet());
    }
}
