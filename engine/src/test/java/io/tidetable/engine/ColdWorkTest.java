package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.api.Job;
import io.tidetable.api.JobBuilder;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Condition;
import io.tidetable.wire.Condition.Comparison;
import io.tidetable.wire.Projection;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One epoch touches all of a table that is far larger than memory: at the owner, at a standby and in a replay. */
class ColdWorkTest {
    private static final int ROWS = 1500;
    private static final int ROW_BYTES = 12_000;
    private static final SpillSizes SIZES = new SpillSizes(128 << 10, SpillSizes.DEFAULTS.leastGainBytes());

    /** Writers spill from the first size on. The second leaves room for the rows that they have in hand. */
    private static final long SHORT_BYTES = 1 << 20;

    private static final long MEMORY_BYTES = 4 << 20;

    private static final int COUNT = 0, TEXT = 2;
    private static final int TIMERS_EPOCH = 20, TTL_EPOCHS = 40;

    enum Work {
        DELETE,
        DELETE_IF_TWO,
        ADD,
        REWRITE,
        IMPORT,
        FOLD,
        LOOK_UP
    }

    @AutoClose
    private Rig rig;

    /** What each row should hold. */
    private final Map<String, Long> counts = new HashMap<>();

    private final Map<String, String> texts = new HashMap<>();
    private long peakBytes;

