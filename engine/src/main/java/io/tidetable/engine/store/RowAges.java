package io.tidetable.engine.store;

import io.tidetable.core.spi.engine.ColdRows;
import io.tidetable.engine.memory.Gate;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A survey of the rows that could be spilled. Each version bears the epoch that wrote or fetched it, so a sample shows which are the oldest, and no write keeps a list. */
final class RowAges {
    private static final int PLACES = 48;
    private static final int ROWS_PER_PLACE = 16;

    /** A standby's row counts as this many times as old. So its dormant rows go before an owner's, and the rows that it folds do not. */
    private static final int STANDBY_AGING = 8;

    private record Holder(Partition partition, int number, VersionedTable table, long bytes) {}

    private final ColdRows.Order order;
    private final List<Holder> holders = new ArrayList<>();
    private long spillableBytes;
    private long unsparedBytes;

    RowAges(Store store, ColdRows.Order order) {
        this.order = order;
        for (Partition partition : store.partitions()) {
            for (int number = 0; number < partition.tableCount(); number++) {
                VersionedTable table = store.maySpill(number) ? partition.existing(number) : null;
                if (table != null) add(new Holder(partition, number, table, table.stubs.spillableBytes()));
            }
        }
    }

    private void add(Holder holder) {
        spillableBytes += holder.bytes;
        if (holder.bytes == 0 || order.spared().contains(holder.partition)) return;
        unsparedBytes += holder.bytes;
        holders.add(holder);
    }

    /** With those of the spared partitions. */
    long spillableBytes() {
        return spillableBytes;
    }

    long unsparedBytes() {
        return unsparedBytes;
    }

    /** The last epoch whose rows in that partition count as written by that one. */
    long lastAsOldAs(long epoch, Partition partition) {
        long age = order.committed() - epoch;
        return age > 0 && order.standbys().contains(partition)
                ? order.committed() - Math.ceilDiv(age, STANDBY_AGING)
                : epoch;
    }

    private long countedEpoch(long epoch, Partition partition) {
        long age = order.committed() - epoch;
        return age > 0 && order.standbys().contains(partition) ? order.committed() - age * STANDBY_AGING : epoch;
    }

    /** The epoch by which about that share of the rows, outside the spared partitions, count as last used. */
    long epochCovering(double share, RandomGenerator random) {
        if (share >= 1) return Long.MAX_VALUE;
        Longs epochs = new Longs();
        double stride = (double) unsparedBytes / PLACES;
        double next = random.nextDouble() * stride;
        for (Holder holder : holders) {
            for (; next < holder.bytes; next += stride) sample(holder, random.nextLong(KeyIndex.HASH_LIMIT), epochs);
            next -= (double) holder.bytes;
        }
        epochs.sort();
        return epochs.isEmpty() ? Long.MAX_VALUE : epochs.get((int) (share * epochs.size()));
    }

    private void sample(Holder holder, long fromHash, Longs epochs) {
        long ticket = holder.partition.gate.enterToRead();
        if (ticket == Gate.REFUSED) return;
        try {
            Longs entries = new Longs();
            holder.table.index.collect(fromHash, KeyIndex.HASH_LIMIT, entries);
            int timers = holder.partition.store.timerFields(holder.number).length;
            for (int i = 0, end = epochs.size() + ROWS_PER_PLACE; i < entries.size() && epochs.size() < end; i++) {
                int head = (int) entries.get(i);
                if (holder.table.stubs.isWorthSpilling(head, timers))
                    epochs.add(countedEpoch(Version.epoch(holder.table.heap.address(head)), holder.partition));
            }
        } finally {
            holder.partition.gate.leave(ticket);
        }
    }
}
