package io.tidetable.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.io.Sizes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder is copied from a file system with blocks of 64 bytes to another. */
class BlockSizeTest {
    private static final int WRITTEN_BLOCK_BYTES = 64;
    private static final int GROUP_BYTES = 3 * WRITTEN_BLOCK_BYTES;
    private static final int CHUNKS = 9;
    private static final Sizes SIZES = new Sizes(1 << 20, 1 << 20, 1024);

    @ParameterizedTest
    @ValueSource(ints = {16, 64, 1024})
    void paddingIsNoDamage(int blockBytes) throws IOException {
        Rig moved = open(written(), blockBytes);

        assertThat(moved.damage.count()).isZero();
        assertThat(moved.read(moved.held(1))).hasSize(CHUNKS);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 64, 1024})
    void aGroupThatHasTurnedToZerosIsDamage(int blockBytes) throws IOException {
        NavigableMap<String, byte[]> files = written();
        Arrays.fill(files.lastEntry().getValue(), GROUP_BYTES, 2 * GROUP_BYTES, (byte) 0);

        Rig moved = open(files, blockBytes);

        assertThat(moved.damage.latest()).contains("some chunks in lineage-");
        assertThat(moved.held(1)).hasSize(CHUNKS - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 64, 1024})
    void itIsDamageAlsoIfTheGroupsThatAreLeftWouldFitLargerBlocks(int blockBytes) throws IOException {
        int groupBytes = 2 * WRITTEN_BLOCK_BYTES;
        NavigableMap<String, byte[]> files = written(3, 40, groupBytes);
        Arrays.fill(files.lastEntry().getValue(), groupBytes, 2 * groupBytes, (byte) 0);

        Rig moved = open(files, blockBytes);

        assertThat(moved.held(1)).hasSize(2);
        assertThat(moved.damage.latest()).contains("some chunks in lineage-");
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 64, 256})
    void paddingFromAStayOnLargerBlocksIsNoDamage(int blockBytes) throws IOException {
        Rig between = open(written(), 1024);
        for (int epoch = CHUNKS + 1; epoch <= CHUNKS + 3; epoch++) {
            between.put(List.of(new HistoryChunk(Rig.lineage(0, epoch), List.of(new byte[80]))), () -> {});
            between.settle();
        }

        Rig moved = open(between.disk.contents(), blockBytes);

        assertThat(moved.damage.count()).isZero();
        assertThat(moved.read(moved.held(1))).hasSize(CHUNKS + 3);
    }

    private static NavigableMap<String, byte[]> written() throws IOException {
        return written(CHUNKS, 80, GROUP_BYTES);
    }

    private static NavigableMap<String, byte[]> written(int chunks, int chunkBytes, int groupBytes) throws IOException {
        var rig = new Rig(1, WRITTEN_BLOCK_BYTES, SIZES);
        for (int epoch = 1; epoch <= chunks; epoch++) {
            rig.put(List.of(new HistoryChunk(Rig.lineage(0, epoch), List.of(new byte[chunkBytes]))), () -> {});
            rig.settle();
        }
        assertThat(rig.disk.contents().lastEntry().getValue()).hasSize(chunks * groupBytes);
        return rig.disk.contents();
    }

    private static Rig open(NavigableMap<String, byte[]> files, int blockBytes) throws IOException {
        var rig = new Rig(2, blockBytes, SIZES);
        rig.reopenAfter(own -> own.putAll(files));
        return rig;
    }
}
