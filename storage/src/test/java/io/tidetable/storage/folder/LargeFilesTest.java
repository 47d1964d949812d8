package io.tidetable.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.Rig;
import io.tidetable.storage.io.Sizes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Large files are slow to copy and to delete, so the store puts both off. Here an epoch fills one file, of 16 KB. */
class LargeFilesTest {
    private static final int FILE_BYTES = 16 << 10;
    private static final Sizes LARGE = new Sizes(1000, FILE_BYTES, 1024, FILE_BYTES / 2);
    private static final Sizes SMALL = new Sizes(1000, FILE_BYTES, 1024);
    private static final int PARTITIONS = 128;
    private static final long NEVER = Integer.MAX_VALUE;
    private static final int SECTION_BYTES = 60;

    /** A chunk on disk, with its frame. */
    private static final int CHUNK_BYTES = 128;

    /** The files' size, as a multiple of the live bytes and of the most that have been live. */
    private record Growth(double ofLive, double ofMostLive) {}

    @Test
    void lineageThatDiesEvenlyIsNotCopied() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, ChunkId.Kind.LINEAGE, _ -> 64)).isEmpty();
    }

    @Test
    void checkpointsAndSmallFilesDoNotWait() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, ChunkId.Kind.CHECKPOINT, _ -> 32)
                        .orElseThrow()
                        .ofLive())
                .isBetween(1.7, 1.9);
        assertThat(growthAtFirstCopy(LARGE, ChunkId.Kind.CHECKPOINT, _ -> 64)
                        .orElseThrow()
                        .ofLive())
                .as("with 32 live files, 16 dead ones are the limit")
                .isBetween(1.45, 1.65);
        assertThat(growthAtFirstCopy(SMALL, ChunkId.Kind.LINEAGE, _ -> 64)
                        .orElseThrow()
                        .ofLive())
                .isBetween(1.7, 1.9);
    }

    /** Half of the partitions die at once, and the others keep each file alive and emptying. Left alone it would be four times. */
    @Test
    void lineageThatEmptiesTooSlowlyIsCopiedAtThreeTimes() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, ChunkId.Kind.LINEAGE, partition -> partition % 2 == 0 ? 1 : 64)
                        .orElseThrow()
                        .ofMostLive())
                .isBetween(2.9, 3.2);
    }

    /** The first cycle of checkpoints is late, and nothing dies whole until its end. The live bytes fall to a third meanwhile. */
    @Test
    void lineageIsNotCopiedJustBeforeALateCycleOfCheckpointsEnds() throws IOException {
        var rig = new Rig(1, 8, LARGE);
        long before = rig.disk.writtenBytes();
        long epoch = fill(rig, 64);
        for (int partition = 0; partition < PARTITIONS; partition++) {
            rig.storage.chunks().drop(partition, _ -> true);
            if (partition % 4 == 3) put(rig, ChunkId.Kind.LINEAGE, ++epoch);
        }
        assertThat(rig.disk.writtenBytes() - before).isLessThanOrEqualTo(epoch * PARTITIONS * CHUNK_BYTES);
    }

    /** Checkpoints give way while epochs are late, and copying would make the epochs later still. */
    @Test
    void lineageIsNotCopiedWhileCheckpointsPause() throws IOException {
        var rig = new Rig(1, 8, LARGE);
        long before = rig.disk.writtenBytes();
        long epoch = 0;
        while (epoch < 192) {
            put(rig, ChunkId.Kind.LINEAGE, ++epoch);
            for (int partition = (int) epoch % 64; partition < PARTITIONS; partition += 64)
                rig.storage.chunks().drop(partition, _ -> true);
        }
        while (epoch < 196) put(rig, ChunkId.Kind.LINEAGE, ++epoch);

        assertThat(rig.disk.writtenBytes() - before).isLessThanOrEqualTo(epoch * PARTITIONS * CHUNK_BYTES);
    }

    @Test
    void lineageThatHasStoppedEmptyingDoesNotWait() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, ChunkId.Kind.LINEAGE, partition -> partition % 2 == 0 ? 1 : NEVER)
                        .orElseThrow()
                        .ofLive())
                .isBetween(1.7, 2.1);
    }

    @Test
    void manySparesGoOneAtATimeUntilAQuarterIsLeft() throws IOException {
        var rig = new Rig(1, 8, LARGE);
        long epoch = fill(rig, 80);
        int files = chunkFiles(rig).size();

        dropBefore(rig, epoch - 40);
        assertThat(chunkFiles(rig)).as("half has died").hasSize(files - 1);

        List<Long> newestAtDeletions = new ArrayList<>();
        while (epoch < 800) {
            files = chunkFiles(rig).size();
            put(rig, ChunkId.Kind.LINEAGE, ++epoch);
            dropBefore(rig, epoch - 40);
            if (chunkFiles(rig).size() == files) continue;
            assertThat(chunkFiles(rig)).hasSize(files - 1);
            newestAtDeletions.add(Long.parseLong(chunkFiles(rig).getLast().substring("lineage-".length())));
        }
        assertThat(newestAtDeletions).hasSizeGreaterThan(10);
        for (int i = 1; i < newestAtDeletions.size(); i++)
            assertThat(newestAtDeletions.get(i) - newestAtDeletions.get(i - 1)).isGreaterThanOrEqualTo(16);
        assertThat(growth(rig)).isBetween(1.15, 1.35);
    }

    @Test
    void sparesBeyondTwiceTheLiveBytesGoAtOnce() throws IOException {
        var rig = new Rig(1, 8, LARGE);
        dropBefore(rig, fill(rig, 160) - 40);
        assertThat(growth(rig)).isBetween(2.7, 3.2);

        dropBefore(rig, Long.MAX_VALUE);
        assertThat(chunkFiles(rig)).isEmpty();
    }

    @Test
    void smallSparesDoNotWait() throws IOException {
        var rig = new Rig(1, 8, SMALL);
        dropBefore(rig, fill(rig, 80) - 40);
        assertThat(growth(rig)).isLessThan(1.35);
    }

    /**
     * Each epoch adds a chunk to every partition. A partition loses all of them once a period, each at another time.
     *
     * @return as it is just before the store first writes more than it was given
     */
    private static Optional<Growth> growthAtFirstCopy(
            Sizes sizes, ChunkId.Kind kind, LongUnaryOperator periodOfPartition) throws IOException {
        var rig = new Rig(1, 8, sizes);
        long before = rig.disk.writtenBytes();
        int mostChunks = 0;
        for (long epoch = 1; epoch <= 256; epoch++) {
            put(rig, kind, epoch);
            mostChunks = Math.max(mostChunks, rig.held(PARTITIONS).size());
            for (int partition = 0; partition < PARTITIONS; partition++) {
                long period = periodOfPartition.applyAsLong(partition);
                if (epoch % period == partition * period / PARTITIONS)
                    rig.storage.chunks().drop(partition, _ -> true);
            }
            var growth = new Growth(growth(rig), (double) rig.disk.usedBytes() / (mostChunks * CHUNK_BYTES));
            rig.settle();
            if (rig.disk.writtenBytes() - before > epoch * PARTITIONS * CHUNK_BYTES) {
                List<ChunkId> held = rig.held(PARTITIONS);
                assertThat(rig.read(held)).hasSameSizeAs(held);
                return Optional.of(growth);
            }
        }
        return Optional.empty();
    }

    private static long fill(Rig rig, int epochs) {
        for (long epoch = 1; epoch <= epochs; epoch++) put(rig, ChunkId.Kind.LINEAGE, epoch);
        return epochs;
    }

    private static void put(Rig rig, ChunkId.Kind kind, long epoch) {
        List<HistoryChunk> chunks = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new HistoryChunk(
                        new ChunkId(partition, 1, kind, epoch - 1, epoch, 0, true), List.of(new byte[SECTION_BYTES])))
                .toList();
        rig.put(chunks, () -> {});
        rig.settle();
    }

    private static void dropBefore(Rig rig, long epoch) {
        for (int partition = 0; partition < PARTITIONS; partition++)
            rig.storage.chunks().drop(partition, id -> id.to() < epoch);
        rig.settle();
    }

    private static double growth(Rig rig) {
        return (double) rig.disk.usedBytes() / (rig.held(PARTITIONS).size() * CHUNK_BYTES);
    }

    private static List<String> chunkFiles(Rig rig) {
        return rig.disk.list().stream().filter(FileNames::isSegment).toList();
    }
}
