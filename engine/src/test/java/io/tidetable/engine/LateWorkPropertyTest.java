package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.derived.PastChange;
import io.tidetable.wire.upgrade.RevisedRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Work that runs late leaves the rows, the changes and the histories that it would have left on time. Each seed draws a job and a day,
 * and runs the day twice: undisturbed, and with outages, backfills, pauses, epochs without a budget for due work, and restores.
 */
class LateWorkPropertyTest {
    private static final int SEEDS = Integer.getInteger("seeds", 24);
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
    private static final JobSpec RESTORING = new JobSpec(new byte[0], List.of(new Restoring("id", 0, 0).toParameter()));

    static IntStream seeds() {
        return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDisturbedDayEndsAsACalmOne(int seed) {
        var random = new Random(seed * 7919L);
        var day = new DrawnDay(random);
        try (Run calm = new Run(day, Format.CURRENT);
                Run disturbed = new Run(day, Format.CURRENT)) {
            while (calm.epoch < DrawnDay.EPOCHS) {
                disturb(disturbed, random);
                disturbed.step();
                while (calm.epoch < disturbed.epoch) calm.step();
                assertThat(disturbed.rows("rows"))
                        .as("epoch %d of %s after %s", calm.epoch, day, disturbed.story)
                        .isEqualTo(calm.rows("rows"));
            }
            for (Run run : List.of(calm, disturbed)) {
                assertThat(run.rows(Catalog.DEAD_LETTERS)).isEmpty();
                if (day.watched && day.ttlSeconds == 0) day.checkFigures(run.rows("figures"));
            }
            if (day.keepsHistory) assertThat(disturbed.histories()).isEqualTo(calm.histories());
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void rowsFromBeforeTheRevisedRulesGoOnUnderThem(int seed) {
        var random = new Random(seed * 104_729L);
        var day = new DrawnDay(random);
        int finalized = random.nextInt(DrawnDay.EPOCHS / 2);
        try (Run fresh = new Run(day, Format.CURRENT);
                Run upgraded = new Run(day, Format.V8)) {
            while (fresh.epoch < DrawnDay.EPOCHS) {
                if (fresh.epoch == finalized) upgraded.finalizeUpgrade();
                fresh.step();
                upgraded.step();
                assertThat(upgraded.rows("rows"))
                        .as("epoch %d of %s, finalized at %d", fresh.epoch, day, finalized)
                        .isEqualTo(fresh.rows("rows"));
            }
            upgraded.rig.recoverAll();
        }
    }

    private static void disturb(Run run, Random random) {
        int kind = random.nextInt(12);
        int epochs = 1 + random.nextInt(kind < 2 ? 25 : 3);
        run.story.add(kind > 4 ? "" : kind + " for " + epochs + " at " + run.epoch);
        run.story.remove("");
        switch (kind) {
            case 0 -> run.stop(epochs);
            case 1 -> run.restoreAfter(epochs);
            case 2 -> run.pause(epochs);
            case 3 -> run.holdBack(epochs);
            case 4 -> run.rig.recoverAll();
            default -> {}
        }
    }

    /** One cluster's way through a day. Closing it replays its lineage on a node whose JVM declares the job in the reverse order. */
    private static final class Run implements AutoCloseable {
        final List<String> story = new ArrayList<>();
        Rig rig;
        int epoch;

        private final DrawnDay day;
        private final IdentityHashMap<Program, Map.Entry<JobSpec, Catalog>> versions = new IdentityHashMap<>();
        private Format format;
        private int sentThrough;

        Run(DrawnDay day, Format format) {
            this.day = day;
            this.format = format;
            rig = new Rig(day.job(false), 3, 2);
            deploy(Rig.NO_PARAMETERS);
        }

        void step() {
            epoch++;
            List<byte[]> events = new ArrayList<>();
            while (sentThrough < epoch) events.addAll(day.eventsOf(++sentThrough));
            if (!events.isEmpty()) rig.sendBatch("events", Packing.batch(events));
            for (String key : day.updatedIn(epoch))
                rig.update("rows", key, new RowUpdate.Edit(DrawnDay.LABEL, true, Packing.pack(1L)));
            rig.opened = epoch - 1L;
            rig.commit();
        }

        /** The events of those epochs come all at once afterwards. In batch time that would be another day, so only quiet ones pass. */
        int stop(int epochs) {
            int from = epoch;
            while (epoch < from + epochs && day.mayPassUnseen(epoch + 1)) epoch++;
            return epoch - from;
        }

        void pause(int epochs) {
            deploy(TimersTest.PAUSED);
            for (int i = 0; i < epochs; i++) step();
            deploy(Rig.NO_PARAMETERS);
        }

        void holdBack(int epochs) {
            rig.shuffleBudget = ShuffleBudget.UNLIMITED.withoutDueWork();
            for (int i = 0; i < epochs; i++) step();
            rig.shuffleBudget = ShuffleBudget.UNLIMITED;
        }

        void restoreAfter(int epochs) {
            long backup = rig.committed;
            if (stop(epochs) == 0) return;
            Map<String, List<byte[]>> tables = new TreeMap<>();
            for (Catalog.Table table : rig.catalog.tables()) tables.put(table.name(), backUp(table.name()));
            close();
            rig = new Rig(day.job(false), 2, 1);
            deploy(RESTORING);
            tables.forEach((table, rows) ->
                    rig.sendBatch("import:" + table, table, BatchKind.DATED_ROWS, Packing.batch(rows)));
            rig.opened = epoch - 1L;
            rig.commit();
            Catalog restored = TimerDates.dated(rig.engine.describe(Rig.NO_PARAMETERS, rig.catalog), Rig.time(epoch));
            load(
                    Rig.NO_PARAMETERS,
                    TimerDates.restored(restored, new TimerDates.Gap(Rig.time(backup), Rig.time(epoch))));
        }

        private List<byte[]> backUp(String table) {
            List<byte[]> entries = new ArrayList<>();
            int number = rig.catalog.tableIndex(table);
            for (Rows partition : rig.rows)
                for (byte[] page :
                        Rig.drain(partition.scan(number, rig.committed, Rig.time(rig.committed), true), 1 << 20))
                    for (var in = new PackedReader(page, 0, page.length); in.hasMore(); )
                        entries.add(Packed.concat(Packed.sized(Packing.sized(page, in)), Packing.sized(page, in)));
            return entries;
        }

        void finalizeUpgrade() {
            format = Format.CURRENT;
            load(Rig.NO_PARAMETERS, rig.catalog.nextVersion());
        }

        private void deploy(JobSpec spec) {
            load(spec, TimerDates.dated(rig.engine.describe(spec, rig.catalog), Rig.time(rig.committed)));
        }

        private void load(JobSpec spec, Catalog catalog) {
            rig.catalog = RevisedRules.under(format, catalog);
            rig.program = rig.engine.load(spec, rig.catalog, rig.rows.length);
            versions.put(rig.program, Map.entry(spec, rig.catalog));
        }

        Map<String, List<Object>> rows(String table) {
            return new TreeMap<>(rig.scan(table, rig.committed));
        }

        Map<String, List<String>> histories() {
            Map<String, List<String>> all = new TreeMap<>();
            rows("rows:history:log")
                    .forEach((key, log) -> all.put(
                            key,
                            PastChange.decodeAll(((String) log.getLast()).getBytes(StandardCharsets.ISO_8859_1))
                                    .stream()
                                    .map(change -> change.timeMillis() + " " + change.cause() + " "
                                            + Arrays.toString(
                                                    change.values().getFirst().after()))
                                    .toList()));
            return all;
        }

        @Override
        public void close() {
            try (var other = new OffHeapEngine(_ -> day.job(true), 4096);
                    Rig closing = rig) {
                Rows[] copies = IntStream.range(0, closing.rows.length)
                        .mapToObj(other::create)
                        .toArray(Rows[]::new);
                var reversed = new IdentityHashMap<Program, Program>();
                for (Rig.Lineage entry : closing.lineage) {
                    var version = versions.get(entry.program());
                    if (!RevisedRules.holdIn(version.getValue())) return;
                    var task = new Program.Task(copies[entry.outcome().partition()], entry.updates());
                    assertThat(reversed.computeIfAbsent(
                                            entry.program(),
                                            _ -> other.load(version.getKey(), version.getValue(), copies.length))
                                    .replay(entry.epoch(), Rig.time(entry.epoch()), task, entry.inputs()))
                            .as("the digests of epoch %d of %s, declared in reverse", entry.epoch(), day)
                            .isEqualTo(entry.outcome().digests());
                }
            }
        }
    }
}
