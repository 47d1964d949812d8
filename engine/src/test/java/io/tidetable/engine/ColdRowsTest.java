package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.core.spi.engine.TableReader;
import io.tidetable.engine.spill.SpillSizes;
import io.tidetable.wire.Projection;
import io.tidetable.wire.Reply;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.Selection;
import io.tidetable.wire.Status;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What spilling does to memory and to the file. The property tests of rows check the answers with cold rows too. */
class ColdRowsTest {
    private static final int ROWS = 4000;
    private static final int ROW_BYTES = 2000;
    /** A row with this count is no longer written. */
    private static final long MOST = 1000;

    private static final SpillSizes SIZES = new SpillSizes(64 << 10, SpillSizes.DEFAULTS.leastGainBytes());

    private static final Job COUNTING = job -> {
        var events = job.source("events");
        var rows = job.table("rows");
        var count = rows.integer("count");
        var text = rows.string("text", ROW_BYTES);
        events.keyBy(events.key("key")).fold("count", rows, (_, row, _) -> {
            if (row.get(count) == MOST) return;
            row.add(count, 1);
            row.set(text, "secret".repeat(ROW_BYTES / 6));
        });
    };

    @AutoClose
    private final Rig rig = new Rig(COUNTING, 1, 1, SIZES);

    @Test
    void theLeastRecentlyWrittenRowsGoAndTheirMemoryIsFreed() {
        for (int tenth = 0; tenth < 10; tenth++) write(IntStream.range(tenth * ROWS / 10, (tenth + 1) * ROWS / 10));
        long before = rig.engine.memoryBytes();

        for (int i = 0; i < 8; i++) spill(before / 16);

        assertThat(rig.engine.memoryBytes()).isBetween(before * 4 / 10, before * 6 / 10);
        assertThat(IntStream.range(0, ROWS * 4 / 10)).allMatch(this::isCold);
        assertThat(IntStream.range(ROWS * 7 / 10, ROWS)).noneMatch(this::isCold);
    }

    @Test
    void aStandbysDormantRowsGoBeforeAnOwnersButItsActiveRowsStay() {
        Rows standby = rig.engine.create(0);
        for (int epoch = 0; epoch < 60; epoch++) {
            int tenth = Math.min(epoch, 9);
            send(IntStream.range(tenth * ROWS / 10, (tenth + 1) * ROWS / 10));
            rig.retain(rig.commit(), 0);
            rig.replay(standby, rig.committed - 1);
            rig.tidy();
        }
        long bytes = standby.bytes() / 10;

        for (int i = 0; i < 7; i++)
            rig.engine.coldRows().spill(new ColdRows.Order(bytes, rig.committed, Set.of(), Set.of(standby), true));

        assertThat(IntStream.range(0, ROWS)).noneMatch(this::isCold);
        assertThat(IntStream.range(0, ROWS / 2)).allMatch(key -> isCold(standby, key));
        assertThat(IntStream.range(ROWS * 9 / 10, ROWS)).noneMatch(key -> isCold(standby, key));
    }

    @Test
    void theBuffersWithWhichWritersSpillAreFreedOnRequest() {
        rig.engine.coldRows().follow(_ -> true);
        write(IntStream.range(0, 100));

        assertThat(rig.engine.shrinkBuffers()).isTrue();
        assertThat(rig.engine.shrinkBuffers()).as("none is left").isFalse();

        write(IntStream.range(0, 100));
        spill(Long.MAX_VALUE);
        assertThat(IntStream.range(0, 100))
                .allMatch(this::isCold)
                .allMatch(key -> rig.read("rows", "k" + key).getFirst().equals(2L));
    }

    @Test
    void anEpochFetchesItsRowsTogetherAndAReadLeavesItsRowCold() {
        writeAndSpillAll();
        assertThat(rig.engine.memoryBytes()).isLessThan(ROWS * ROW_BYTES / 10);
        assertThat(rig.read("rows", "k0")).startsWith(1L);
        assertThat(isCold(0)).isTrue();
        rig.spillFile.waits.set(0);

        write(IntStream.range(0, 1000));

        assertThat(rig.spillFile.waits).hasValueLessThan(10);
        assertThat(isCold(0)).isFalse();
        assertThat(rig.read("rows", "k0")).startsWith(2L);
    }

    @Test
    void rowsThatFoldsOnlyReadDoNotGoAgainAtOnce() {
        for (int i = 0; i < ROWS / 4; i++)
            rig.update("rows", "k" + i, new RowUpdate.Edit(0, false, Packing.pack(MOST - 1)));
        write(IntStream.range(0, ROWS / 4));
        spill(Long.MAX_VALUE);
        write(IntStream.range(ROWS / 4, ROWS));
        write(IntStream.range(0, ROWS / 4));

        spill(rig.engine.memoryBytes() / 4);

        assertThat(usage().rows()).isPositive();
        assertThat(IntStream.range(0, ROWS / 4)).noneMatch(this::isCold);
    }

    @Test
    void listingKeysAndADeltaReadNoColdRow() {
        writeAndSpillAll();
        long since = rig.committed;
        write(IntStream.of(ROWS));
        var keysOnly = new Selection(1, List.of(), new byte[0], Projection.of(new BitSet()), false);
        TableReader reader = rig.rows[0].reader(keysOnly, rig.committed, 0, Long.MAX_VALUE);
        Map<String, List<Object>> listed = new HashMap<>();

        for (long rank = 0; rank != Reply.Part.END; ) {
            Reply.Part part = reader.read(rank, 1000);
            rig.addPage("rows", part.rows(), listed);
            rank = part.next();
        }
        Rig.drain(rig.rows[0].checkpoint(since, rig.committed), 1000);

        assertThat(listed).hasSize(ROWS + 1);
        assertThat(rig.spillFile.waits).hasValue(0);
    }

