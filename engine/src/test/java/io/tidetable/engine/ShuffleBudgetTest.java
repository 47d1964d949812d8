package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Origins;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.ShuffleBudget.Work;
import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.batch.BatchKind;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What bounds the memory that an epoch's work takes. */
class ShuffleBudgetTest {
    private static final int WIDE = 100_000;
    private static final long MIB = 1 << 20;
    private static final int TEXT = 0, VIEWS = 1, UNWATCHED = 2;

    @AutoClose
    private final Rig rig = new Rig(ShuffleBudgetTest::pages, 4, 1);

    /** An event sends so many wide records on, and sets its page's timer. Changes of pages and timers that fire are counted. */
    private static void pages(JobBuilder job) {
        Source visits = job.source("visits");
        StringField page = visits.key("page");
        IntegerField copies = visits.integer("copies");
        Table pages = job.table("pages");
        StringField text = pages.string("text", WIDE);
        IntegerField views = pages.integer("views");
        pages.integer("unwatched");
        Table alarms = job.table("alarms");
        Timer due = alarms.timer("due");
        Schema notes = job.schema("notes");
        StringField reader = notes.string("reader");
        StringField body = notes.string("body", WIDE);
        Table counts = job.table("counts");
        IntegerField count = counts.integer("count");
        String wide = "x".repeat(WIDE);

        visits.keyBy(page)
                .fold("fan_out", alarms, notes, (visit, row, context) -> {
                    row.setTimer(due, Rig.time(2));
                    for (long i = 0; i < visit.get(copies); i++) {
                        MutableTuple note = context.blank();
                        note.set(reader, "notes");
                        note.set(body, wide);
                        context.emit(note);
                    }
                })
                .keyBy(reader)
                .fold("count_notes", counts, (_, row, _) -> row.add(count, 1));
        due.onFire("ring", (timer, _, context) -> context.emit(timer))
                .keyBy(due.key())
                .fold("count_rings", counts, (_, row, _) -> row.add(count, 1));
        Changes changes = pages.changes();
        changes.after(text);
        changes.after(views);
        changes.keyBy(changes.key()).fold("count_changes", counts, (_, row, _) -> row.add(count, 1));
    }

    @Test
    void aRoundStopsSoonAfterItHasMadeTooMuch() {
        rig.shuffleBudget = with(Origins.ALL);
        for (int i = 0; i < 100; i++) rig.send("visits", Packing.pack("p" + i, 100L));

        assertThat(rig.run(1).getFirst().peakBytes()).isBetween(4 * MIB, 5 * MIB);
    }

    @Test
    void soDoesOneWhoseUpdatesMakeTooManyChanges() {
        widen();
        rig.shuffleBudget = with(Origins.ALL);
        for (int i = 0; i < 1000; i++) rig.update("pages", "cats", addOneTo(VIEWS));

        assertThat(rig.run(1).getFirst().peakBytes()).isBetween(4 * MIB, 5 * MIB);
    }

    @Test
    void changesThatMemoryCannotHoldSpillAndAllUpdatesApplyInOneEpoch() {
        widen();
        rig.memoryBytes = 4 * MIB;
        for (int i = 0; i < 1000; i++) rig.update("pages", "cats", addOneTo(VIEWS));

        assertThat(buffersGrownBy(rig::commit)).isLessThan(8 * rig.memoryBytes);
        assertThat(rig.spill.size()).isGreaterThan(900L * WIDE);
        assertThat(rig.read("pages", "cats").get(VIEWS)).isEqualTo(1000L);
        assertThat(rig.read("counts", "cats")).containsExactly(1001L);
    }

    /** Buffers double as they grow, and each size counts. A round that just fits takes as much. */
    @Test
    void recordsForOneKeyTakeNoMoreMemoryHoweverManyTheyAre() {
        rig.memoryBytes = 4 * MIB;
        rig.commitLarge("visits", BatchKind.EVENTS, visits(50));

        assertThat(buffersGrownBy(() -> rig.commitLarge("visits", BatchKind.EVENTS, visits(1000))))
                .isLessThan(MIB);
        assertThat(buffersGrownBy(rig::recoverAll)).isLessThan(rig.memoryBytes);
        assertThat(rig.read("counts", "notes")).containsExactly(1050L);
    }

    @Test
    void aFullDiskLeavesTheRoundUnfinished() {
        rig.memoryBytes = 4 * MIB;
        rig.epochFile.full = true;
        rig.send("visits", visits(1000));

        assertThat(rig.run(1).getFirst().peakBytes()).isLessThan(5 * MIB);
        assertThat(rig.spill.failure()).contains("No space left on device");
    }

