package io.tidetable.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.port.Piece;
import io.tidetable.core.port.PieceId;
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

    /** A piece on disk, with its frame. */
    private static final int PIECE_BYTES = 128;

    /** The files' size, as a multiple of the live bytes and of the most that have been live. */
    private record Growth(double ofLive, double ofMostLive) {}

    @Test
    void lineageThatDiesEvenlyIsNotCopied() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, PieceId.Kind.LINEAGE, _ -> 64)).isEmpty();
    }

    @Test
    void checkpointsAndSmallFilesDoNotWait() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, PieceId.Kind.CHECKPOINT, _ -> 64)
                        .orElseThrow()
                        .ofLive())
                .isBetween(1.7, 1.9);
        assertThat(growthAtFirstCopy(SMALL, PieceId.Kind.LINEAGE, _ -> 64)
                        .orElseThrow()
                        .ofLive())
                .isBetween(1.7, 1.9);
    }

    /** Half of the partitions die at once, and the others keep each file alive and emptying. Left alone it would be four times. */
    @Test
    void lineageThatEmptiesTooSlowlyIsCopiedAtThreeTimes() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, PieceId.Kind.LINEAGE, partition -> partition % 2 == 0 ? 1 : 64)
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
            rig.storage.pieces().drop(partition, _ -> true);
            if (partition % 4 == 3) put(rig, PieceId.Kind.LINEAGE, ++epoch);
        }
        assertThat(rig.disk.writtenBytes() - before).isLessThanOrEqualTo(epoch * PARTITIONS * PIECE_BYTES);
    }

    @Test
    void lineageThatHasStoppedEmptyingDoesNotWait() throws IOException {
        assertThat(growthAtFirstCopy(LARGE, PieceId.Kind.LINEAGE, partition -> partition % 2 == 0 ? 1 : NEVER)
                        .orElseThrow()
                        .ofLive())
                .isBetween(1.7, 2.1);
    }

    @Test
    void manySparesGoOneAtATimeUntilAQuarterIsLeft() throws IOException {
        var rig = new Rig(1, 8, LARGE);
        long epoch = fill(rig, 80);
        int files = pieceFiles(rig).size();

        dropBefore(rig, epoch - 40);
        assertThat(pieceFiles(rig)).as("half has died").hasSize(files - 1);

        List<Long> newestAtDeletions = new ArrayList<>();
        while (epoch < 800) {
            files = pieceFiles(rig).size();
            put(rig, PieceId.Kind.LINEAGE, ++epoch);
            dropBefore(rig, epoch - 40);
            if (pieceFiles(rig).size() == files) continue;
            assertThat(pieceFiles(rig)).hasSize(files - 1);
            newestAtDeletions.add(Long.parseLong(pieceFiles(rig).getLast().substring("lineage-".length())));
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
        assertThat(pieceFiles(rig)).isEmpty();
    }

    @Test
    void smallSparesDoNotWait() throws IOException {
        var rig = new Rig(1, 8, SMALL);
        dropBefore(rig, fill(rig, 80) - 40);
        assertThat(growth(rig)).isLessThan(1.35);
    }

    /**
     * Each epoch adds a piece to every partition. A partition loses all of them once a period, each at another time.
     *
     * @return as it is just before the store first writes more than it was given
     */
    private static Optional<Growth> growthAtFirstCopy(
            Sizes sizes, PieceId.Kind kind, LongUnaryOperator periodOfPartition) throws IOException {
        var rig = new Rig(1, 8, sizes);
        long before = rig.disk.writtenBytes();
        int mostPieces = 0;
        for (long epoch = 1; epoch <= 256; epoch++) {
            put(rig, kind, epoch);
            mostPieces = Math.max(mostPieces, rig.held(PARTITIONS).size());
            for (int partition = 0; partition < PARTITIONS; partition++) {
                long period = periodOfPartition.applyAsLong(partition);
                if (epoch % period == partition * period / PARTITIONS)
                    rig.storage.pieces().drop(partition, _ -> true);
            }
            var growth = new Growth(growth(rig), (double) rig.disk.usedBytes() / (mostPieces * PIECE_BYTES));
            rig.settle();
            if (rig.disk.writtenBytes() - before > epoch * PARTITIONS * PIECE_BYTES) {
                List<PieceId> held = rig.held(PARTITIONS);
                assertThat(rig.read(held)).hasSameSizeAs(held);
                return Optional.of(growth);
            }
        }
        return Optional.empty();
    }

    private static long fill(Rig rig, int epochs) {
        for (long epoch = 1; epoch <= epochs; epoch++) put(rig, PieceId.Kind.LINEAGE, epoch);
        return epochs;
    }

    private static void put(Rig rig, PieceId.Kind kind, long epoch) {
        List<Piece> pieces = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Piece(
                        new PieceId(partition, 1, kind, epoch - 1, epoch, 0, true), List.of(new byte[SECTION_BYTES])))
                .toList();
        rig.storage.pieces().put(pieces, () -> {});
        rig.settle();
    }

    private static void dropBefore(Rig rig, long epoch) {
        for (int partition = 0; partition < PARTITIONS; partition++)
            rig.storage.pieces().drop(partition, id -> id.to() < epoch);
        rig.settle();
    }

    private static double growth(Rig rig) {
        return (double) rig.disk.usedBytes() / (rig.held(PARTITIONS).size() * PIECE_BYTES);
    }

    private static List<String> pieceFiles(Rig rig) {
        return rig.disk.list().stream().filter(Segment::isName).toList();
    }
}
