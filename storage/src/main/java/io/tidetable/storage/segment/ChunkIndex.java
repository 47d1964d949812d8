package io.tidetable.storage.segment;

import io.tidetable.core.spi.storage.ChunkId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the chunks of one kind lie. */
public final class ChunkIndex {
    private final ChunkId.Kind kind;
    private final SegmentSlots slots = new SegmentSlots();
    private final List<PartitionIndex> partitions = new ArrayList<>();

    ChunkIndex(ChunkId.Kind kind) {
        this.kind = kind;
    }

    int partitions() {
        return partitions.size();
    }

    public PartitionIndex partition(int partition) {
        while (partitions.size() <= partition) partitions.add(new PartitionIndex(partitions.size(), kind, slots));
        return partitions.get(partition);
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
