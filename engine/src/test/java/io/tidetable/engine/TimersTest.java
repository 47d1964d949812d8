package io.tidetable.engine;

import static io.tidetable.engine.DeadLetterTest.resend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.frame.Resent;
import io.tidetable.wire.timer.FailureMark;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers on batch time. */
class TimersTest {
    private static final long CANCEL = 0, DELETE = -1, CANCEL_IF_SET = -2;
    private static final int DUE = 0;
    static final JobSpec PAUSED =
            new JobSpec(new byte[0], List.of(new JobSpec.Parameter(JobSpec.TIMERS_PAUSED, "true")));

    /** @param fails the settings that throw once they have set the timer */
    private static Timer setByEvents(JobBuilder job, LongPredicate fails) {
        Source settings = job.source("settings");
        StringField key = settings.key("key");
        IntegerField at = settings.integer("at");
        Table alarms = job.table("alarms");
        Timer due = alarms.timer("due");
        Source peeks = job.source("peeks");
        StringField peeked = peeks.key("key");
        peeks.keyBy(peeked)
                .lookUp("peek", alarms, (peek, row, context) -> {
                    if (row.timer(due) != 0) context.emit(peek);
                })
                .keyBy(peeked)
                .fold("seen", job.table("seen"), (_, _, _) -> {});
        settings.keyBy(key).fold("set", alarms, (setting, row, _) -> {
            if (setting.get(at) == CANCEL) row.cancelTimer(due);
            else if (setting.get(at) == DELETE) row.delete();
            else if (setting.get(at) != CANCEL_IF_SET) row.setTimer(due, setting.get(at));
            else if (row.timer(due) != 0) row.cancelTimer(due);
            if (fails.test(setting.get(at))) throw new IllegalStateException("unlucky");
        });
        return due;
    }

