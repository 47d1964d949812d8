package io.tidetable.core.wal;

import io.tidetable.core.message.FlatEntries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The updates that a node's logs held at one moment, by partition and in order. It never changes, so any thread may read it. */
public final class Cut {
    interface Filter {
        boolean wants(EpochUpdates updates, int number);
    }

    private final FlatEntries entries;

    /** Where each partition's locations start, and after the last partition where they end. */
    private final int[] starts;

    private Cut(FlatEntries entries, int[] starts) {
        this.entries = entries;
        this.starts = starts;
    }

    /** A counting sort, which keeps the order within a partition. */
    static Cut of(List<EpochUpdates> stamps, Filter filter, int partitions) {
        int[] starts = new int[partitions + 1];
        for (EpochUpdates stamped : stamps)
            for (int number = 0; number < stamped.count(); number++)
                if (takes(stamped, number, filter)) starts[stamped.partition(number) + 1]++;
        for (int partition = 0; partition < partitions; partition++) starts[partition + 1] += starts[partition];
        long[] locations = new long[starts[partitions]];
        int[] next = starts.clone();
        List<byte[]> blocks = new ArrayList<>();
        for (EpochUpdates stamped : stamps) {
            long firstBlock = FlatEntries.location(blocks.size(), 0);
            Collections.addAll(blocks, stamped.entries.all());
            for (int number = 0; number < stamped.count(); number++)
                if (takes(stamped, number, filter))
                    locations[next[stamped.partition(number)]++] = firstBlock + stamped.location(number);
        }
        return new Cut(new FlatEntries(blocks.toArray(byte[][]::new), locations, 0, locations.length), starts);
    }

    private static boolean takes(EpochUpdates stamped, int number, Filter filter) {
        return stamped.partition(number) != EpochUpdates.ABANDONED && filter.wants(stamped, number);
    }

    public static Cut none(int partitions) {
        return of(List.of(), (_, _) -> false, partitions);
    }

    public int size() {
        return entries.size();
    }

    public FlatEntries entries(int partition) {
        return entries.subList(starts[partition], starts[partition + 1]);
    }

    /** A view, so that the worker which applies them is the first to fetch them from memory. */
    public List<byte[]> bodies(int partition) {
        return entries(partition).bodies();
    }
}
