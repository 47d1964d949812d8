package io.tidetable.engine.store;

import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.store.timer.UnfiredTimers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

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

    private record Kept(long epoch, List<Rule> byTable) {}

    /**
     * In the order of their epochs. There are few, so a search tree would only add cache misses to each epoch. It is replaced
     * whole, since the protocol thread must not wait for a worker's lock.
     */
    private final AtomicReference<List<Kept>> kept = new AtomicReference<>(List.of());

    /** @param oldest the oldest epoch that is still readable */
    void add(long epoch, List<Rule> byTable, long oldest) {
        kept.updateAndGet(known -> {
            List<Kept> next = with(known, new Kept(epoch, byTable));
            return List.copyOf(next.subList(Math.max(0, countUpTo(next, oldest) - 1), next.size()));
        });
    }

    /** For a committed epoch that this copy may not have run. */
    void addIfAbsent(long epoch, List<Rule> byTable) {
        kept.updateAndGet(known ->
                countUpTo(known, epoch) > countUpTo(known, epoch - 1) ? known : with(known, new Kept(epoch, byTable)));
    }

    void abort(long epoch) {
        kept.updateAndGet(known -> List.copyOf(known.subList(0, countUpTo(known, epoch - 1))));
    }

    /** By table, the last rules up to that epoch. Empty if this copy has run none. */
    List<Rule> asOf(long epoch) {
        List<Kept> known = Objects.requireNonNull(kept.get());
        int count = countUpTo(known, epoch);
        return count == 0 ? List.of() : known.get(count - 1).byTable;
    }

    private static List<Kept> with(List<Kept> known, Kept added) {
        List<Kept> next = new ArrayList<>(known.size() + 1);
        for (Kept rules : known) if (rules.epoch != added.epoch) next.add(rules);
        next.add(countUpTo(next, added.epoch), added);
        return next;
    }

    private static int countUpTo(List<Kept> known, long epoch) {
        int count = known.size();
        while (count > 0 && known.get(count - 1).epoch > epoch) count--;
        return count;
    }
}
