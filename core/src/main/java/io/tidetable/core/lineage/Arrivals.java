package io.tidetable.core.lineage;

import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** The lineage that has reached a standby and is not folded yet. An epoch's parts come in order, over one link. */
public final class Arrivals {

    private final List<HistoryChunk> chunks = new ArrayList<>(2);

    public void add(HistoryChunk chunk) {
        chunks.add(chunk);
    }

    /** Forgets the lineage of those epochs, and returns its bytes. */
    public long drop(LongPredicate epochs) {
        long bytes = 0;
        for (int i = chunks.size() - 1; i >= 0; i--) {
            if (epochs.test(chunks.get(i).id().to())) bytes += chunks.remove(i).bytes();
        }
        return bytes;
    }

    /** All parts of an epoch that follows that head, or none. */
    public List<HistoryChunk> after(long head) {
        for (HistoryChunk last : chunks) {
            ChunkId id = last.id();
            if (!id.last() || id.from() != head) continue;
            List<HistoryChunk> parts = new ArrayList<>(id.part() + 1);
            for (HistoryChunk part : chunks) if (part.id().to() == id.to()) parts.add(part);
            if (parts.size() == id.part() + 1) return parts;
        }
        return List.of();
    }
}
