package io.tidetable.core.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.codec.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkBatchTest {
    private static final List<HistoryChunk> CHUNKS = List.of(
            chunk(4095, 0, false, new byte[] {1, 2, 3}), chunk(0, 0, true), chunk(7, 2, true, new byte[0], new byte[] {4
            }));

    @Test
    void chunksComeOutOfAMessageAsTheyWentIn() {
        Codec<ChunkBatch> codec = Codec.of(ChunkBatch.class);

        assertHolds(codec.decode(codec.encode(ChunkBatch.of(CHUNKS))), CHUNKS);
    }

    @Test
    void aFilteredBatchKeepsNoByteOfTheOtherChunks() {
        ChunkBatch last = ChunkBatch.of(CHUNKS).filter(ChunkId::last);

        assertHolds(last, CHUNKS.subList(1, 3));
        assertThat(last.sections()).containsExactly(new byte[0], new byte[] {4});
    }

    @Test
    void lineageAndCheckpointsDoNotMix() {
        var checkpoint = new HistoryChunk(new ChunkId(1, 1, ChunkId.Kind.CHECKPOINT, 0, 5, 0, true), List.of());

        assertThatIllegalArgumentException().isThrownBy(() -> ChunkBatch.of(List.of(CHUNKS.getFirst(), checkpoint)));
    }

    private static void assertHolds(ChunkBatch batch, List<HistoryChunk> chunks) {
        assertThat(batch.size()).isEqualTo(chunks.size());
        assertThat(batch.bytes())
                .isEqualTo(chunks.stream().mapToLong(HistoryChunk::bytes).sum());
        for (int i = 0; i < chunks.size(); i++) {
            assertThat(batch.id(i)).isEqualTo(chunks.get(i).id());
            assertThat(batch.bytes(i)).isEqualTo(chunks.get(i).bytes());
            assertThat(batch.chunk(i).sections())
                    .containsExactlyElementsOf(chunks.get(i).sections());
        }
    }

    private static HistoryChunk chunk(int partition, int part, boolean last, byte[]... sections) {
        var id = new ChunkId(partition, 1L << 40, ChunkId.Kind.LINEAGE, 1L << 33, 1L << 34, part, last);
        return new HistoryChunk(id, List.of(sections));
    }
}