    private static byte[][] visits(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> Packing.pack("p" + i, 1L))
                .toArray(byte[][]::new);
    }

    private static long buffersGrownBy(Runnable work) {
        long before = Memory.allocatedByThread();
        work.run();
        return Memory.allocatedByThread() - before;
    }

    @Test
    void timersThatAnEpochHoldsBackFireOnceInTheNext() {
        for (int i = 0; i < 25; i++) rig.send("visits", Packing.pack("p" + i, 0L));
        rig.commit();
        rig.shuffleBudget = new ShuffleBudget(Work.LARGE_BATCH, 4 * MIB, ShuffleBudget.NO_ROUND, Origins.ALL);
        assertThat(rig.scan("counts", rig.commit())).isEmpty();

        rig.shuffleBudget = ShuffleBudget.USUAL;
        assertThat(rig.scan("counts", rig.commit())).hasSize(25);
        assertThat(rig.scan("counts", rig.commit()).values()).containsOnly(List.of(1L));
    }

    @Test
    void aRecordThatMakesMoreThanAnyEpochCouldSendIsADeadLetter() {
        rig.send("visits", Packing.pack("greedy", 100_000L)).commit();

        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                .singleElement()
                .asString()
                .contains("at most 256 MiB");
        assertThat(rig.read("counts", "notes")).isNull();
    }

    @Test
    void anUpdateThatIsGivenUpStandsAndOnlyItsChangeIsADeadLetter() {
        for (int i = 0; i < 2; i++) rig.update("pages", "cats", addOneTo(VIEWS));
        List<Long> updates = census(rig);
        assertThat(updates).hasSize(2).doesNotHaveDuplicates();

        // The same key's timer is due in the same partition and epoch.
        rig.send("visits", Packing.pack("cats", 0L)).update("pages", "dogs", addOneTo(VIEWS));
        rig.shuffleBudget = with(Origins.allBut(updates.subList(0, 1)));
        rig.commit();

        assertThat(rig.read("pages", "cats").get(VIEWS)).isEqualTo(2L);
        assertThat(rig.read("counts", "cats")).as("one change and one timer").containsExactly(2L);
        assertThat(rig.read("counts", "dogs")).containsExactly(1L);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                .singleElement()
                .asString()
                .contains("the change of key 'cats'", "at most 256 MiB");
    }

    @Test
    void aTimerThatIsGivenUpIsADeadLetterOnceAndTheOthersFire() {
        for (int i = 0; i < 25; i++) rig.send("visits", Packing.pack("p" + i, 0L));
        rig.commit();
        rig.shuffleBudget = with(Origins.allBut(census(rig).subList(0, 1)));
        assertThat(rig.scan("counts", rig.commit())).hasSize(24);

        rig.shuffleBudget = ShuffleBudget.USUAL;
        assertThat(rig.scan("counts", rig.commit())).hasSize(24);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                .singleElement()
                .asString()
                .contains("ring", "at most 256 MiB");
        rig.recoverAll();
    }

    @Test
    void aTrialMeasuresOnlyItsOwnOrigins() {
        rig.update("pages", "cats", wideText()).update("pages", "dogs", addOneTo(VIEWS));

        assertThat(census(rig).stream()
                        .map(origin ->
                                tryOut(rig, Origins.tryOnly(origin, origin)).peakBytes() > WIDE))
                .containsExactlyInAnyOrder(true, false);
    }

    /** Aborts the epoch that meets the expiry of a wide row, and then gives that expiry up, as the controller does. */
    @ParameterizedTest
    @ValueSource(ints = {0, 20_000})
    void anExpiryThatIsGivenUpIsADeadLetter(int otherRows) {
        try (Rig expiring = new Rig(job -> expiringPages(job, Duration.ofDays(1)), 1, 1)) {
            for (int i = 0; i < otherRows; i++) expiring.update("pages", "p" + i, addOneTo(VIEWS));
            expiring.commit();
            expiring.deploy(job -> expiringPages(job, Duration.ofMillis(1)));
            expiring.update("pages", "cats", wideText()).commit();
            while (tryOut(expiring, Origins.ALL).peakBytes() <= WIDE)
                assertThat(expiring.opened).isLessThan(1000);

            expiring.shuffleBudget = with(Origins.allBut(census(expiring)));
            assertThat(expiring.scan(Catalog.DEAD_LETTERS, expiring.commit())).hasSize(1);
            assertThat(expiring.rowCount())
                    .as("the letter, and each other page and each count")
                    .isEqualTo(2L * otherRows + 2);
        }
    }

    private record Tried(long peakBytes, List<Long> origins) {}

    private static Tried tryOut(Rig rig, Origins origins) {
        rig.shuffleBudget = with(origins);
        EpochRun run = rig.run(rig.program.rounds()).getFirst();
        var tried = new Tried(run.peakBytes(), run.result().origins());
        run.abort(() -> {});
        rig.workers.finish();
        return tried;
    }

    private static List<Long> census(Rig rig) {
        return tryOut(rig, Origins.CENSUS).origins();
    }

    private static ShuffleBudget with(Origins origins) {
        return new ShuffleBudget(Work.SAVED, 4 * MIB, ShuffleBudget.ALL_ROUNDS, origins);
    }

    private static void expiringPages(JobBuilder job, Duration lifetime) {
        Table pages = job.table("pages").expireAfter(lifetime);
        StringField text = pages.string("text", WIDE);
        pages.integer("views");
        Table counts = job.table("counts");
        IntegerField count = counts.integer("count");
        Changes changes = pages.changes();
        changes.before(text);
        changes.keyBy(changes.key()).fold("count_changes", counts, (_, row, _) -> row.add(count, 1));
    }

    @Test
    void theSizeOfAnUpdatesChangeIsKnownBeforehand() {
        widen();

        assertThat(changeBytes("cats", addOneTo(VIEWS))).isBetween((long) WIDE, WIDE + 100L);
        assertThat(changeBytes("cats", addOneTo(UNWATCHED))).isZero();
        assertThat(changeBytes("dogs", addOneTo(VIEWS))).isLessThan(100);
        assertThat(changeBytes("dogs", wideText())).isBetween((long) WIDE, WIDE + 100L);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theBuffersOfLargeWorkAreFreedOnRequest() {
        BufferPoolMXBean direct = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .findAny()
                .orElseThrow();
        rig.send("visits", Packing.pack("p", 500L)).commit();
        long used = direct.getMemoryUsed();

        assertThat(rig.engine.shrinkBuffers()).isTrue();
        assertThat(rig.engine.shrinkBuffers()).as("nothing large is left").isFalse();
        while (direct.getMemoryUsed() > used - 100 * MIB) System.gc();
        rig.send("visits", Packing.pack("p", 1L)).commit();
        assertThat(rig.read("counts", "notes")).containsExactly(501L);
    }

    @Test
    @Timeout(60)
    void soAreThoseOfManyWorkersThatEachDidALittle() {
        int workers = 8;
        var together = new Phaser(workers);
        Job fanningOut = job -> {
            Source events = job.source("events");
            events.key("key");
            Schema notes = job.schema("notes");
            StringField reader = notes.string("reader");
            StringField body = notes.string("body", WIDE);
            Table bodies = job.table("bodies");
            StringField last = bodies.string("last", WIDE);
            String wide = "x".repeat(WIDE);
            events.flatMap(notes, (_, out) -> {
                        together.arriveAndAwaitAdvance();
                        for (int i = 0; i < 15; i++) {
                            MutableTuple note = out.blank();
                            note.set(reader, "r" + i);
                            note.set(body, wide);
                            out.emit(note);
                        }
                    })
                    .keyBy(reader)
                    .fold("keep", bodies, (note, row, _) -> row.set(last, note.get(body)));
        };
        try (var many = new Rig(fanningOut, 1, 1)) {
            List<byte[]> batches = List.of(Packing.batch(List.of(Packing.pack("k"))));
            var input = new Program.Input(many.catalog.sourceIndex("events"), "s", 0, BatchKind.EVENTS, batches);
            try (ExecutorService threads = Executors.newFixedThreadPool(workers)) {
                for (int i = 0; i < workers; i++) threads.execute(() -> many.program.route(input, many.routing));
            }

            assertThat(many.engine.shrinkBuffers()).isTrue();
        }
    }

    private void widen() {
        rig.update("pages", "cats", wideText()).commit();
    }

    private long changeBytes(String key, RowUpdate.Edit edit) {
        var update = new RowUpdate(rig.catalog.tableIndex("pages"), Packing.utf8(key), false, List.of(edit));
        Rows rows = rig.rows[Partitioning.of(update.table(), update.key(), rig.rows.length)];
        return rig.program.changeBytes(rows, update, rig.committed, Rig.time(rig.committed));
    }

    private static RowUpdate.Edit wideText() {
        return new RowUpdate.Edit(TEXT, false, Packing.pack("x".repeat(WIDE)));
    }

    private static RowUpdate.Edit addOneTo(int field) {
        return new RowUpdate.Edit(field, true, Packing.pack(1L));
    }
}
