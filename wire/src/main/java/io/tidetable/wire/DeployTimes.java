package io.tidetable.wire;

import java.util.Map;

/**
 * The times that deploys have fixed, all in batch time.
 *
 * @param watches by table: its date
 * @param outputFloors by an output's table: its {@link io.tidetable.wire.catalog.OutputFloors floor}
 * @param formerLifetimeMillis the shortest lifetime that a deploy has lengthened or taken away, or 0. Rows keep the deadlines
 *     that they were written with, so some may still have it.
 */
public record DeployTimes(
        TimerDates timers, Map<String, Long> watches, Map<String, Long> outputFloors, long formerLifetimeMillis) {
    public static final DeployTimes NONE = new DeployTimes(TimerDates.NONE, Map.of(), Map.of(), 0);

    public DeployTimes withTimers(TimerDates dates) {
        return new DeployTimes(dates, watches, outputFloors, formerLifetimeMillis);
    }

    public DeployTimes withWatches(Map<String, Long> dates) {
        return new DeployTimes(timers, dates, outputFloors, formerLifetimeMillis);
    }

    public DeployTimes withOutputFloors(Map<String, Long> floors) {
        return new DeployTimes(timers, watches, floors, formerLifetimeMillis);
    }

    /** Keeps the shorter of this lifetime and the one that it knows. */
    public DeployTimes withFormerLifetime(long millis) {
        long shortest = formerLifetimeMillis == 0 ? millis : Math.min(millis, formerLifetimeMillis);
        return new DeployTimes(timers, watches, outputFloors, shortest);
    }
}
