package io.tidetable.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Span;
import io.tidetable.api.Table;
import io.tidetable.api.Window;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.upgrade.RevisedRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A window's writes keep to the rules for folds, and each event counts in a figure or becomes a dead letter. */
class WindowRulesTest {
    private static final Span MINUTE = Span.sliding(ofSeconds(60), ofSeconds(10));
    private static final long NOON = 12 * 3_600_000;
    private static final String PANES = "rows:window:recent";
    private static final RowUpdate.Edit LABEL = new RowUpdate.Edit(0, false, Packing.pack(7L));

    @FunctionalInterface
    private interface Body {
        void declare(KeyedFlow keyed, Table rows, IntegerField value);
    }

    /** Its events have a key, a time and a value. The first field of its table is a label. */
    private static Job job(boolean inEventTime, Body body) {
        return job -> {
            var events = job.source("events");
            KeyedFlow keyed = events.keyBy(events.key("key"));
            var at = events.integer("at");
            if (inEventTime)
                keyed = keyed.inEventTime(events.eventTime(at, ofSeconds(1)).waitForStreams(Duration.ZERO), at);
            Table rows = job.table("rows");
            rows.integer("label");
            body.declare(keyed, rows, events.integer("value"));
        };
    }

    private static Job windowed(Span span, BiConsumer<Window, IntegerField> fields) {
        return job(false, (keyed, rows, value) -> fields.accept(keyed.window("recent", rows, span), value));
    }

    private static Job countsInEventTime() {
        return job(
                true, (keyed, rows, _) -> keyed.window("recent", rows, MINUTE).count("n"));
    }

    /** Its batch time is a day after 1970, so the events of that day are not in the future. */
    private static Rig nextDay(Job job, int partitions, int nodes) {
        Rig rig = new Rig(job, partitions, nodes);
        rig.opened = 86_400;
        return rig;
    }

    private static void play(Rig rig, String key, long at) {
        rig.send("events", Packing.pack(key, at, 40L)).commit();
    }

    private static List<String> causes(Rig rig) {
        return rig.scan(Catalog.DEAD_LETTERS, rig.committed).values().stream()
                .map(letter -> (String) letter.getFirst())
                .toList();
    }

    @Test
    void anEventWhoseStepHasLeftIsADeadLetterAndMakesNoRowAlsoWhenItIsSentAgain() {
        try (Rig rig = nextDay(countsInEventTime(), 2, 2)) {
            play(rig, "busy", NOON);
            play(rig, "ahead", NOON + 45_000);
            play(rig, "busy", NOON + 46_000);
            play(rig, "clock", NOON + 75_000);
            for (String key : List.of("busy", "ahead", "new"))
                rig.send("events", Packing.pack(key, NOON + 15_000, 0L), Packing.pack(key, NOON + 25_000, 0L));
            rig.send("events", Packing.pack("none", NOON, 0L)).commit();

            for (int resent = 0; resent < 2; resent++) {
                assertThat(causes(rig)).hasSize(4).allMatch(cause -> cause.startsWith("the record is late"));
                assertThat(rig.read("rows", "busy")).containsExactly(0L, 2L);
                assertThat(rig.read("rows", "ahead")).containsExactly(0L, 2L);
                assertThat(rig.read("rows", "new")).containsExactly(0L, 1L);
                assertThat(rig.read("rows", "none")).isNull();
                DeadLetterTest.resend(rig);
                rig.recoverAll();
            }
        }
    }

    @Test
    void aDeleteAlsoForgetsTheCellsThatWait() {
        try (Rig rig = nextDay(countsInEventTime(), 2, 2)) {
            rig.deploy(TimersTest.PAUSED);
            play(rig, "k", NOON + 30_000);
            assertThat(rig.read("rows:held:recent_ahead", "k")).isNotNull();

            rig.update("rows", "k").commit();
            rig.recoverAll();
            assertThat(rig.read("rows:held:recent_ahead", "k")).isNull();
        }
    }

