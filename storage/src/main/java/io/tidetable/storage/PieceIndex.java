package io.tidetable.storage;

import io.tidetable.core.port.PieceId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where the pieces of one kind lie. */
final class PieceIndex {
    private final PieceId.Kind kind;
    private final List<PartitionIndex> partitions = new ArrayList<>();

    PieceIndex(PieceId.Kind kind) {
        this.kind = kind;
    }

    int partitions() {
        return partitions.size();
    }

    PartitionIndex partition(int partition) {
        while (partitions.size() <= partition) partitions.add(new PartitionIndex(partitions.size(), kind));
        return partitions.get(partition);
    }

    void put(Place place) {
        partition(place.id().partition()).put(place);
    }

    @Nullable
    Place find(PieceId id) {
        return partition(id.partition()).find(id);
    }

    /** False once the piece was dropped, replaced or moved. */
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
