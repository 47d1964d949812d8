package io.tidetable.engine.flow;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.watermark.SourceWatermark;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Decides what a Kafka record's date counts as if it is more than the lateness ahead of the record's timestamp. It counts as nothing,
 * since even the timestamp may be ahead of right events that are on their way. But a partition that keeps giving such dates must move
 * the watermark too, so its timestamps then stand in for them.
 *
 * <p>All threads of a program share one. It is not saved: a new one only makes such a partition wait again.
 */
public final class FutureDates {
    /** So many right dates end any streak. */
    private static final int MAX_LEAD = 16;

    private static final long NONE = Long.MAX_VALUE;

    /** A partition's dates since it began to give future ones. */
    private static final class Streak {
        /** The timestamp from which timestamps stand in: the first date, or a jump after its timestamp if that is sooner. */
        private long dueMillis;

        /** The future dates less the others, or 0 if there is no streak. */
        private int lead;

        /** The oldest date since the last future one that was no jump away from its own timestamp. */
        private long prompt = NONE;

        void onRight(long time, long timestamp) {
            lead = Math.max(0, lead - 1);
            if (timestamp - time <= SourceWatermark.JUMP_MILLIS) prompt = Math.min(prompt, time);
        }

        /** Whether the timestamp stands in. One right date ends the streak, unless it is a jump away and so may be a wrong clock's. */
        boolean onFuture(long time, long timestamp) {
            if (prompt - timestamp <= SourceWatermark.JUMP_MILLIS) lead = 0;
            prompt = NONE;
            if (lead == 0) dueMillis = timestamp + Math.min(time - timestamp, SourceWatermark.JUMP_MILLIS);
            lead = Math.min(lead + 1, MAX_LEAD);
            return timestamp >= dueMillis;
        }
    }

    private final Map<EpochRun.StreamHash, Streak> streaks = new ConcurrentHashMap<>();

    /** Neither number may be negative. */
    static boolean isFuture(long time, long timestamp, long latenessMillis) {
        return time - timestamp > latenessMillis;
    }

    /**
     * Takes a partition's next dates, and returns for each future one the time that counts in its place, or 0.
     *
     * @param timestamps one for each of the times
     */
    Map<Long, Long> standIns(EpochRun.StreamHash partition, Longs times, Longs timestamps, long latenessMillis) {
        if (!streaks.containsKey(partition)
                && IntStream.range(0, times.size())
                        .noneMatch(i -> isFuture(times.get(i), timestamps.get(i), latenessMillis))) return Map.of();
        Map<Long, Long> standIns = new HashMap<>();
        streaks.compute(partition, (_, known) -> {
            Streak streak = known == null ? new Streak() : known;
            for (int i = 0; i < times.size(); i++) {
                long time = times.get(i), timestamp = timestamps.get(i);
                if (!isFuture(time, timestamp, latenessMillis)) streak.onRight(time, timestamp);
                else standIns.merge(time, streak.onFuture(time, timestamp) ? timestamp : 0, Math::max);
            }
            return streak.lead == 0 ? null : streak;
        });
        // Another record may have the same date under a later timestamp.
        for (int i = 0; i < times.size(); i++)
            if (!isFuture(times.get(i), timestamps.get(i), latenessMillis)) standIns.remove(times.get(i));
        return standIns;
    }
}
