package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.spi.storage.ChunkId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the chunks of one kind lie. */
public final class ChunkIndex {
    private final ChunkId.Kind kind;
    private final SegmentSlots slots = new SegmentSlots();
    private PartitionIndex[] partitions = {};

    @SuppressWarnings("UnusedVariable") // Keeps the loads from being optimised away.
    private long loaded;

    ChunkIndex(ChunkId.Kind kind) {
        this.kind = kind;
    }

    int partitions() {
        return partitions.length;
    }

    public PartitionIndex partition(int partition) {
        if (partition >= partitions.length) grow(Math.max(partition + 1, 2 * partitions.length));
        return partitions[partition];
    }

    private void grow(int count) {
        int known = partitions.length;
        partitions = Arrays.copyOf(partitions, count);
        for (int partition = known; partition < count; partition++)
            partitions[partition] = new PartitionIndex(partition, kind, slots);
    }

    /** Fetches from memory what adding those chunks will touch. The misses of these tight loops overlap. */
    void warm(ChunkBatch batch) {
        var wanted = new PartitionIndex[batch.size()];
        for (int chunk = 0; chunk < wanted.length; chunk++) wanted[chunk] = partition(batch.partition(chunk));
        for (PartitionIndex rows : wanted) loaded += rows.size();
        for (PartitionIndex rows : wanted) loaded += rows.loadEnd();
    }

    void put(Place place) {
        partition(place.id().partition()).put(place);
    }

    public @Nullable Place find(ChunkId id) {
        return partition(id.partition()).find(id);
    }

    /** False once the chunk was dropped, replaced or moved. */
    boolean holds(Place place) {
        return place.equals(find(place.id()));
    }

    void forget(Place place) {
        if (holds(place)) partition(place.id().partition()).removeIf(place.id()::equals);
    }

    /** Walks the whole index, so it is for rare use. */
    List<Place> placesIn(Segment segment) {
        List<Place> places = new ArrayList<>();
        for (PartitionIndex rows : partitions) {
            for (int row = 0; row < rows.size(); row++)
                if (rows.segment(row).equals(segment)) places.add(rows.place(row));
        }
        return places;
    }
}
