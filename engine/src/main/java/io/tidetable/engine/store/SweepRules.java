package io.tidetable.engine.store;

import io.tidetable.engine.store.row.Version;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What a partition's recent epochs allowed its {@link Sweeper}s to remove. A base checkpoint leaves those rows out, whether or
 * not the sweeper has reached them: a standby may hold rows that its owner swept long ago, and an erasure must not save them again.
 */
final class SweepRules {
    /**
     * What {@link Sweeper#step} was told of one table.
     *
     * @param reportedAfter the job is told of expiries with a later deadline; {@link Long#MAX_VALUE} if of none
     */
    record Rule(long epoch, long timeMillis, long reportedAfter, UnfiredTimers unfired) {
        boolean leavesExpired() {
            return reportedAfter != Long.MAX_VALUE;
        }

        boolean removes(long row, int form) {
            return Version.mark(row, form) <= reportedAfter
                    && Version.epoch(row) < epoch
                    && !unfired.isLive(row, form, timeMillis);
        }
    }

    private final NavigableMap<Long, List<Rule>> byEpoch = new ConcurrentSkipListMap<>();

    /** @param oldest the oldest epoch that is still readable */
    void add(long epoch, List<Rule> byTable, long oldest) {
        byEpoch.put(epoch, byTable);
        Long needed = byEpoch.floorKey(oldest);
        if (needed != null) byEpoch.headMap(needed).clear();
    }

    /** For a committed epoch that this copy may not have run. */
    void addIfAbsent(long epoch, List<Rule> byTable) {
        byEpoch.putIfAbsent(epoch, byTable);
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