    /** An event sets its key's timer. Each firing is counted under that key in another table, a round later. */
    private static void alarms(JobBuilder job) {
        Timer due = setByEvents(job, _ -> false);
        Flow rung = due.onFire("ring", (timer, _, context) -> {
            context.emit(timer);
            if (timer.get(due.key()).equals("broken")) throw new IllegalStateException("no bell");
        });
        Table rings = job.table("rings");
        IntegerField times = rings.integer("times");
        IntegerField sum = rings.integer("sum");
        rung.keyBy(due.key()).fold("count", rings, (timer, row, _) -> {
            row.add(times, 1);
            row.add(sum, timer.get(due.time()));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachTimerFiresOnceThroughAbortsRecoveriesUpdatesAndImports(boolean spills) {
        Random random = new Random(1);
        Map<String, Long> timers = new HashMap<>();
        Map<String, List<Object>> rings = new HashMap<>();
        try (Rig rig = new Rig(TimersTest::alarms, 3, 2)) {
            rig.spills = spills;
            for (int turn = 0; turn < 400; turn++) {
                long now = Rig.time(rig.opened + 1);
                Map<String, Long> next = new HashMap<>(timers);
                for (int key = 0; key < 150; key++)
                    if (random.nextInt(4) == 0) change(rig, "k" + key, now, random, next);
                if (random.nextInt(5) == 0) {
                    rig.abortAfter(random.nextInt(3));
                    continue;
                }
                rig.commit();
                next.forEach((key, at) -> {
                    if (at > 0 && at <= now)
                        rings.merge(key, List.of(1L, at), (a, _) -> List.of((long) a.get(0) + 1, (long) a.get(1) + at));
                });
                next.values().removeIf(at -> at <= now);
                timers = next;
                assertThat(rig.scan("rings", rig.committed)).isEqualTo(rings);
                if (turn % 97 == 0) rig.recoverAll();
            }
            assertThat(rings).hasSize(150);
        }
    }

    private static void change(Rig rig, String key, long now, Random random, Map<String, Long> timers) {
        long soon = Math.max(1, now + random.nextInt(-2000, 9000));
        long at = List.of(CANCEL, soon, soon, soon, now + 1_000_000).get(random.nextInt(5));
        switch (random.nextInt(8)) {
            case 0 -> rig.update("alarms", key, new RowUpdate.Edit(DUE, false, Packing.pack(at)));
            case 1 -> rig.send(Catalog.IMPORT_PREFIX + "alarms", Packing.pack(key, at));
            case 2 -> {
                at = DELETE;
                rig.send("settings", Packing.pack(key, at));
            }
            default -> rig.send("settings", Packing.pack(key, at));
        }
        timers.put(key, at);
    }

    @Test
    void aTimerWhoseFoldThrowsIsOneDeadLetter() {
        try (Rig rig = new Rig(TimersTest::alarms, 2, 1)) {
            rig.send("settings", Packing.pack("broken", 1500L));
            for (int epoch = 0; epoch < 4; epoch++) rig.commit();
            rig.recoverAll();
            rig.commit();

            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                    .singleElement()
                    .satisfies(letter -> assertThat(letter).contains("ring", "retry:timer:ring"));
            assertThat(rig.read("alarms", "broken")).containsExactly(-8_000_000_000_001_500L);
            assertThat(rig.scan("rings", rig.committed)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResentFiringRunsOnlyIfNoWriteHasTouchedItsTimer(boolean spills) {
        try (Rig rig = new Rig(job -> bells(job, false), 2, 1)) {
            rig.spills = spills;
            List<String> keys = List.of(
                    "untouched", "undone", "anew", "gone", "cancelled", "zeroed", "cleared", "remade", "imported");
            for (String key : keys) rig.send("settings", Packing.pack(key, 500L));
            rig.commit();
            rig.recoverAll();
            // A second failure leaves the mark, and a letter that still counts.
            assertThat(rig.scan(Catalog.DEAD_LETTERS, resend(rig).commit())).hasSameSizeAs(keys);
            rig.update("alarms", "zeroed", new RowUpdate.Edit(DUE, false, Packing.pack(0L)));
            rig.send(
                    "settings",
                    Packing.pack("undone", 13L),
                    Packing.pack("anew", 900_000L),
                    Packing.pack("gone", DELETE),
                    Packing.pack("cancelled", CANCEL),
                    Packing.pack("cleared", 900_000L),
                    Packing.pack("cleared", CANCEL),
                    Packing.pack("remade", DELETE));
            rig.send("import:alarms", Packing.pack("imported", 900_000L)).commit();
            rig.send("import:alarms", Packing.pack("remade", 0L), Packing.pack("imported", 0L))
                    .commit();

            rig.deploy(job -> bells(job, true));
            resend(rig, true).commit();
            rig.recoverAll();

            assertThat(rig.scan("rings", rig.committed)).containsOnlyKeys("untouched", "undone");
            assertThat(rig.read("alarms", "untouched")).containsExactly(0L);
            assertThat(rig.read("alarms", "anew")).containsExactly(900_000L);
            assertThat(rig.read("alarms", "gone")).isNull();
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                    .filteredOn(letter -> letter.contains(Resent.OUTDATED_FIRING))
                    .hasSize(keys.size() - 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFiringWhoseTimerAFoldHasReadStaysALetterUntilItsOrderIsAccepted(boolean spills) {
        try (Rig rig = new Rig(job -> bells(job, false), 2, 1)) {
            rig.spills = spills;
            for (String key : List.of("read", "cancelled", "peeked")) rig.send("settings", Packing.pack(key, 500L));
            rig.commit();
            rig.send("peeks", Packing.pack("peeked"));
            rig.send(
                            "settings",
                            Packing.pack("read", CANCEL_IF_SET),
                            Packing.pack("read", CANCEL_IF_SET),
                            Packing.pack("cancelled", CANCEL_IF_SET),
                            Packing.pack("cancelled", CANCEL))
                    .commit();
            rig.recoverAll();
            // A second failure leaves the doubt as it is.
            resend(rig, true).commit();
            rig.deploy(job -> bells(job, true));

            assertThat(rig.scan("rings", resend(rig).commit())).containsOnlyKeys("peeked");
            assertThat(rig.scan("rings", resend(rig).commit())).containsOnlyKeys("peeked");

            assertThat(rig.scan("rings", resend(rig, true).commit())).containsOnlyKeys("peeked", "read");
            rig.recoverAll();
            assertThat(rig.read("alarms", "read")).containsExactly(0L);
        }
    }

    /** As after a restore: the rows were loaded, and the letters lie in any partition. */
    @Test
    void theRowAloneSaysWhetherAResentFiringRuns() {
        try (Rig rig = new Rig(TimersTest::alarms, 2, 1)) {
            rig.send(
                    "import:alarms",
                    Packing.pack("failed", FailureMark.of(500)),
                    Packing.pack("later", FailureMark.of(600)));
            rig.send("settings", Packing.pack("cleared", 900_000L), Packing.pack("cleared", CANCEL));
            assertThat(rig.scan("rings", rig.commit())).isEmpty();
            for (String key : List.of("failed", "later", "cleared"))
                rig.send("retry:timer:ring", Packing.pack(key, 500L));
            assertThat(rig.scan("rings", rig.commit())).containsOnlyKeys("failed");
        }
    }

    @Test
    void aTimerThatIsSetOverAMarkFires() {
        try (Rig rig = new Rig(job -> bells(job, false), 2, 1)) {
            rig.send("settings", Packing.pack("k", 500L)).commit();
            rig.send("settings", Packing.pack("k", 600L)).commit();
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).hasSize(2);
            assertThat(rig.read("alarms", "k")).containsExactly(FailureMark.of(600));
        }
    }

    @Test
    void aFiringThatLeftNoMarkStaysALetterUntilItsOrderIsAccepted() {
        try (Rig rig = new Rig(TimersTest::alarms, 2, 1)) {
            rig.send("import:alarms", Packing.pack("cleared", 0L), Packing.pack("anew", 900_000L));
            for (String key : List.of("cleared", "anew", "gone"))
                rig.send(
                        Catalog.LETTER_SOURCE,
                        Packing.pack(
                                "0-1-0-" + key,
                                "a bug",
                                "ring",
                                "retry:timer:ring",
                                new String(Packing.pack(key, 5L), StandardCharsets.UTF_8),
                                1000L));
            rig.commit();
            assertThat(rig.scan("rings", resend(rig).commit())).isEmpty();
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed)).containsKey("0-1-0-cleared");

            assertThat(rig.scan("rings", resend(rig, true).commit())).containsOnlyKeys("cleared");
            rig.recoverAll();
            assertThat(rig.read("alarms", "anew")).containsExactly(900_000L);
            assertThat(rig.read("alarms", "gone")).isNull();
            assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                    .hasSize(2)
                    .allSatisfy(letter -> assertThat(letter).contains(Resent.OUTDATED_FIRING));
        }
    }

    /** Every firing fails until it is mended. So does the setting 13, once it has set the timer. */
    private static void bells(JobBuilder job, boolean mended) {
        Timer due = setByEvents(job, at -> at == 13);
        Table rings = job.table("rings");
        IntegerField times = rings.integer("times");
        due.onFire("ring", (timer, row, context) -> {
                    if (!mended || row.timer(due) != 0) throw new IllegalStateException("no bell");
                    context.emit(timer);
                })
                .keyBy(due.key())
                .fold("count", rings, (_, row, _) -> row.add(times, 1));
    }

    @Test
    void aBurstIsSpreadOverEpochs() {
        int count = 150_000;
        try (Rig rig = new Rig(TimersTest::alarms, 8, 1)) {
            rig.send(
                    "settings",
                    IntStream.range(0, count)
                            .mapToObj(i -> Packing.pack("k" + i, 3000L))
                            .toArray(byte[][]::new));
            List<EpochRun.Timers> epochs = new ArrayList<>();
            while (rig.commit() <= 6) epochs.add(rig.results.getFirst().timers());

            assertThat(epochs).map(EpochRun.Timers::fired).allMatch(fired -> fired <= 65_536);
            assertThat(epochs.stream().mapToLong(EpochRun.Timers::fired).sum()).isEqualTo(count);
            assertThat(epochs).map(EpochRun.Timers::overdueMillis).containsExactly(0L, 0L, 0L, 1000L, 0L, 0L);
            assertThat(rig.rowCount()).isEqualTo(2L * count);
        }
    }

    @Test
    void settingAndCancellingTakesNoMoreMemoryAsItGoesOn() {
        byte[][] flips = IntStream.range(0, 2000)
                .mapToObj(i -> Packing.pack("k", i % 2 == 0 ? Long.MAX_VALUE - i : CANCEL))
                .toArray(byte[][]::new);
        try (Rig rig = new Rig(TimersTest::alarms, 1, 1)) {
            long early = 0;
            for (int epoch = 0; epoch < 50; epoch++) {
                rig.retain(rig.send("settings", flips).commit(), rig.committed);
                if (epoch == 10) early = rig.engine.memoryBytes();
            }
            assertThat(rig.engine.memoryBytes()).isLessThanOrEqualTo(early);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timersWaitWhileTheyArePausedOrTheJobLacksThem(boolean spills) {
        Job without = job -> job.table("alarms").integer("due");
        try (Rig rig = new Rig(TimersTest::alarms, 1, 1)) {
            rig.spills = spills;
            rig.send("settings", Packing.pack("before", 1500L)).commit();
            rig.deploy(without);
            rig.update("alarms", "meanwhile", new RowUpdate.Edit(DUE, false, Packing.pack(1L)))
                    .commit();
            assertThat(rig.catalog.hasTimers()).isFalse();

            rig.deploy(TimersTest::alarms);
            rig.program = rig.engine.load(PAUSED, rig.catalog, 1);
            assertThat(rig.scan("rings", rig.commit())).isEmpty();

            rig.deploy(TimersTest::alarms);
            assertThat(rig.scan("rings", rig.commit())).containsOnlyKeys("before", "meanwhile");
        }
    }

    /** Each firing adds its timer's digit to the row. The first sets the second for soon after, and the third cancels the fourth. */
    private static void digits(JobBuilder job) {
        Table rows = job.table("rows");
        IntegerField fired = rows.integer("fired");
        List<Timer> timers = IntStream.range(0, 5)
                .mapToObj(n -> rows.timer("at" + n))
                .toList()
                .reversed();
        for (int n = 0; n < timers.size(); n++) {
            int digit = n + 1;
            timers.get(n).onFire("fire" + digit, (_, row, _) -> {
                row.set(fired, 10 * row.get(fired) + digit);
                if (digit == 1) row.setTimer(timers.get(1), 20);
                if (digit == 3) row.cancelTimer(timers.get(3));
                if (digit == 3) row.setTimer(timers.get(4), 2500);
            });
        }
    }

    @Test
    void aRowsTimersFireInTheOrderOfTheirTimes() {
        try (Rig rig = new Rig(TimersTest::digits, 1, 1)) {
            rig.send("import:rows", Packing.pack("a", 0L, 50L, 40L, 30L, 0L, 10L))
                    .commit();
            assertThat(rig.read("rows", "a").getFirst()).isEqualTo(123L);
            rig.commit();
            rig.commit();
            rig.recoverAll();
            assertThat(rig.read("rows", "a").getFirst()).isEqualTo(1235L);
        }
    }

    private static void carts(JobBuilder job) {
        Source clicks = job.source("clicks");
        StringField key = clicks.key("key");
        IntegerField at = clicks.integer("at");
        Table carts = job.table("carts").expireAfter(Duration.ofSeconds(10));
        Timer idle = carts.timer("idle_at");
        IntegerField items = carts.integer("items");
        IntegerField reminded = carts.integer("reminded");
        clicks.keyBy(key).fold("fill", carts, (click, row, _) -> {
            row.add(items, 1);
            if (click.get(at) > 0) row.setTimer(idle, click.get(at));
        });
        idle.onFire("remind", (_, row, _) -> row.set(reminded, row.get(items)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimerThatWasDueBeforeItsRowsDeadlineFiresHoweverLate(boolean paused) {
        try (Rig rig = new Rig(TimersTest::carts, 1, 1)) {
            for (String key : List.of("idle", "clicked", "updated")) rig.send("clicks", Packing.pack(key, 5000L));
            rig.send("clicks", Packing.pack("too late", 11_000L)).commit();
            if (paused) {
                rig.program = rig.engine.load(PAUSED, rig.catalog, 1);
                for (int epoch = 0; epoch < 30; epoch++) rig.commit();
                rig.deploy(TimersTest::carts);
            }
            rig.opened += 60;
            rig.abortAfter(1);
            rig.update("carts", "updated", new RowUpdate.Edit(1, true, Packing.pack(5L)));
            rig.send("clicks", Packing.pack("clicked", 0L)).commit();
            rig.recoverAll();

            assertThat(rig.scan("carts", rig.committed))
                    .isEqualTo(Map.of(
                            "idle",
                            List.of(0L, 1L, 1L),
                            "clicked",
                            List.of(0L, 2L, 2L),
                            "updated",
                            List.of(0L, 6L, 6L)));
            rig.opened += 10;
            assertThat(rig.scan("carts", rig.commit())).isEmpty();
        }
    }

    @Test
    void aTimerNeedsAStage() {
        assertThatThrownBy(() -> new Rig(job -> job.table("alarms").timer("due"), 1, 1))
                .hasMessage("timer 'alarms.due' has no stage: call onFire");
    }
}
