package io.tidetable.core.lineage;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The lineage that has reached a standby and is not folded yet. Parts may come in any order. Only the oldest epoch is ever looked
 * at, so a standby that is behind costs the protocol thread no more than one that is level.
 */
public final class Arrivals {
    /** A chunk that stays in its batch, so that the worker which folds it is the first to fetch it from memory. */
    public record Part(ChunkId id, int bytes, ChunkBatch batch, int index) {
        public static Part of(ChunkBatch batch, int index) {
            return new Part(batch.id(index), batch.bytes(index), batch, index);
        }

        public HistoryChunk chunk() {
            return batch.chunk(index);
        }
    }

    /** In the order of their epochs, and then of their numbers. */
    private final List<Part> parts = new ArrayList<>(2);

    public void add(Part part) {
        int at = parts.size();
        while (at > 0 && follows(parts.get(at - 1).id(), part.id())) at--;
        parts.add(at, part);
    }

    private static boolean follows(ChunkId one, ChunkId other) {
        return one.to() != other.to() ? one.to() > other.to() : one.part() > other.part();
    }

    /** Forgets the oldest epochs, up to the first that is wanted, and returns their bytes. */
    public long dropWhile(LongPredicate unwanted) {
        long bytes = 0;
        while (!parts.isEmpty() && unwanted.test(parts.getFirst().id().to()))
            bytes += parts.removeFirst().bytes();
        return bytes;
    }

    /** All parts of the oldest epoch, if it is whole and follows that head. Otherwise none. */
    public List<Part> after(long head) {
        for (int at = 0; at < parts.size(); at++) {
            ChunkId id = parts.get(at).id();
            if (id.from() != head
                    || id.part() != at
                    || id.to() != parts.getFirst().id().to()) break;
            if (id.last()) return List.copyOf(parts.subList(0, at + 1));
        }
        return List.of();
    }
}
