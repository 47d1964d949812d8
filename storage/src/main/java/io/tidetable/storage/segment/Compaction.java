package io.tidetable.storage.segment;

import java.util.ArrayList;
import java.util.List;

/** Walks the index for the chunks that keep one file alive, in slices short enough for the protocol thread. */
final class Compaction {
    private static final int ROWS_PER_STEP = 50_000;
    private static final int CHUNKS_PER_STEP = 256;

    private final ChunkIndex index;
    private final Segment victim;
    private int partition;

    Compaction(ChunkIndex index, Segment victim) {
        this.index = index;
        this.victim = victim;
    }

    boolean finished() {
        return victim.liveBytes == 0;
    }

    /** The next chunks to move, perhaps none. They must be gone from the file before the next call. */
    List<Place> step(int stepBytes) {
        List<Place> moves = new ArrayList<>();
        long bytes = 0;
        for (int visited = 0; visited < ROWS_PER_STEP && partition < index.partitions(); partition++) {
            PartitionIndex rows = index.partition(partition);
            for (int row = 0; row < rows.size(); row++) {
                if (!rows.segment(row).equals(victim)) continue;
                if (bytes >= stepBytes || moves.size() == CHUNKS_PER_STEP) return moves;
                moves.add(rows.place(row));
                bytes += moves.getLast().length();
            }
            visited += rows.size();
        }
        return moves;
    }
}
