package io.tidetable.engine.table;

import io.tidetable.core.port.Engine.Lookup;
import io.tidetable.engine.memory.Gate;
import io.tidetable.engine.memory.Warmer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings rows of many partitions into the cache before they are read. A point read follows eight references, and each
 * misses the cache. Here a loop takes one or two of those steps for all the reads, so that their misses overlap.
 */
public final class ReadAhead {
    private final Partition[] partitions;
    private final @Nullable KeyIndex[] indexes;
    private final int[] hashes;
    private final long[] tickets;
    private final Scratch scratch = Scratch.emptied();

    private ReadAhead(int count) {
        partitions = new Partition[count];
        indexes = new KeyIndex[count];
        hashes = new int[count];
        tickets = new long[count];
    }

    public static void fetch(List<Lookup> lookups) {
        for (int from = 0; from < lookups.size(); from += ProbeBatch.SIZE) {
            List<Lookup> batch = lookups.subList(from, Math.min(lookups.size(), from + ProbeBatch.SIZE));
            var ahead = new ReadAhead(batch.size());
            ahead.findIndexes(batch);
            ahead.fetchRows();
        }
    }

    private void findIndexes(List<Lookup> batch) {
        for (int i = 0; i < partitions.length; i++) {
            partitions[i] = (Partition) batch.get(i).rows();
            hashes[i] = (int) batch.get(i).hash();
        }
        long sum = 0;
        for (int i = 0; i < partitions.length; i++) {
            indexes[i] = partitions[i].index(batch.get(i).table());
            sum += partitions[i].loadGuards();
        }
        for (KeyIndex index : indexes) if (index != null) sum += index.heap.loadPlaces();
        scratch.sink += sum;
    }

    private void fetchRows() {
        try {
            for (int i = 0; i < tickets.length; i++) tickets[i] = partitions[i].gate.enterToRead();
            loadRows();
        } finally {
            for (int i = 0; i < tickets.length; i++)
                if (tickets[i] != Gate.REFUSED) partitions[i].gate.leave(tickets[i]);
        }
    }

    private void loadRows() {
        Warmer warmer = scratch.warmer;
        int slots = 0;
        for (int i = 0; i < hashes.length; i++) {
            KeyIndex index = entered(i);
            if (index != null) warmer.set(slots++, index.homeSlot(hashes[i]));
        }
        warmer.load(slots, 1);
        long sum = 0;
        int[] heads = new int[hashes.length];
        for (int i = 0; i < hashes.length; i++) {
            KeyIndex index = entered(i);
            if (index != null) heads[i] = index.guess(hashes[i]);
        }
        for (int i = 0; i < heads.length; i++) {
            KeyIndex index = indexes[i];
            if (index != null && heads[i] != 0) sum += index.heap.load(heads[i]);
        }
        scratch.sink += sum;
    }

    /** A closed partition's memory may be gone. */
    private @Nullable KeyIndex entered(int lookup) {
        return tickets[lookup] == Gate.REFUSED ? null : indexes[lookup];
    }
}
