package io.tidetable.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.Rig;
import io.tidetable.storage.io.Sizes;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bases, deltas and moved chunks each have their own files. */
class LanesTest {
    private static final int PARTITIONS = 600;
    private static final int BASE_BYTES = 4000;
    private static final int ROUNDS_PER_BASE = 4;

    private final Rig rig = new Rig(1, 8, new Sizes(1000, 16_000, 4000));
    private long givenBytes;

    LanesTest() throws IOException {}

    @Test
    void staggeredChainsTakeLittleRoomAndLittleCopying() {
        long mostBytes = 0;
        for (int round = 0; round < 6 * ROUNDS_PER_BASE; round++) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                long epoch = round + 1L;
                boolean base = round == 0 || (round + partition) % ROUNDS_PER_BASE == 0;
                put(id(partition, base ? 0 : epoch - 1, epoch), new byte[base ? BASE_BYTES : BASE_BYTES / 10]);
                if (base) rig.storage.chunks().drop(partition, old -> old.to() < epoch);
            }
            mostBytes = Math.max(mostBytes, rig.disk.usedBytes());
        }

        assertThat((double) mostBytes / (PARTITIONS * BASE_BYTES)).isLessThan(1.4);
        assertThat((double) rig.disk.writtenBytes() / givenBytes).isLessThan(1.25);
    }

    @Test
    void aChunkThatReplacesAMovedOneOutlastsARestart() throws IOException {
        for (int partition = 0; partition < 62; partition++) put(id(partition, 0, 1), new byte[500]);
        for (int partition = 1; partition < 60; partition++)
            rig.storage.chunks().drop(partition, _ -> true);
        rig.settle();

        put(id(0, 0, 1), new byte[] {7});
        rig.reopenAfter(_ -> {});

        assertThat(rig.read(List.of(id(0, 0, 1))).getFirst().sections()).containsExactly(new byte[] {7});
    }

    private void put(ChunkId id, byte[] section) {
        givenBytes += section.length;
        rig.put(List.of(new HistoryChunk(id, List.of(section))), () -> {});
        rig.settle();
    }

    private static ChunkId id(int partition, long from, long to) {
        return new ChunkId(partition, 1, ChunkId.Kind.CHECKPOINT, from, to, 0, true);
    }
}
