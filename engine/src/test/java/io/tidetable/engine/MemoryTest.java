package io.tidetable.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.api.Job;
import io.tidetable.api.Table;
import io.tidetable.core.spi.engine.Rows;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryTest {
    private static final int ROWS = 20_000;
    private static final int TEXT_BYTES = 230;
    private static final long ROW_BYTES = (long) ROWS * (TEXT_BYTES + "key-12345".length());

    @Test
    void anEmptyPartitionTakesNone() {
        try (Rig rig = new Rig(texts(0), 64, 1)) {
            rig.commit();
            assertThat(rig.engine.memoryBytes()).isZero();
        }
    }

    @Test
    void rewritingEveryRowAtAnotherSizeLeavesNoWasteOnceIdle() {
        try (Rig rig = new Rig(texts(0), 4, 1)) {
            for (int bytes : new int[] {100, 600, TEXT_BYTES, TEXT_BYTES, TEXT_BYTES}) write(rig, 1, bytes);
            idle(rig, 40);
            assertThat(rig.engine.memoryBytes()).isLessThan(ROW_BYTES * 3 / 2);
            assertThat(rig.scan("rows", rig.committed)).hasSize(ROWS);
        }
    }

    @Test
    void rowsLeftScatteredByDeletesAreMovedTogether() {
        try (Rig rig = new Rig(texts(0), 4, 1)) {
            write(rig, 1, TEXT_BYTES);
            for (int i = 0; i < ROWS; i++) if (i % 4 != 0) rig.update("rows", "key-" + i);
            rig.commit();
            idle(rig, 300);
            assertThat(rig.rowCount()).isEqualTo(ROWS / 4);
            assertThat(rig.engine.memoryBytes()).isLessThan(ROW_BYTES / 2);
            assertThat(rig.read("rows", "key-8")).containsExactly("x".repeat(TEXT_BYTES));
        }
    }

    @Test
    void aFewWideRowsOfVariedSizesTakeLittleMoreThanTheirBytes() {
        try (Rig rig = new Rig(job -> job.table("rows").string("text", 950_000), 16, 1)) {
            long bytes = 0;
            for (int i = 0; i < 200; i++) {
                String text = "x".repeat(100_000 + 4000 * i);
                bytes += text.length();
                rig.send("import:rows", Packing.pack("key-" + i, text));
            }
            rig.retain(rig.commit(), 0);
            idle(rig, 10);
            assertThat(rig.engine.memoryBytes()).isBetween(bytes, 2 * bytes);
        }
    }

    @Test
    void aLongPinKeepsOnlyItsOwnVersion() {
        try (Rig rig = new Rig(texts(0), 4, 1)) {
            write(rig, 1, TEXT_BYTES - 1);
            for (int i = 0; i < 20; i++) write(rig, 1, TEXT_BYTES, 1);
            // The pinned version, the current one, and the one that the last epoch replaced.
            assertThat(rig.engine.memoryBytes()).isLessThan(3 * ROW_BYTES * 3 / 2);
            assertThat(rig.read("rows", "key-8", 1)).containsExactly("x".repeat(TEXT_BYTES - 1));
            assertThatThrownBy(() -> rig.read("rows", "key-8", 2)).isInstanceOf(Rows.GoneException.class);
        }
    }

    @Test
    void expiredRowsVanishAtOnceAndAreFreedOverManyEpochs() {
        try (Rig rig = new Rig(texts(3), 4, 1)) {
            write(rig, 1, TEXT_BYTES);
            write(rig, ROWS, TEXT_BYTES);
            idle(rig, 1);
            assertThat(rig.scan("rows", rig.committed)).hasSize(ROWS);
            idle(rig, 1);
            assertThat(rig.scan("rows", rig.committed)).containsOnlyKeys("key-0");
            assertThat(rig.rowCount()).isGreaterThan(ROWS * 9 / 10);
            idle(rig, 400);
            assertThat(rig.rowCount()).isZero();
            assertThat(rig.engine.memoryBytes()).isLessThan(ROW_BYTES / 100);
        }
    }

    @Test
    void aDeltaWhoseTombstonesAreGoneIsRefused() {
        try (Rig rig = new Rig(texts(0), 1, 1)) {
            write(rig, ROWS, 1);
            rig.update("rows", "key-0").commit();
            idle(rig, 3);
            assertThatThrownBy(() -> rig.rows[0].checkpoint(1, rig.committed).next(100))
                    .isInstanceOf(Rows.GoneException.class);
        }
    }

    private static Job texts(long ttlEpochs) {
        return job -> {
            Table rows = job.table("rows");
            rows.string("text");
            if (ttlEpochs > 0) rows.expireAfter(Duration.ofMillis(Rig.time(ttlEpochs)));
        };
    }

    private static void write(Rig rig, int stride, int bytes, long... pins) {
        rig.send(
                "import:rows",
                IntStream.iterate(0, i -> i < ROWS, i -> i + stride)
                        .mapToObj(i -> Packing.pack("key-" + i, "x".repeat(bytes)))
                        .toArray(byte[][]::new));
        rig.retain(rig.commit(), 0, pins);
        rig.lineage.clear();
    }

    private static void idle(Rig rig, int epochs) {
        for (int i = 0; i < epochs; i++) rig.retain(rig.commit(), rig.committed);
    }
}
