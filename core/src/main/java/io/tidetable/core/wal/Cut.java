package io.tidetable.core.wal;

import io.tidetable.core.message.LogEntry;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** The updates that a node's logs held at one moment, by partition and in order. It never changes, so any thread may read it. */
public final class Cut {
    private final LogEntry[] entries;
    /** Where each partition's entries start, and after the last partition where they end. */
    private final int[] starts;

    private Cut(LogEntry[] entries, int[] starts) {
        this.entries = entries;
        this.starts = starts;
    }

    /** A counting sort, which keeps the order within a partition. */
    static Cut of(List<EpochUpdates> stamps, Predicate<PendingUpdate> wanted, int partitions) {
        int[] starts = new int[partitions + 1];
        stamps.forEach(stamped -> stamped.forEach(update -> {
            if (wanted.test(update)) starts[update.partition + 1]++;
        }));
        for (int partition = 0; partition < partitions; partition++) starts[partition + 1] += starts[partition];
        LogEntry[] entries = new LogEntry[starts[partitions]];
        int[] next = starts.clone();
        stamps.forEach(stamped -> stamped.forEach(update -> {
            if (wanted.test(update)) entries[next[update.partition]++] = update.entry;
        }));
        return new Cut(entries, starts);
    }

    public static Cut none(int partitions) {
        return of(List.of(), _ -> false, partitions);
    }

    public int size() {
        return entries.length;
    }

    public List<LogEntry> entries(int partition) {
        return Arrays.asList(entries).subList(starts[partition], starts[partition + 1]);
    }

    /** A view, so that the worker which applies them is the first to fetch them from memory. */
    public List<byte[]> bodies(int partition) {
        int from = starts[partition];
        int count = starts[partition + 1] - from;
        return new AbstractList<>() {
            @Override
            public byte[] get(int index) {
                return entries[from + index].body();
            }

            @Override
            public int size() {
                return count;
            }
        };
    }
}