    @Test
    void theFileLevelsOffAndShrinksWithTheRows() {
        writeAndSpillAll();
        var random = new SplittableRandom(1);
        for (int epoch = 0; epoch < 200; epoch++) {
            write(random.ints(ROWS / 20, 0, ROWS));
            spill(Long.MAX_VALUE);
            assertThat(usage().fileBytes()).isLessThan(2 * usage().bytes());
        }
        for (int i = 0; i < ROWS; i++) if (i % 10 != 0) rig.update("rows", "k" + i);
        write(IntStream.empty());
        for (int i = 0; i < 100; i++) spill(0);

        assertThat(usage().rows()).isEqualTo(ROWS / 10);
        assertThat(usage().fileBytes()).isLessThan(3 * usage().bytes());
        assertThat(rig.scan("rows", rig.committed)).hasSize(ROWS / 10);
    }

    @Test
    void theVersionsOfAPinnedEpochAreSpilledToo() {
        writeAndSpillAll();
        long pin = rig.committed;
        for (int epoch = 0; epoch < 22; epoch++) {
            send(IntStream.range(epoch * ROWS / 20, Math.min(ROWS, (epoch + 1) * ROWS / 20)));
            rig.retain(rig.commit(), 0, pin);
            spill(Long.MAX_VALUE);
        }

        assertThat(rig.engine.memoryBytes()).isLessThan(ROWS * ROW_BYTES / 5);
        assertThat(rig.scan("rows", pin).values())
                .hasSize(ROWS)
                .allMatch(row -> row.getFirst().equals(1L));
    }

    @Test
    void aRowThatChangesWhileItsCopyIsWrittenStaysInMemory() {
        write(IntStream.range(0, 2));
        rig.spillFile.duringWrite = () -> {
            rig.spillFile.duringWrite = () -> {};
            write(IntStream.of(0));
        };

        spill(1);

        assertThat(List.of(isCold(0), isCold(1))).containsExactly(false, true);
        assertThat(rig.read("rows", "k0")).startsWith(2L);
    }

    @Test
    void aStandbyThatIsBehindTheReadableEpochsSpillsBetweenItsFolds() {
        for (int epoch = 0; epoch < 4; epoch++) {
            send(IntStream.of(0, epoch + 1));
            rig.commit();
        }
        Rows standby = rig.engine.create(0);
        standby.retain(rig.committed, new long[0], 0);

        for (Rig.Lineage epoch : rig.lineage) {
            var task = new Program.Task(standby, epoch.updates());
            assertThat(rig.program.follow(
                            epoch.epoch(),
                            Rig.time(epoch.epoch()),
                            task,
                            epoch.outcome().inputs()))
                    .isEqualTo(epoch.outcome().digests());
            rig.spill(Long.MAX_VALUE, 0);
        }
    }

    @Test
    void aFullDiskLeavesTheRowsInMemory() {
        write(IntStream.range(0, ROWS));
        rig.spillFile.full = true;

        assertThat(spill(Long.MAX_VALUE).failure()).contains("No space");
        assertThat(IntStream.range(0, ROWS)).noneMatch(this::isCold);

        rig.spillFile.full = false;
        assertThat(spill(Long.MAX_VALUE).failure()).isEmpty();
        assertThat(usage().rows()).isEqualTo(ROWS);
    }

    @Test
    void aFlippedBitIsAnErrorForReadsScansAndFolds() {
        writeAndSpillAll();
        rig.spillFile.blocks.values().forEach(block -> block[0] ^= 1);

        assertThatThrownBy(() -> rig.read("rows", "k1")).isInstanceOf(ColdRows.DamageError.class);
        assertThatThrownBy(() -> rig.scan("rows", rig.committed)).isInstanceOf(ColdRows.DamageError.class);
        assertThatThrownBy(() -> write(IntStream.of(1))).hasStackTraceContaining("the spill file is damaged");
    }

    @Test
    void anEarlierRecordOfTheSameRowIsAnError() {
        write(IntStream.of(0));
        spill(1);
        Map<Long, byte[]> earlier = Map.copyOf(rig.spillFile.blocks);
        write(IntStream.of(0));
        spill(1);

        rig.spillFile.blocks.putAll(earlier);

        assertThatThrownBy(() -> rig.read("rows", "k0")).isInstanceOf(ColdRows.DamageError.class);
    }

    @Test
    void theFileShowsNoValue() {
        writeAndSpillAll();

        assertThat(rig.spillFile.blocks.values())
                .isNotEmpty()
                .noneMatch(block -> new String(block, StandardCharsets.ISO_8859_1).contains("secret"));
    }

    private void writeAndSpillAll() {
        write(IntStream.range(0, ROWS));
        spill(Long.MAX_VALUE);
    }

    private void send(IntStream keys) {
        rig.send("events", keys.mapToObj(i -> Packing.pack("k" + i)).toArray(byte[][]::new));
    }

    private void write(IntStream keys) {
        send(keys);
        rig.retain(rig.commit(), 0);
        rig.lineage.clear();
        rig.tidy();
    }

    private ColdRows.Outcome spill(long bytes) {
        return rig.engine.coldRows().spill(new ColdRows.Order(bytes, rig.committed, Set.of(), Set.of(), false));
    }

    private Status.Spill usage() {
        return rig.engine.coldRows().usage();
    }

    private boolean isCold(int key) {
        return isCold(rig.rows[0], key);
    }

    private boolean isCold(Rows rows, int key) {
        try {
            rows.read(1, Packing.utf8("k" + key), rig.committed, 0);
            return false;
        } catch (Rows.ColdException _) {
            return true;
        }
    }
}
