package io.tidetable.engine;

import static io.tidetable.core.spi.engine.ShuffleBudget.ANY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Changes;
import io.tidetable.api.IntegerField;
import io.tidetable.api.JobBuilder;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.Schema;
import io.tidetable.api.Source;
import io.tidetable.api.StringField;
import io.tidetable.api.Table;
import io.tidetable.api.Timer;
import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.ShuffleBudget;
import io.tidetable.core.spi.engine.ShuffleBudget.Work;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
        rig.shuffleBudget = new ShuffleBudget(Work.ALL, 4 * MIB, ANY, ANY);
        for (int i = 0; i < 100; i++) rig.send("visits", Packing.pack("p" + i, 100L));

        assertThat(rig.run(1).getFirst().peakBytes()).isBetween(4 * MIB, 5 * MIB);
    }

    @Test
    void soDoesOneWhoseUpdatesMakeTooManyChanges() {
        widen();
        rig.shuffleBudget = new ShuffleBudget(Work.ALL, 4 * MIB, ANY, ANY);
        for (int i = 0; i < 1000; i++) rig.update("pages", "cats", addOneTo(VIEWS));

        assertThat(rig.run(1).getFirst().peakBytes()).isBetween(4 * MIB, 5 * MIB);
    }

    @Test
    void anEpochOfUpdatesTakesAsManyAsItsChangesAllow() {
        widen();
        rig.shuffleBudget = new ShuffleBudget(Work.UPDATES, 4 * MIB, 0, 10 * WIDE);
        for (int i = 0; i < 1000; i++) rig.update("pages", "cats", addOneTo(VIEWS));
        rig.commit();

        assertThat(rig.results.getFirst().outcomes().stream()
                        .mapToInt(EpochRun.Outcome::updates)
                        .sum())
                .isEqualTo(10);
        assertThat(rig.read("pages", "cats").get(VIEWS)).isEqualTo(10L);
        assertThat(rig.read("counts", "cats")).containsExactly(11L);
    }

    @Test
    void timersThatAnEpochHasNoRoomForFireOnceInLaterOnes() {
        for (int i = 0; i < 25; i++) rig.send("visits", Packing.pack("p" + i, 0L));
        rig.commit();
        rig.shuffleBudget = new ShuffleBudget(Work.DUE, 4 * MIB, 10, ANY);

        assertThat(LongStream.generate(rig::commit)
                        .limit(4)
                        .mapToObj(epoch -> rig.scan("counts", epoch).size())
                        .toList())
                .containsExactly(10, 20, 25, 25);
        assertThat(rig.scan("counts", rig.committed).values()).containsOnly(List.of(1L));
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
    void anUpdateThatIsGivenUpStandsAndItsChangeIsADeadLetterWhileOtherPartitionsWait() {
        String other = keyOutsideThePartitionOf("cats");
        rig.shuffleBudget = new ShuffleBudget(Work.UPDATES, 4 * MIB, 0, 1, givingUp("cats"));
        rig.update("pages", other, addOneTo(VIEWS));
        for (int i = 0; i < 2; i++) rig.update("pages", "cats", addOneTo(VIEWS));
        rig.commit();

        assertThat(rig.read("pages", "cats").get(VIEWS)).isEqualTo(1L);
        assertThat(rig.read("pages", other)).isNull();
        assertThat(rig.scan("counts", rig.committed)).isEmpty();
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                .singleElement()
                .asString()
                .contains("the change of key 'cats'", "at most 256 MiB");
    }

    @Test
    void aTimerThatIsGivenUpIsADeadLetterOnceAndOtherPartitionsTimersFireLater() {
        String other = keyOutsideThePartitionOf("cats");
        rig.send("visits", Packing.pack("cats", 0L), Packing.pack(other, 0L)).commit();
        rig.shuffleBudget = new ShuffleBudget(Work.DUE, 4 * MIB, 1, ANY, givingUp("cats"));
        rig.commit();
        assertThat(rig.results.getLast().dueLeft()).isTrue();
        assertThat(rig.scan("counts", rig.committed)).isEmpty();

        rig.shuffleBudget = ShuffleBudget.UNLIMITED;
        rig.commit();

        assertThat(rig.scan("counts", rig.committed)).containsOnlyKeys(other);
        assertThat(rig.scan(Catalog.DEAD_LETTERS, rig.committed).values())
                .singleElement()
                .asString()
                .contains("ring", "at most 256 MiB");
    }

    @Test
    void anExpiryThatIsGivenUpIsADeadLetter() {
        assertThat(lettersOfAnExpiryThatIsGivenUp(0)).isOne();
    }

    /** The sweeper of a large table has moved on when the epoch is tried again, so the row stays and aborts an epoch in each pass. */
    @Test
    void expectedToFailSoIsOneInALargeTable() {
        int letters = lettersOfAnExpiryThatIsGivenUp(20_000);
        assertThatThrownBy(() -> assertThat(letters).isOne()).isInstanceOf(AssertionError.class);
    }

    /** Aborts the epoch that meets the expiry of a wide row, and then gives up the work of its partition, as the controller does. */
    private int lettersOfAnExpiryThatIsGivenUp(int otherRows) {
        try (Rig expiring = new Rig(job -> expiringPages(job, Duration.ofDays(1)), 1, 1)) {
            for (int i = 0; i < otherRows; i++) expiring.update("pages", "p" + i, addOneTo(VIEWS));
            expiring.commit();
            expiring.deploy(job -> expiringPages(job, Duration.ofMillis(1)));
            expiring.update("pages", "cats", wideText()).commit();
            for (boolean met = false; !met; ) {
                assertThat(expiring.opened).isLessThan(1000);
                EpochRun run = expiring.run(1).getFirst();
                met = run.peakBytes() > WIDE;
                run.abort(() -> {});
                expiring.workers.finish();
            }
            expiring.shuffleBudget = new ShuffleBudget(Work.DUE, 4 * MIB, 1, ANY, new ShuffleBudget.Scope(0, 1, true));
            return expiring.scan(Catalog.DEAD_LETTERS, expiring.commit()).size();
        }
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

    private ShuffleBudget.Scope givingUp(String key) {
        return new ShuffleBudget.Scope(partitionOf(key), partitionOf(key) + 1, true);
    }

    private String keyOutsideThePartitionOf(String key) {
        return LongStream.range(0, 100)
                .mapToObj(i -> "p" + i)
                .filter(other -> partitionOf(other) != partitionOf(key))
                .findFirst()
                .orElseThrow();
    }

    private int partitionOf(String key) {
        return Partitioning.of(rig.catalog.tableIndex("pages"), Packing.utf8(key), rig.rows.length);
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
