package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.BytesField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.Restoring;
import io.tidetable.wire.TimerDates;
import io.tidetable.wire.batch.BatchKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows whose deadline passes before an earlier timer of theirs has fired. */
class UnfiredTimersTest {
    private static final int CONTENT_BYTES = 20_000;

    /** A cart lasts 10 s. Its timer is counted in another table, and that of the key "beat" sets itself again. */
    private static void carts(JobBuilder job) {
        Source clicks = job.source("clicks");
        StringField key = clicks.key("key");
        Table carts = job.table("carts").expireAfter(Duration.ofSeconds(10));
        Timer idle = carts.timer("idle_at");
        BytesField content = carts.bytes("content", CONTENT_BYTES);
        Table reminders = job.table("reminders");
        IntegerField sent = reminders.integer("sent");
        clicks.keyBy(key).fold("fill", carts, (_, row, context) -> {
            row.set(content, new byte[CONTENT_BYTES]);
            row.setTimer(idle, context.timeMillis() + 7000);
        });
        idle.onFire("abandon", (timer, row, context) -> {
                    if (timer.get(idle.key()).equals("beat")) row.setTimer(idle, context.timeMillis() + 7000);
                    context.emit(timer);
                })
                .keyBy(idle.key())
                .fold("remind", reminders, (_, row, _) -> row.add(sent, 1));
    }

    private static void click(Rig rig, int keys) {
        rig.send(
                        "clicks",
                        IntStream.range(0, keys)
                                .mapToObj(i -> Packing.pack("k" + i))
                                .toArray(byte[][]::new))
                .commit();
    }

    @Test
    void rowsThatWaitForTheirTimersAreNotCopiedIntoLineage() {
        try (Rig rig = new Rig(UnfiredTimersTest::carts, 1, 1)) {
            click(rig, 100);
            rig.opened += 60;
            rig.commit();

            assertThat(rig.lineage.getLast().outcome().inputs()).allMatch(input -> input.length < CONTENT_BYTES);
            rig.recoverAll();
            assertThat(rig.scan("reminders", rig.committed).values())
                    .hasSize(100)
                    .containsOnly(List.of(1L));
        }
    }

    @Test
    void aStandbyThatSweepsInAPauseKeepsThemTooAndTakesOver() {
        try (Rig rig = new Rig(UnfiredTimersTest::carts, 1, 1)) {
            click(rig, 3);
            rig.program = rig.engine.load(TimersTest.PAUSED, rig.catalog, 1);
            rig.opened += 60;
            for (int epoch = 0; epoch < 5; epoch++)
                rig.send("clicks", Packing.pack("other")).commit();
            Rows standby = rig.engine.create(0);
            for (Rig.Lineage entry : rig.lineage)
                entry.program()
                        .follow(
                                entry.epoch(),
                                Rig.time(entry.epoch()),
                                new Program.Task(standby, entry.updates()),
                                entry.outcome().inputs());
            rig.rows[0].close();
            rig.rows[0] = standby;

            assertThat(rig.read("carts", "k0")).isNotNull();
            rig.deploy(UnfiredTimersTest::carts);
            assertThat(rig.scan("reminders", rig.commit())).containsOnlyKeys("k0", "k1", "k2");
        }
    }

    @Test
    void aTimerOnAnOldFieldBringsBackNoRowThatHadExpired() {
        Job plain =
                job -> job.table("carts").expireAfter(Duration.ofSeconds(10)).integer("idle_at");
        try (Rig rig = new Rig(plain, 1, 1)) {
            rig.send(
                            "import:carts",
                            IntStream.range(0, 1000)
                                    .mapToObj(i -> Packing.pack("k" + i, 5L))
                                    .toArray(byte[][]::new))
                    .commit();
            rig.opened += 8;
            rig.send("import:carts", Packing.pack("live", 5L)).commit();
            assertThat(rig.scan("carts", rig.commit())).containsOnlyKeys("live");

            rig.deploy(UnfiredTimersTest::carts);
            rig.opened += 60;
            assertThat(rig.scan("reminders", rig.commit())).containsOnlyKeys("live");
            rig.recoverAll();
            assertThat(rig.scan("carts", rig.committed)).containsOnlyKeys("live");
        }
    }

