package io.tidetable.engine.table;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What a partition's recent epochs allowed its {@link Sweeper}s to remove. A base checkpoint leaves those rows out, whether or
 * not the sweeper has reached them: a load brings back rows that were swept long ago, and an erasure must not save them again.
 */
final class SweepRules {
    /** What {@link Sweeper#step} was told of one table. */
    record Rule(long epoch, long timeMillis, boolean leavesExpired, UnfiredTimers unfired) {
        boolean removes(long row, int form) {
            return !leavesExpired && Version.epoch(row) < epoch && !unfired.isLive(row, form, timeMillis);
        }
    }

    private final NavigableMap<Long, List<Rule>> byEpoch = new ConcurrentSkipListMap<>();

    /** @param oldest the oldest epoch that is still readable */
    void add(long epoch, List<Rule> byTable, long oldest) {
        byEpoch.put(epoch, byTable);
        Long needed = byEpoch.floorKey(oldest);
        if (needed != null) byEpoch.headMap(needed).clear();
    }

    void abort(long epoch) {
        byEpoch.tailMap(epoch).clear();
    }

    /** By table, the last rules up to that epoch. Empty if this copy has run none. */
    List<Rule> asOf(long epoch) {
        Map.Entry<Long, List<Rule>> last = byEpoch.floorEntry(epoch);
        return last == null ? List.of() : last.getValue();
    }
}
