package io.tidetable.core.ingest;

import java.time.Duration;
import java.util.Arrays;

/**
 * What the {@link TimeCheck} needs of one batch's event times. As for the clock, times in the future count only if the batch
 * has no other, and then as the present.
 *
 * @param events how many times count
 * @param newest leaves out the times that are over a day ahead of the batch's end, which the stream has come back from
 * @param leapFrom the time before the longest leap that a minority of events at the batch's end have made and not come back from
 * @param leapTo the oldest time after that leap. It equals {@code leapFrom} if the batch ends in no leap of over a day.
 */
record BatchTimes(int events, long oldest, long newest, long leapFrom, long leapTo) {
    /** A step in a stream's event times that is longer than this is a leap. */
    static final long LEAP_MILLIS = Duration.ofDays(1).toMillis();

    private static final BatchTimes NONE = new BatchTimes(0, 0, 0, 0, 0);

    /** A sender's calendar may be this far ahead of the node's before its times count as being in the future. */
    private static final long SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

    /** @param times in the order of the events. The array is overwritten. */
    static BatchTimes of(long[] times, long presentMillis) {
        if (times.length == 0) return NONE;
        int count = 0;
        long oldest = Long.MAX_VALUE;
        long newest = 0;
        for (long time : times) {
            if (time > presentMillis + SKEW_MILLIS) continue;
            times[count++] = time;
            oldest = Math.min(oldest, time);
            newest = Math.max(newest, time);
        }
        if (count == 0) return new BatchTimes(1, presentMillis + SKEW_MILLIS, presentMillis + SKEW_MILLIS, 0, 0);
        if (newest - oldest <= LEAP_MILLIS) return new BatchTimes(count, oldest, newest, 0, 0);
        return ofDays(Arrays.copyOf(times, count));
    }

    /** The median stands in for the event before a leap, or for the last event, if that one is a straggler. */
    private static BatchTimes ofDays(long[] times) {
        long[] sorted = times.clone();
        Arrays.sort(sorted);
        long median = sorted[(times.length - 1) / 2];
        long end = Math.max(median, times[times.length - 1]);
        long newest = Arrays.stream(sorted)
                .filter(time -> time <= end + LEAP_MILLIS)
                .max()
                .orElseThrow();
        long leapFrom = 0;
        long leapTo = 0;
        long least = Long.MAX_VALUE;
        for (int i = times.length - 1; i > (times.length - 1) / 2; i--) {
            least = Math.min(least, times[i]);
            long before = Math.max(median, times[i - 1]);
            if (least - before <= Math.max(LEAP_MILLIS, leapTo - leapFrom)) continue;
            leapFrom = before;
            leapTo = least;
        }
        return new BatchTimes(times.length, sorted[0], newest, leapFrom, leapTo);
    }
}
