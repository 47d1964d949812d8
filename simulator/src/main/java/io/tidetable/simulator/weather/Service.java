package io.tidetable.simulator.weather;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * What users saw during a measurement.
 *
 * @param recoveryNanos the longest time from a fault until the service levels held again; empty if after some fault they did not
 */
public record Service(
        double stalePercent,
        double badRedisPercent,
        long updateP99Millis,
        long slowestUpdateMillis,
        OptionalLong recoveryNanos) {

    /** The levels are back after a fault's last miss, if they then hold for at least the last third of the time until the next fault. */
    static OptionalLong recoveryNanos(List<Long> faultTimes, long end, long[] missTimes) {
        long longest = 0;
        for (int fault = 0; fault < faultTimes.size(); fault++) {
            long from = faultTimes.get(fault);
            long to = fault + 1 < faultTimes.size() ? faultTimes.get(fault + 1) : end;
            // A call that began just before the next fault may have been harmed by that one.
            long blamedTo = to == end ? to : to - PoolProbe.SLOW_NANOS;
            long lastMiss = Arrays.stream(missTimes)
                    .filter(at -> at >= from && at < blamedTo)
                    .max()
                    .orElse(from);
            if (lastMiss - from > (to - from) * 2 / 3) return OptionalLong.empty();
            longest = Math.max(longest, lastMiss - from);
        }
        return OptionalLong.of(longest);
    }
}
