package io.tidetable.core.lineage;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import io.tidetable.core.spi.storage.HistoryChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The lineage that has reached a standby and is not folded yet. Parts may come in any order. Only the oldest epoch is ever looked
 * at, so a standby that is behind costs the protocol thread no more than one that is level.
 */
public final class Arrivals {
    /**
     * A chunk that stays in its batch, so that the worker which folds it is the first to fetch it from memory. It holds its own id
     * and its neighbours, since each further object would cost the protocol thread a cache miss for every standby and epoch.
     */
    public static final class Part {
        private final ChunkBatch batch;
        private final int index;
        private final long from;
        private final long epoch;
        private final int number;
        private final boolean last;
        private final int bytes;
        private @Nullable Part earlier;
        private @Nullable Part later;

        private Part(ChunkBatch batch, int index) {
            this.batch = batch;
            this.index = index;
            ChunkId id = batch.id(index);
            from = id.from();
            epoch = id.to();
            number = id.part();
            last = id.last();
            bytes = batch.bytes(index);
        }

        public static Part of(ChunkBatch batch, int index) {
            return new Part(batch, index);
        }

        public long epoch() {
            return epoch;
        }

        public boolean isLast() {
            return last;
        }

        public int bytes() {
            return bytes;
        }

        public HistoryChunk chunk() {
            return batch.chunk(index);
        }

        private boolean follows(Part other) {
            return epoch != other.epoch ? epoch > other.epoch : number > other.number;
        }
    }

    // The parts are linked in the order of their epochs, and then of their numbers.
    private @Nullable Part oldest;
    private @Nullable Part newest;

    public void add(Part part) {
        Part before = newest;
        while (before != null && before.follows(part)) before = before.earlier;
        link(part, before == null ? oldest : before.later);
        link(before, part);
    }

    private void link(@Nullable Part earlier, @Nullable Part later) {
        if (earlier == null) oldest = later;
        else earlier.later = later;
        if (later == null) newest = earlier;
        else later.earlier = earlier;
    }

    /** Forgets the oldest epochs, up to the first that is wanted, and returns their bytes. */
    public long dropWhile(LongPredicate unwanted) {
        long bytes = 0;
        for (Part part; (part = oldest) != null && unwanted.test(part.epoch); ) {
            bytes += part.bytes;
            link(null, part.later);
            // Whoever still has this part must not keep the later ones alive.
            part.later = null;
        }
        return bytes;
    }

    /** All parts of the oldest epoch, if it is whole and follows that head. Otherwise none. */
    public List<Part> after(long head) {
        if (oldest == null) return List.of();
        List<Part> parts = new ArrayList<>(2);
        for (Part part = oldest; part != null; part = part.later) {
            if (part.from != head || part.number != parts.size() || part.epoch != oldest.epoch) break;
            parts.add(part);
            if (part.last) return parts;
        }
        return List.of();
    }
}