    @ParameterizedTest
    @EnumSource
    void eachKindOfWorkFits(Work work) {
        fill(false);
        for (String key : keys()) give(work, key);
        commit();
        checkOwnerStandbyAndReplay();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void soDoesAnyMixOfThemWithAborts(int seed) {
        var random = new Random(seed);
        fill(seed % 2 == 0);
        for (int epoch = 0; epoch < 3; epoch++) {
            Map<String, Long> countsBefore = Map.copyOf(counts);
            Map<String, String> textsBefore = Map.copyOf(texts);
            // An epoch applies its updates before its input.
            for (Work work : Work.values()) {
                List<String> keys = new ArrayList<>(keys());
                Collections.shuffle(keys, random);
                for (String key : keys.subList(0, random.nextInt(ROWS / 2))) give(work, key);
            }
            if (epoch != seed % 3) {
                commit();
                continue;
            }
            rig.abortAfter(1);
            counts.clear();
            counts.putAll(countsBefore);
            texts.clear();
            texts.putAll(textsBefore);
        }
        checkOwnerStandbyAndReplay();
    }

    @Test
    void timersThatFallDueTogetherFit() {
        fill(false);
        rig.opened = TIMERS_EPOCH;
        commit();
        counts.replaceAll((_, count) -> count + 1);
        checkOwnerStandbyAndReplay();
    }

    @Test
    void expiriesThatAJobWatchesFit() {
        fill(true);
        rig.opened = TIMERS_EPOCH;
        commit();
        rig.opened += TTL_EPOCHS;
        // No epoch is let go of, as if a scan held them all.
        for (int epoch = 0; epoch < 300; epoch++) rig.commit();
        counts.clear();
        checkOwnerStandbyAndReplay();
        assertThat(rig.scan("changed", rig.committed).values()).hasSize(ROWS).containsOnly(List.of(3L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCheckpointWhoseRowsUnpackToFarMoreFits(boolean diskIsFullAtFirst) {
        start(job -> job.table("rows").integer("count"));
        for (String key : keys()) rig.update("rows", key, new RowUpdate.Edit(COUNT, true, Packing.pack(7L)));
        List<byte[]> chunks = Rig.drain(rig.rows[0].checkpoint(0, rig.commit()), 1 << 20);
        rig.deploy(job -> {
            var rows = job.table("rows");
            rows.integer("count");
            rows.floats("embedding", ROW_BYTES / Float.BYTES);
        });

        Rows loaded = replaceRows();
        for (byte[] chunk : chunks) {
            rig.spillFile.full = diskIsFullAtFirst;
            int reached = loaded.restore(
                    rig.catalog, rig.committed, chunk, 0, () -> rig.engine.memoryBytes() < 2 * SHORT_BYTES);
            assertThat(reached < chunk.length).as("it has paused").isEqualTo(diskIsFullAtFirst);
            rig.spillFile.full = false;
            rig.spill(Long.MAX_VALUE, 0);
            loaded.restore(rig.catalog, rig.committed, chunk, reached, () -> true);
        }

        assertThat(measure()).isLessThan(MEMORY_BYTES);
        assertThat(rig.scan("rows", rig.committed).values())
                .hasSize(ROWS)
                .allMatch(row -> row.getFirst().equals(7L));
    }

    @Test
    void aSearchCountsTheBytesOfColdRowsAsWork() {
        fill(false);
        var none = List.of(new Condition(COUNT, Comparison.LESS, Packing.pack(0L)));
        var selection = new Selection(rig.catalog.tableIndex("rows"), none, new byte[0], Projection.ALL, false);
        TableReader reader = rig.rows[0].reader(selection, rig.committed, 0, Long.MAX_VALUE);
        long before = rig.engine.coldRows().usage().rowsRead();

        reader.read(0, 1 << 20);

        long bytes = (rig.engine.coldRows().usage().rowsRead() - before) * ROW_BYTES;
        assertThat(bytes).isPositive();
        assertThat(reader.keysRead()).isGreaterThan(bytes / 8);
    }

    private void define(JobBuilder job, boolean watched) {
        var events = job.source("events");
        var key = events.key("key");
        var amount = events.integer("amount");
        var rows = job.table("rows").expireAfter(Duration.ofMillis(Rig.time(TTL_EPOCHS)));
        var count = rows.integer("count");
        var due = rows.timer("due");
        var text = rows.string("text", ROW_BYTES);
        events.keyBy(key).fold("add", rows, (event, row, _) -> {
            measure();
            if (event.get(amount) == 0) return;
            row.add(count, event.get(amount));
            row.set(text, text(row.get(count)));
            row.setTimer(due, Rig.time(TIMERS_EPOCH));
        });
        due.onFire("ring", (_, row, _) -> row.add(count, 1));
        if (!watched) return;
        var changes = rows.changes();
        changes.after(count);
        var changed = job.table("changed");
        var times = changed.integer("times");
        changes.keyBy(changes.key()).fold("note", changed, (_, row, _) -> row.add(times, 1));
    }

    private void start(Job job) {
        rig = new Rig(job, 1, 1, SIZES);
        rig.spillFile.duringWrite = this::measure;
        rig.engine.coldRows().follow(_ -> measure() > 0 && rig.engine.memoryBytes() > SHORT_BYTES);
    }

    private void fill(boolean watched) {
        start(job -> define(job, watched));
        for (int i = 0; i < ROWS; i++) fold("k" + i, 1 + i % 2);
        commit();
        rig.spill(Long.MAX_VALUE, rig.committed);
        peakBytes = 0;
    }

    private void give(Work work, String key) {
        int table = rig.catalog.tableIndex("rows");
        switch (work) {
            case DELETE -> {
                rig.update("rows", key);
                forget(key);
            }
            case DELETE_IF_TWO -> {
                rig.update(new RowUpdate(
                        table, Packing.utf8(key), true, List.of(RowUpdate.Edit.condition(COUNT, Packing.pack(2L)))));
                if (counts.getOrDefault(key, 0L) == 2) forget(key);
            }
            case ADD -> {
                rig.update("rows", key, new RowUpdate.Edit(COUNT, true, Packing.pack(1L)));
                counts.merge(key, 1L, Long::sum);
            }
            case REWRITE -> {
                rig.update("rows", key, new RowUpdate.Edit(TEXT, false, Packing.pack(text(20))));
                counts.putIfAbsent(key, 0L);
                texts.put(key, text(20));
            }
            case IMPORT -> {
                rig.send(Catalog.IMPORT_PREFIX + "rows", Packing.pack(key, 9L, 0L, text(9)));
                counts.put(key, 9L);
                texts.put(key, text(9));
            }
            case FOLD -> fold(key, 1);
            case LOOK_UP -> rig.send("events", Packing.pack(key, 0L));
        }
    }

    private void fold(String key, long amount) {
        rig.send("events", Packing.pack(key, amount));
        texts.put(key, text(counts.merge(key, amount, Long::sum)));
    }

    private void forget(String key) {
        counts.remove(key);
        texts.remove(key);
    }

    private void commit() {
        long before = rig.committed;
        Map<String, List<Object>> rowsBefore = rig.scan("rows", before);
        rig.commit();
        measure();
        assertThat(rig.scan("rows", before).equals(rowsBefore))
                .as("the last epoch is unchanged")
                .isTrue();
        rig.retain(rig.committed, 0);
    }

    private void checkOwnerStandbyAndReplay() {
        check("the owner");
        Rows standby = replaceRows();
        for (Rig.Lineage epoch : rig.lineage) {
            var task = new Program.Task(standby, epoch.updates());
            assertThat(rig.program.follow(epoch.epoch(), Rig.time(epoch.epoch()), task, epoch.inputs()))
                    .isEqualTo(epoch.outcome().digests());
        }
        check("a standby");
        rig.recoverAll();
        check("a replay");
    }

    private Rows replaceRows() {
        rig.rows[0].close();
        rig.rows[0] = rig.engine.create(0);
        return rig.rows[0];
    }

    private void check(String who) {
        assertThat(measure()).as("the memory of %s", who).isLessThan(MEMORY_BYTES);
        Map<String, List<Object>> rows = rig.scan("rows", rig.committed);
        assertThat(rows.keySet()).isEqualTo(counts.keySet());
        rows.forEach((key, row) -> {
            assertThat(row.get(COUNT)).isEqualTo(counts.get(key));
            assertThat(row.get(TEXT)).isEqualTo(texts.getOrDefault(key, ""));
        });
    }

    /** Returns the most that the rows have taken so far. */
    private long measure() {
        peakBytes = Math.max(peakBytes, rig.engine.memoryBytes());
        return peakBytes;
    }

    private static List<String> keys() {
        return IntStream.range(0, ROWS).mapToObj(i -> "k" + i).toList();
    }

    private static String text(long count) {
        return Character.toString('a' + (int) (count % 26)).repeat(ROW_BYTES).intern();
    }
}
