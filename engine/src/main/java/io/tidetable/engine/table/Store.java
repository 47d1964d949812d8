package io.tidetable.engine.table;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.wire.Catalog;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/** What an engine's partitions share: the memory, and the row layouts of the newest catalog, which fit every row. */
public final class Store {
    private record JobTimers(long deployedMillis, List<UnfiredTimers> byTable) {}

    final BlockPool pool = new BlockPool();

    private final Set<Partition> open = new HashSet<>();
    private volatile List<RowLayout> layouts = List.of();
    private int catalogVersion = Integer.MIN_VALUE;
    private final NavigableMap<Integer, JobTimers> timersByVersion = new ConcurrentSkipListMap<>();
    private boolean closed;

    public synchronized void learn(Catalog catalog) {
        if (catalog.version() <= catalogVersion) return;
        catalogVersion = catalog.version();
        layouts = catalog.tables().stream().map(RowLayout::new).toList();
    }

    /** For readers, which go by the timers of the job that ran their epoch. */
    public void learnTimers(int version, long deployedMillis, List<UnfiredTimers> byTable) {
        timersByVersion.put(version, new JobTimers(deployedMillis, byTable));
    }

    public synchronized Partition create(int number) {
        Partition partition = new Partition(number, this);
        if (closed) partition.close();
        else open.add(partition);
        return partition;
    }

    public long memoryBytes() {
        return pool.usedBytes();
    }

    public long spareBytes() {
        return pool.spareBytes();
    }

    public void close() {
        List<Partition> partitions;
        synchronized (this) {
            closed = true;
            partitions = List.copyOf(open);
        }
        partitions.forEach(Partition::close);
    }

    synchronized void forget(Partition partition) {
        open.remove(partition);
    }

    /** Whether a reader of the epoch with that batch time sees that version of a row. */
    boolean isLive(int table, long row, long timeMillis) {
        int form = Version.form(row);
        return Version.isUnexpired(row, form, timeMillis)
                || (!Version.isTombstone(form) && unfiredAt(table, timeMillis).isLive(row, form, timeMillis));
    }

    /** A node that has started since a deploy may not know the job before, and then goes by the oldest that it has. */
    private UnfiredTimers unfiredAt(int table, long timeMillis) {
        List<UnfiredTimers> byTable = List.of();
        for (JobTimers job : timersByVersion.descendingMap().values()) {
            byTable = job.byTable;
            if (job.deployedMillis < timeMillis) break;
        }
        return table < byTable.size() ? byTable.get(table) : UnfiredTimers.NONE;
    }

    RowLayout layout(int table) {
        List<RowLayout> known = layouts;
        if (table >= known.size()) throw new IllegalStateException("table " + table + " is in no catalog loaded here");
        return known.get(table);
    }
}
