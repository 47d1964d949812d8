package io.tidetable.client.internal.net;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides which reads go to a standby as well as to their owner. Under overload all owners are late, and asking twice
 * would add to it, so only one read in twenty may. An owner that stays late while most are not is suspected: its reads
 * need no budget, and new ones try the standby first. Event loop only.
 */
public final class ReadHedges {

    private static final long MIN_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int PATIENCE_MEDIANS = 4;
    private static final int READS_PER_HEDGE = 20;
    private static final int MAX_SAVED_HEDGES = 100;

    /** A read that has waited longer than most do. */
    public interface Overdue {

        String owner();

        /** Whether it has no other try under way, and has a standby to try. */
        boolean canHedge();

        void hedge(long now);
    }

    private record Seen(Overdue read, boolean ownerIsLate) {}

    private final List<Seen> overdue = new ArrayList<>();
    private Set<String> late = Set.of();
    private Set<String> suspected = Set.of();
    private long medianNanos = MIN_PATIENCE_NANOS / PATIENCE_MEDIANS;
    private int savedReads = READS_PER_HEDGE * MAX_SAVED_HEDGES;

    public long patienceNanos() {
        return Math.max(MIN_PATIENCE_NANOS, PATIENCE_MEDIANS * medianNanos);
    }

    /** Each answer moves the estimate a small step its way, so it settles where half are slower. */
    public void answered(long tookNanos) {
        long step = medianNanos / 256 + 1;
        medianNanos += tookNanos > medianNanos ? step : -step;
        savedReads = Math.min(savedReads + 1, READS_PER_HEDGE * MAX_SAVED_HEDGES);
    }

    public boolean suspects(String node) {
        return suspected.contains(node);
    }

    /** @param ownerIsLate false if the read may just be waiting for an epoch */
    public void note(Overdue read, boolean ownerIsLate) {
        overdue.add(new Seen(read, ownerIsLate));
    }

    /** Call after each look at all the reads under way. */
    void decide(int nodes, long now) {
        Set<String> lateNow = new HashSet<>();
        for (Seen seen : overdue) if (seen.ownerIsLate) lateNow.add(seen.read.owner());
        suspected = new HashSet<>(2 * lateNow.size() < nodes ? lateNow : Set.of());
        suspected.retainAll(late);
        late = lateNow;
        for (Seen seen : overdue) {
            if (seen.read.canHedge() && (suspects(seen.read.owner()) || (seen.ownerIsLate && spend())))
                seen.read.hedge(now);
        }
        overdue.clear();
    }

    private boolean spend() {
        if (savedReads < READS_PER_HEDGE) return false;
        savedReads -= READS_PER_HEDGE;
        return true;
    }
}
