package io.tidetable.storage.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.storage.Rig;
import io.tidetable.storage.io.Sizes;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A large file ends with a list of its chunks. Opening reads only that, and the scrub's first steps verify the rest. */
class ListedFilesTest {
    private static final int CHUNKS = 100;
    private static final int CHUNK_BYTES = 4000;
    private static final String FIRST = "lineage-000000000001";

    private final Rig rig = new Rig(1, 64, new Sizes(1 << 12, 1 << 20, 512).listingFrom(1));

    ListedFilesTest() throws IOException {
        for (int epoch = 1; epoch <= CHUNKS; epoch++) {
            rig.put(List.of(new HistoryChunk(Rig.lineage(0, epoch), List.of(new byte[CHUNK_BYTES]))), () -> {});
            rig.settle();
        }
    }

    @Test
    void openingReadsLittleAndTheChunksCanBeReadAtOnce() throws IOException {
        long before = rig.disk.readBytes();
        rig.reopenAfter(_ -> {});

        assertThat(rig.disk.readBytes() - before).isLessThan(CHUNKS * CHUNK_BYTES / 5);
        assertThat(rig.read(rig.held(1))).hasSize(CHUNKS);
        assertThat(rig.storage.scrubber().hasVerifiedAll()).isFalse();
        verify();
        assertThat(rig.damage.count()).isZero();
    }

    @Test
    void aDamagedChunkIsGoneByTheTimeThatAllIsVerified() throws IOException {
        rig.reopenAfter(files -> files.get(FIRST)[100] ^= 1);

        verify();

        assertThat(rig.held(1)).hasSize(CHUNKS - 1).doesNotContain(Rig.lineage(0, 1));
        assertThat(rig.storage.scrubber().takeHarmed().stream()).containsExactly(0);
        assertThat(rig.damage.count()).isOne();
        assertThat(rig.damage.countWhileRunning()).isZero();
    }

    @Test
    void aReadBeforeThenLeavesItOut() throws IOException {
        rig.reopenAfter(files -> files.get(FIRST)[100] ^= 1);

        assertThat(rig.read(rig.held(1))).hasSize(CHUNKS - 1);
    }

    @Test
    void aDamagedListCostsNoChunk() throws IOException {
        byte[] whole = rig.disk.contents().get(FIRST);
        for (int fromEnd = 1; fromEnd < 700; fromEnd += 3) {
            byte[] damaged = whole.clone();
            damaged[damaged.length - fromEnd] ^= (byte) (fromEnd | 1);
            rig.reopenAfter(files -> files.put(FIRST, damaged));

            assertThat(rig.read(rig.held(1))).hasSize(CHUNKS);
        }
    }

    @Test
    void aFileThatIsCutShortIsVerifiedAtOpening() throws IOException {
        rig.reopenAfter(files -> files.put(FIRST, Arrays.copyOf(files.get(FIRST), CHUNK_BYTES * 3 / 2)));

        List<ChunkId> held = rig.held(1);
        assertThat(held).contains(Rig.lineage(0, 1)).doesNotContain(Rig.lineage(0, 2));
        assertThat(rig.read(held)).hasSameSizeAs(held);
    }

    private void verify() {
        while (!rig.storage.scrubber().hasVerifiedAll()) {
            rig.storage.scrubber().step(_ -> {});
            rig.settle();
        }
    }
}