    @Test
    void aRestoredRowFiresItsTimerAndExpiresWhenItWouldHave() {
        JobSpec restoring = new JobSpec(new byte[0], List.of(new Restoring("id", 0, 0).toParameter()));
        try (Rig rig = new Rig(UnfiredTimersTest::carts, 1, 1)) {
            rig.program = rig.engine.load(restoring, rig.catalog, 1);
            rig.opened = 99;
            Map.of("overdue", 20_000L, "gone", 50_000L, "beat", 50_000L, "recent", 95_000L)
                    .forEach((key, due) -> {
                        byte[] row = Packing.pack(key, due + 3000, due, "");
                        rig.send("import:carts", BatchKind.DATED_ROWS, row);
                    });
            rig.commit();
            rig.catalog = TimerDates.restored(
                    rig.engine.describe(Rig.NO_PARAMETERS, rig.catalog),
                    new TimerDates.Gap(40_000, Rig.time(rig.committed)));
            rig.program = rig.engine.load(Rig.NO_PARAMETERS, rig.catalog, 1);

            assertThat(rig.scan("reminders", rig.commit())).containsOnlyKeys("overdue", "gone", "beat", "recent");
            rig.recoverAll();
            assertThat(rig.scan("carts", rig.committed)).containsOnlyKeys("overdue", "beat", "recent");
            rig.opened = 104;
            assertThat(rig.scan("carts", rig.commit())).containsOnlyKeys("overdue", "beat");
        }
    }

    @Test
    void aDeployThatDropsTheTimerChangesNoEarlierEpoch() {
        try (Rig rig = new Rig(UnfiredTimersTest::carts, 1, 1)) {
            click(rig, 3);
            rig.program = rig.engine.load(TimersTest.PAUSED, rig.catalog, 1);
            rig.opened += 60;
            long before = rig.commit();
            rig.deploy(job ->
                    job.table("carts").expireAfter(Duration.ofSeconds(10)).integer("idle_at"));

            assertThat(rig.scan("carts", rig.commit())).isEmpty();
            assertThat(rig.scan("carts", before)).hasSize(3);
            assertThat(rig.read("carts", "k0", before)).isNotNull();
        }
    }

    @Test
    void afterAnUpgradeTimersKeepOnlyTheRowsThatTheEarlierReleaseStillHad() {
        try (Rig rig = new Rig(UnfiredTimersTest::carts, 1, 1)) {
            rig.catalog = rig.catalog.withTimes(rig.catalog.times().withTimers(TimerDates.NONE));
            rig.program = rig.engine.load(TimersTest.PAUSED, rig.catalog, 1);
            click(rig, 3);
            rig.opened += 20;
            rig.send("clicks", Packing.pack("live")).commit();

            rig.catalog = TimerDates.dated(TimerDates.upgraded(rig.catalog).orElseThrow(), Rig.time(rig.committed));
            assertThat(TimerDates.upgraded(rig.catalog)).isEmpty();
            rig.program = rig.engine.load(TimersTest.PAUSED, rig.catalog, 1);
            rig.recoverAll();
            rig.opened += 60;
            assertThat(rig.scan("carts", rig.commit())).containsOnlyKeys("live");
            rig.deploy(UnfiredTimersTest::carts);
            assertThat(rig.scan("reminders", rig.commit())).containsOnlyKeys("live");
        }
    }

    /** Each firing adds its timer's digit to the row. */
    private static Job digits(int... declared) {
        return job -> {
            Table rows = job.table("rows");
            IntegerField fired = rows.integer("fired");
            for (int digit : declared)
                rows.timer("at" + digit)
                        .onFire("fire" + digit, (_, row, _) -> row.set(fired, 10 * row.get(fired) + digit));
        };
    }

    @Test
    void timersOfOneTimeFireInOneOrderHoweverANodeDeclaresThem() {
        try (Rig rig = new Rig(digits(1, 2, 3), 1, 1)) {
            rig.deploy(digits(3, 1, 2));
            rig.send("import:rows", Packing.pack("a", 0L, 5L, 5L, 5L)).commit();
            assertThat(rig.read("rows", "a").getFirst()).isEqualTo(123L);
        }
    }
}
