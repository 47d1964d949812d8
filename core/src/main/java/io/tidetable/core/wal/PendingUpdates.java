package io.tidetable.core.wal;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted updates of all the partitions that this node owns. Nothing is kept for each partition, since updates
 * are spread too thinly over those to find them in the cache. Within a partition, a later update never has an earlier stamp (R6).
 */
final class PendingUpdates {
    /** Oldest first. There are seldom more than two. */
    private final List<EpochUpdates> stamps = new ArrayList<>();

    private final int partitions;
    private int lastCount;

    PendingUpdates(int partitions) {
        this.partitions = partitions;
    }

    void add(PendingUpdate update, long rowKey) {
        long stamp = update.entry.stamp();
        int place = stamps.size();
        while (place > 0 && stamps.get(place - 1).stamp > stamp) place--;
        if (place == 0 || stamps.get(place - 1).stamp < stamp) stamps.add(place++, new EpochUpdates(stamp, lastCount));
        stamps.get(place - 1).add(update, rowKey);
    }

    @Nullable
    PendingUpdate find(int partition, RequestId id) {
        for (int i = 0; i < stamps.size(); i++) {
            PendingUpdate update = stamps.get(i).find(partition, id);
            if (update != null) return update;
        }
        return null;
    }

    /** As {@link EpochUpdates#load}. */
    long load(RequestId id) {
        long sum = 0;
        for (int i = 0; i < stamps.size(); i++) sum += stamps.get(i).load(id);
        return sum;
    }

    /** The highest stamp among the updates with that {@link PendingRows#key}, or 0. */
    long lastStamp(long rowKey) {
        for (EpochUpdates stamped : stamps.reversed()) if (stamped.hasRow(rowKey)) return stamped.stamp;
        return 0;
    }

    long weight() {
        long weight = 0;
        for (int i = 0; i < stamps.size(); i++) weight += stamps.get(i).weight();
        return weight;
    }

    /** R6: those with a stamp up to that epoch. */
    Cut upTo(long epoch) {
        return upTo(epoch, _ -> true);
    }

    /** Those of them that pass the test. */
    Cut upTo(long epoch, Predicate<PendingUpdate> wanted) {
        return Cut.of(stamps.stream().filter(stamped -> stamped.stamp <= epoch).toList(), wanted, partitions);
    }

    /** The {@linkplain PendingUpdate#promised promised} ones with a stamp above that epoch. */
    List<PendingUpdate> promisedAfter(long epoch) {
        List<PendingUpdate> promised = new ArrayList<>();
        for (EpochUpdates stamped : stamps) {
            if (stamped.stamp <= epoch) continue;
            stamped.forEach(update -> {
                if (update.promised) promised.add(update);
            });
        }
        return promised;
    }

    /** An update that its epoch's lineage holds is on three disks, whatever became of its append. */
    void commit(long epoch) {
        while (!stamps.isEmpty() && stamps.getFirst().stamp <= epoch) {
            lastCount = stamps.getFirst().count();
            stamps.removeFirst().forEach(PendingUpdate::save);
        }
    }

    /** Visits the updates of those partitions, oldest stamp first. */
    void forEach(BitSet partitions, Consumer<PendingUpdate> action) {
        for (EpochUpdates stamped : stamps)
            stamped.forEach(update -> {
                if (partitions.get(update.partition)) action.accept(update);
            });
    }

    void abandon(BitSet lost) {
        stamps.forEach(stamped -> stamped.abandon(lost::get));
    }
}
