package io.tidetable.engine.table;

import io.tidetable.engine.memory.BlockPool;
import io.tidetable.wire.Catalog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What an engine's partitions share: the memory, and the row layouts of the newest catalog, which fit every row. */
public final class Store {
    final BlockPool pool = new BlockPool();

    private final Set<Partition> open = new HashSet<>();
    private volatile List<RowLayout> layouts = List.of();
    private int catalogVersion = Integer.MIN_VALUE;
    private volatile List<UnfiredTimers> unfired = List.of();
    private int timersVersion = Integer.MIN_VALUE;
    private boolean closed;

    public synchronized void learn(Catalog catalog) {
        if (catalog.version() <= catalogVersion) return;
        catalogVersion = catalog.version();
        layouts = catalog.tables().stream().map(RowLayout::new).toList();
    }

    /** Readers go by the timers of the newest job. Writers go by those of the job that they run. */
    public synchronized void learnTimers(int version, List<UnfiredTimers> byTable) {
        if (version < timersVersion) return;
        timersVersion = version;
        unfired = byTable;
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

    UnfiredTimers unfired(int table) {
        List<UnfiredTimers> known = unfired;
        return table < known.size() ? known.get(table) : UnfiredTimers.NONE;
    }

    RowLayout layout(int table) {
        List<RowLayout> known = layouts;
        if (table >= known.size()) throw new IllegalStateException("table " + table + " is in no catalog loaded here");
        return known.get(table);
    }
}
