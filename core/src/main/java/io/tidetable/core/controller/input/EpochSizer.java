package io.tidetable.core.controller.input;

import io.tidetable.core.message.StreamQuotas;
import io.tidetable.core.message.ToController.Demand;
import java.util.List;

/**
 * Sizes epochs by what the cluster has lately managed. Live streams share alike what ends within an interval. Bulk streams
 * share what is left of an epoch that ends early enough to keep reads fresh. See journal/sizing-epochs.md.
 */
final class EpochSizer {
    /** After this many ticks with no live input and no update, bulk input has the cluster to itself. */
    private static final int IDLE_TICKS = 20;

    /** A sender may miss a tick or two. After this many, the next bulk input is another one, whose cost is not known. */
    private static final int BULK_ENDS_AFTER_TICKS = 4;

    /** No epoch is sized to take more than this many intervals, or to hold more of the input that was carried before. */
    private static final int MAX_INTERVALS = 4;

    /**
     * While the cluster is behind, reads are stale whatever the size, and long epochs combine more and pay their fixed cost less
     * often. But a fault aborts an epoch, so one takes no more than this part of the time since the last.
     */
    private static final int UNDISTURBED_DIVISOR = 4;

    /** Bulk input that is alone starts with this many ranges a stream. It has a whole interval more before reads turn stale. */
    private static final int FIRST_ALONE_RANGES = 6;

    private final StreamQuotas first;
    private final long firstAloneBytes;
    private final EpochBudget live = new EpochBudget();
    private BulkBudget bulk = new BulkBudget();
    private long liveShare;
    private long bulkShare;

    /** One interval's live input, when the cluster last kept up. */
    private long carriedBytes;

    private long undisturbedNanos;
    private int calmTicks;
    private int ticksUntilIdle;
    private long ticksWithoutBulk;

    /** @param fresh whether the cluster is new, so that no producer can have a backlog for it */
    EpochSizer(int rangeBytes, boolean fresh) {
        first = StreamQuotas.first(rangeBytes);
        firstAloneBytes = (long) FIRST_ALONE_RANGES * rangeBytes;
        undisturbedNanos = fresh ? Long.MAX_VALUE / 2 : 0;
        ticksUntilIdle = fresh ? 0 : IDLE_TICKS;
        calmTicks = fresh ? StreamQuotas.MAX_CALM_TICKS : 0;
    }

    StreamQuotas quotas() {
        return new StreamQuotas(liveShare, calmTicks, bulkShare, ticksUntilIdle == 0);
    }

    /** An epoch with all of an outage's backlog would take long, in cold code, and the next fault would abort it. */
    void interrupted() {
        calmTicks = 0;
        undisturbedNanos = 0;
    }

    /**
     * Call when an epoch has committed, or a tick has needed none.
     *
     * @param nanos since the tick
     * @param batchNanos from the tick before to that tick
     */
    void ended(List<Demand> demands, boolean updates, long nanos, long intervalNanos, long batchNanos, int owners) {
        List<Demand> liveStreams =
                demands.stream().filter(demand -> !demand.bulk()).toList();
        List<Demand> bulkStreams = demands.stream().filter(Demand::bulk).toList();
        boolean limited = anyMore(liveStreams);
        calmTicks = limited || nanos > intervalNanos ? 0 : Math.min(calmTicks + 1, StreamQuotas.MAX_CALM_TICKS);
        // A batch with no events, such as one that only sets a stream's state, is no live load.
        ticksUntilIdle = updates || limited || total(liveStreams) > 0 ? IDLE_TICKS : Math.max(0, ticksUntilIdle - 1);
        undisturbedNanos += Math.max(nanos, intervalNanos / 2);
        long liveBytes = total(liveStreams);
        if (calmTicks > 1) carriedBytes = liveBytes * intervalNanos / Math.max(batchNanos, intervalNanos / 2);
        if (liveBytes > 0) {
            live.committed(liveBytes, nanos, limited);
            long targetNanos = calmTicks > 0
                    ? intervalNanos
                    : Math.clamp(undisturbedNanos / UNDISTURBED_DIVISOR, intervalNanos, MAX_INTERVALS * intervalNanos);
            long budget = Math.max(live.bytes(targetNanos), keepingUpBytes(nanos, intervalNanos));
            liveShare = Math.max(first.liveBytes(), level(liveStreams, budget));
        }
        long bulkBytes = total(bulkStreams);
        ticksWithoutBulk = bulkStreams.isEmpty() ? ticksWithoutBulk + 1 : 0;
        if (ticksWithoutBulk >= BULK_ENDS_AFTER_TICKS) {
            bulkShare = ticksUntilIdle == 0 ? firstAloneBytes : first.bulkBytes();
            bulk = new BulkBudget();
        } else if (bulkBytes > 0) {
            bulk.committed(liveBytes, bulkBytes, anyMore(bulkStreams), nanos, intervalNanos);
            long budget = ticksUntilIdle == 0
                    ? Math.max(owners * first.bulkBytes(), bulk.aloneBytes(intervalNanos))
                    : Math.max(first.bulkBytes(), bulk.besideLiveBytes());
            bulkShare = Math.max(1, level(bulkStreams, budget));
        }
    }

    /**
     * What epochs of that length must take to keep up with the load that was carried before. If that load makes them
     * late now, the cause is a hiccup or a slow disk, and smaller epochs would only add lag.
     */
    private long keepingUpBytes(long nanos, long intervalNanos) {
        return (long) ((double) carriedBytes * Math.clamp((double) nanos / (double) intervalNanos, 1, MAX_INTERVALS));
    }

    private static boolean anyMore(List<Demand> streams) {
        return streams.stream().anyMatch(Demand::more);
    }

    /** The share at which the streams together take the budget, if those that had no more to give stay as they were. */
    private static long level(List<Demand> streams, long budget) {
        long[] sated = streams.stream()
                .filter(demand -> !demand.more())
                .mapToLong(Demand::bytes)
                .sorted()
                .toArray();
        long total = total(streams);
        // With no backlog in sight, the next one will be in proportion to the streams' rates.
        if (sated.length == streams.size() && budget >= total)
            return (long) ((double) sated[sated.length - 1] * budget / total);
        long left = budget;
        int sharing = streams.size();
        for (long bytes : sated) {
            if (sharing == 1 || bytes >= left / sharing) break;
            left -= bytes;
            sharing--;
        }
        return left / sharing;
    }

    private static long total(List<Demand> streams) {
        return streams.stream().mapToLong(Demand::bytes).sum();
    }
}
