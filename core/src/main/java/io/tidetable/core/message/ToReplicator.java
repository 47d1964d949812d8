package io.tidetable.core.message;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.ChunkStore;
import io.tidetable.core.spi.storage.HistoryChunk;
import io.tidetable.wire.codec.Tag;
import java.util.List;

/** Messages that move lineage and checkpoints. Answers repeat the ticket. */
public sealed interface ToReplicator extends Message {
    sealed interface Response extends ToReplicator {
        long ticket();
    }

    @Tag(0x08c1)
    record Store(long ticket, List<ChunkBatch> batches) implements ToReplicator {}

    /** As {@link Store}, for chunks of epochs that have long committed. Only the disk takes them. */
    @Tag(0x08c2)
    record Copy(long ticket, ChunkBatch batch) implements ToReplicator {}

    @Tag(0x0fc3)
    record Stored(long ticket) implements Response {}

    @Tag(0xdda3)
    record ListChunks(long ticket, int partition) implements ToReplicator {}

    /** As {@link ListChunks}, but answered only once the node has verified its files. */
    @Tag(0xdda4)
    record ListVerified(long ticket, int partition) implements ToReplicator {}

    @Tag(0x393c)
    record Inventory(long ticket, List<ChunkStore.Held> held) implements Response {}

    @Tag(0x169a)
    record Fetch(long ticket, List<ChunkId> ids) implements ToReplicator {}

    /** Those of the chunks that were held and intact. */
    @Tag(0xe4b9)
    record Fetched(long ticket, List<HistoryChunk> chunks) implements Response {}
}
