package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The owners that are somewhat slow, and how much work each can do in the time of the others. The balancer multiplies their weights
 * by that. A speed rises again with time alone, since a node with little work cannot show that it has recovered.
 */
public final class Speeds {
    /** An owner is somewhat slow if it needs so many times the usual time for the same work. */
    static final double SOMEWHAT = 1.5;

    /** For so many check periods. Two good ones make up for one. */
    private static final int SLOW_CHECK_PERIODS = 3;

    /** A speed rises from 0 to 1 in so many. */
    private static final int RECOVERY_CHECK_PERIODS = 120;

    /** A slower node is for {@code Fencing}. */
    private static final double LEAST = 0.25;

    /** The weight of the newest epoch in a measured speed. */
    private static final double SMOOTHING = 0.3;

    private static final class Gauge {
        long slowNanos;
        double measured;
        double granted = 1;
    }

    private final Map<Peer, Gauge> gauges = new LinkedHashMap<>();
    private final long periodNanos;

    Speeds(Tuning tuning) {
        periodNanos = tuning.roundNanos();
    }

    /**
     * Call for each tick.
     *
     * @param slow the owners that held up the last epoch, each with its speed as a share of the usual
     */
    void note(Map<Peer, Double> slow, long elapsedNanos) {
        // One long epoch is one sample.
        long nanos = Math.min(elapsedNanos, periodNanos);
        slow.forEach((owner, speed) -> {
            Gauge gauge = gauges.computeIfAbsent(owner, _ -> new Gauge());
            gauge.measured += (gauge.slowNanos == 0 ? 1 : SMOOTHING) * (speed - gauge.measured);
        });
        long mostNanos = SLOW_CHECK_PERIODS * periodNanos;
        gauges.forEach((owner, gauge) -> {
            gauge.slowNanos =
                    Math.clamp(gauge.slowNanos + (slow.containsKey(owner) ? nanos : -nanos / 2), 0, mostNanos);
            gauge.granted = gauge.slowNanos == mostNanos
                    ? Math.max(LEAST, Math.min(gauge.granted, gauge.measured))
                    : Math.min(1, gauge.granted + (double) nanos / (RECOVERY_CHECK_PERIODS * periodNanos));
        });
        gauges.values().removeIf(gauge -> gauge.slowNanos == 0 && gauge.granted == 1);
    }

    /** From {@link #LEAST} to 1. */
    public double of(Peer owner) {
        Gauge gauge = gauges.get(owner);
        return gauge == null ? 1 : gauge.granted;
    }

    /** The slow owners that still hold up epochs. Their partitions cannot wait for slack, since moving those is what makes it. */
    public Set<String> pressing() {
        return gauges.entrySet().stream()
                .filter(entry -> entry.getValue().granted < 1 && entry.getValue().slowNanos > 2 * periodNanos)
                .map(entry -> entry.getKey().name())
                .collect(Collectors.toSet());
    }

    /** For the cluster's status. */
    public List<String> notes(List<Peer> owners) {
        return owners.stream()
                .filter(owner -> of(owner) < 1)
                .map(owner -> "%s has been slow at its tasks, and gets %.0f%% of its usual work"
                        .formatted(owner.name(), Math.floor(100 * of(owner))))
                .toList();
    }
}