    @Test
    void aFallInEventTimeBringsNoExpiredRowBack() {
        Job job = job(
                true,
                (keyed, rows, _) -> keyed.window("recent", rows.expireAfter(ofSeconds(70)), MINUTE)
                        .count("n"));
        try (Rig rig = nextDay(job, 2, 2)) {
            play(rig, "k", NOON + 1000);
            play(rig, "k", NOON + 31_000);
            rig.opened += 100;
            play(rig, "other", NOON + 71_000);
            assertThat(rig.scan("rows", rig.committed)).containsOnlyKeys("other");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBusyKeyIsJudgedByItsPackedPanes(boolean inEventTime) {
        Job job = job(inEventTime, (keyed, rows, value) -> {
            Window window = keyed.window("recent", rows, Span.sliding(ofSeconds(300), ofSeconds(2)));
            window.count("n");
            for (int i = 0; i < 6; i++) window.distinct("d" + i, value);
        });
        var random = new Random(1);
        try (Rig rig = nextDay(job, 1, 1)) {
            for (int epoch = 1; epoch <= 60; epoch++) {
                long at = NOON + Rig.time(epoch);
                rig.send(
                        "events",
                        IntStream.range(0, 10_000)
                                .mapToObj(_ -> Packing.pack("k", at, random.nextLong()))
                                .toArray(byte[][]::new));
                rig.commit();
            }
            play(rig, "clock", NOON + 100_000);
            rig.recoverAll();
            assertThat(causes(rig)).isEmpty();
            assertThat(rig.read("rows", "k").get(1)).isEqualTo(600_000L);
        }
    }

    @Test
    void rowsThatAreMadeAnewWhileMemoryIsShortAreSpilledBetweenRecords() {
        Job job = job(false, (keyed, rows, _) -> {
            var text = rows.string("text", 3000);
            keyed.fold("reset", rows, (_, row, _) -> {
                row.delete();
                row.set(text, "x".repeat(3000));
            });
            keyed.window("recent", rows, MINUTE).count("n");
        });
        try (Rig rig = new Rig(job, 1, 1, new SpillSizes(64 << 10, SpillSizes.DEFAULTS.leastGainBytes()))) {
            rig.engine.coldRows().follow(_ -> true);
            for (int epoch = 0; epoch < 3; epoch++)
                rig.send(
                                "events",
                                IntStream.range(0, 500)
                                        .mapToObj(i -> Packing.pack("k" + i, 0L, 0L))
                                        .toArray(byte[][]::new))
                        .commit();
            assertThat(rig.engine.coldRows().usage().rowsWritten()).isPositive();
            rig.recoverAll();
            assertThat(rig.scan("rows", rig.committed).values())
                    .hasSize(500)
                    .containsOnly(List.of(0L, "x".repeat(3000), 3L));
        }
    }

    /** The key and the fields of the row of panes that one event leaves in that job. */
    private static List<Object> exportedPanes(Job job, Format format) {
        try (Rig rig = new Rig(job, 1, 1)) {
            rig.catalog = RevisedRules.under(format, rig.catalog.nextVersion());
            rig.program = rig.engine.load(Rig.NO_PARAMETERS, rig.catalog, 1);
            rig.opened = 99;
            play(rig, "k", 0);
            List<Object> row = new ArrayList<>(rig.read(PANES, "k"));
            row.addFirst("k");
            return row;
        }
    }

    private static byte[] dated(List<Object> row) {
        List<Object> dated = new ArrayList<>(row);
        dated.add(1, Deadlines.NEVER);
        return Packing.pack(dated.toArray());
    }

    private static void assertImport(List<Object> panes, Job into, String refusal) {
        try (Rig rig = new Rig(into, 1, 1)) {
            rig.opened = 100;
            rig.send("import:" + PANES, Packing.pack(panes.toArray()));
            rig.send("import:" + PANES, BatchKind.DATED_ROWS, dated(panes)).commit();
            rig.update("rows", "k", LABEL).commit();
            rig.recoverAll();
            assertThat(causes(rig)).hasSize(refusal.isEmpty() ? 0 : 2).allMatch(cause -> cause.contains(refusal));
            assertThat(rig.read("rows", "k")).containsExactly(7L, refusal.isEmpty() ? 40L : 0L);
        }
    }

    @Test
    void importedPanesMustBeWholeAndOfTheSameMeasureAndSpan() {
        Job largest = windowed(MINUTE, (window, value) -> window.max("x", value));
        for (Format format : List.of(Format.V8, Format.CURRENT)) {
            List<Object> panes = exportedPanes(largest, format);
            assertImport(panes, largest, "");
            assertImport(
                    panes, windowed(MINUTE, (window, value) -> window.quantile("x", value, 0.9)), "something else");
            assertImport(
                    panes,
                    windowed(Span.sliding(ofSeconds(60), ofSeconds(20)), (window, value) -> window.max("x", value)),
                    "another span");
            panes.set(6, ((String) panes.get(6)).substring(0, 3));
            assertImport(panes, largest, "damaged");
        }
        assertImport(
                exportedPanes(largest, Format.CURRENT),
                windowed(MINUTE, (window, value) -> window.sum("x", value)),
                "something else");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedPanesThatABackupBringsMakeOneDeadLetterAndStopNoWrite(boolean inEventTime) {
        List<Object> panes = exportedPanes(windowed(MINUTE, (window, value) -> window.max("x", value)), Format.V8);
        panes.set(1, 100_000L);
        Job other = job(
                inEventTime,
                (keyed, rows, value) -> keyed.window("recent", rows, MINUTE).quantile("x", value, 0.9));
        try (Rig rig = new Rig(other, 1, 1)) {
            rig.deploy(new JobSpec(new byte[0], List.of(new Restoring("id", 0, 0).toParameter())));
            rig.opened = 100;
            rig.send("import:" + PANES, BatchKind.DATED_ROWS, dated(panes)).commit();
            rig.deploy(other);
            play(rig, "clock", 105_000);
            rig.update("rows", "k", LABEL).commit();
            rig.update("rows", "k", LABEL).commit();
            rig.recoverAll();
            assertThat(rig.read("rows", "k")).containsExactly(7L, 0L);
            assertThat(causes(rig)).hasSize(1);
        }
    }

    @Test
    void aFoldOrTimerInEventTimeMayNotReadAWindowsFieldUnlessItAllowsLaterWrites() {
        Body fold = (keyed, rows, _) -> {
            IntegerField n = keyed.window("recent", rows, MINUTE).count("n");
            keyed.fold("judge", rows, (_, row, _) -> row.get(n));
        };
        Body timer = (keyed, rows, _) -> {
            IntegerField n = keyed.window("recent", rows, MINUTE).count("n");
            var due = rows.eventTimer("due");
            keyed.fold("arm", rows, (_, row, _) -> row.setTimer(due, NOON + 1));
            due.onFire("judge", (_, row, _) -> row.get(n));
        };
        for (Body body : List.of(fold, timer)) {
            try (Rig rig = nextDay(countsInEventTime(), 1, 1)) {
                assertThatThrownBy(() -> rig.deploy(job(true, body)))
                        .hasMessageContaining("'judge' runs in event time and reads 'n'");
                rig.deploy(job(true, (keyed, rows, value) -> body.declare(keyed.allowingLaterWrites(), rows, value)));
                play(rig, "k", NOON);
                play(rig, "clock", NOON + 5000);
                assertThat(causes(rig)).isEmpty();
            }
        }
    }

    @Test
    void suchAReadFailsItsRecordIfTheDeployCouldNotTell() {
        Job hidden = job(true, (keyed, rows, _) -> {
            List<IntegerField> fields =
                    List.of(keyed.window("recent", rows, MINUTE).count("n"));
            keyed.fold("judge", rows, (_, row, _) -> row.get(fields.getFirst()));
        });
        try (Rig rig = nextDay(hidden, 1, 1)) {
            play(rig, "k", NOON);
            play(rig, "clock", NOON + 5000);
            rig.recoverAll();
            assertThat(causes(rig)).singleElement().asString().contains("runs in event time and reads 'n'");
            assertThat(rig.read("rows", "k")).containsExactly(0L, 1L);
        }
    }

    @Test
    void butAStageThatHasReadItSinceBeforeTheUpgradeGoesOn() {
        Job reading = job(true, (keyed, rows, _) -> {
            List<IntegerField> fields =
                    List.of(keyed.window("recent", rows, MINUTE).count("n"));
            keyed.fold("judge", rows, (_, row, _) -> row.get(fields.getFirst()));
        });
        try (Rig rig = nextDay(reading, 1, 1)) {
            rig.catalog = RevisedRules.under(Format.V9, RevisedRules.under(Format.V8, rig.catalog));
            rig.deploy(reading);
            play(rig, "k", NOON);
            play(rig, "clock", NOON + 5000);
            assertThat(causes(rig)).isEmpty();
        }
    }

    @Test
    void aCopyIsFilledAlikeInWhicheverOrderItsFieldsAreDeclared() {
        List<String> names = List.of("score", "age", "strikes");
        try (Rig rig = new Rig(job -> names.forEach(job.copyOf("theirs", "viewers")::integer), 1, 1);
                var other = new OffHeapEngine(
                        _ -> job -> names.reversed().forEach(job.copyOf("theirs", "viewers")::integer), 4096)) {
            rig.send(Feed.PREFIX + "viewers", Packing.pack("ann", true, 1L, 2L, 3L))
                    .commit();
            assertThat(rig.read("viewers", "ann")).containsExactly(1L, 2L, 3L);
            Rig.Lineage epoch = rig.lineage.getFirst();
            assertThat(other.load(Rig.NO_PARAMETERS, rig.catalog, 1)
                            .replay(
                                    epoch.epoch(),
                                    Rig.time(epoch.epoch()),
                                    new Program.Task(other.create(0), List.of()),
                                    epoch.inputs()))
                    .isEqualTo(epoch.outcome().digests());
        }
    }
}
