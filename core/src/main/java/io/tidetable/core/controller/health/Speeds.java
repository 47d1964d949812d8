package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.spi.cluster.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;

/**
 * How much work each owner does in a given time. An epoch waits for its slowest owner, so the balancer multiplies the owners' weights
 * by their speeds.
 *
 * <p>Speeds are measured in every epoch. But a round of moves costs an epoch's routing, so the balancer gets new figures only when
 * sharing the work by them would have saved more time than a round's price. It then levels all owners at once. The price doubles with
 * each round, so speeds that only waver are not chased. See
 * journal/work-by-speed.md.
 */
public final class Speeds {
    /** What one owner did in an epoch, and for how long its own rounds ran. That time has no wait for another node in it. */
    record Effort(double work, long nanos) {}

    /** New figures must shorten the slowest owner's rounds by this factor, and by an interval over the divisor. */
    private static final double WORTH_FACTOR = 1.3;

    private static final int WORTH_DIVISOR = 20;

    /** They must have been worth it for so many check periods. Two periods in which they were not make up for one. */
    private static final int WORTH_CHECK_PERIODS = 3;

    /** The price of a round starts at an interval. Each doubling is undone after so many check periods. */
    private static final int PRICE_CHECK_PERIODS = 30;

    /** A measured speed is a mean over about so many. */
    private static final int MEAN_CHECK_PERIODS = 2;

    /** A granted speed rises from 0 to 1 in so many, unless the owner is still measured to be slow. */
    private static final int RECOVERY_CHECK_PERIODS = 100;

    /** A measured speed wavers by this factor. A granted one that followed it upwards would end at its peaks. */
    private static final double NOISE = 1.15;

    /** Rounds that take less than an interval over this number say little of speeds. */
    private static final int MEASURABLE_DIVISOR = 50;

    /** A slower node is for {@code Fencing}. */
    private static final double LEAST = 0.25;

    /** The status names an owner below this speed. */
    private static final double NOTABLE = 2.0 / 3;

    private static final class Gauge {
        /** Its time for a unit of work, over the median owner's. */
        double slowness = 1;

        double granted = 1;
    }

    private final Map<Peer, Gauge> gauges = new LinkedHashMap<>();
    private final long periodNanos;
    private long worthNanos;

    /** What new figures would have saved since they became worth it, beyond the least that counts. */
    private double lostIntervals;

    private double doublings;
    private boolean measured;
    private boolean worthwhile;
    private boolean news;

    Speeds(Tuning tuning) {
        periodNanos = tuning.roundNanos();
    }

    /**
     * Call for a committed epoch.
     *
     * @param elapsedNanos the time that the epoch stands for
     * @param busy whether the epoch was long enough for its length to matter
     */
    void measure(Map<Peer, Effort> efforts, long elapsedNanos, long intervalNanos, boolean busy) {
        if (efforts.isEmpty()) return;
        double usualNanos = quantile(efforts.values().stream().mapToDouble(Effort::nanos), 0.5);
        if (usualNanos * MEASURABLE_DIVISOR < intervalNanos) return;
        measured = true;
        double usualPace = quantile(efforts.values().stream().mapToDouble(Speeds::pace), 0.5);
        // One long epoch is one sample.
        double weight = (double) Math.min(elapsedNanos, periodNanos) / (MEAN_CHECK_PERIODS * periodNanos);
        double work = 0;
        double capacity = 0;
        double longest = 0;
        for (Map.Entry<Peer, Effort> entry : efforts.entrySet()) {
            Gauge gauge = gauges.computeIfAbsent(entry.getKey(), _ -> new Gauge());
            Effort effort = entry.getValue();
            gauge.slowness += weight * (Math.clamp(pace(effort) / usualPace, LEAST, 1 / LEAST) - gauge.slowness);
            work += effort.work;
            capacity += 1 / gauge.slowness;
            longest = Math.max(longest, effort.work * gauge.slowness);
        }
        double level = work / capacity;
        double savedIntervals = (longest - level) * usualPace / intervalNanos - 1.0 / WORTH_DIVISOR;
        worthwhile = busy && longest > WORTH_FACTOR * level && savedIntervals > 0;
        if (worthwhile) lostIntervals += savedIntervals;
    }

    private static double pace(Effort effort) {
        return Math.max(1, effort.nanos) / effort.work;
    }

    /** Call for each tick, with the time since the last. */
    void ticked(long elapsedNanos, List<Peer> members) {
        gauges.keySet().retainAll(Set.copyOf(members));
        long nanos = Math.min(elapsedNanos, periodNanos);
        worthNanos = Math.clamp(worthNanos + (worthwhile ? nanos : -nanos / 2), 0, WORTH_CHECK_PERIODS * periodNanos);
        if (worthNanos == 0) lostIntervals = 0;
        doublings = Math.max(0, doublings - (double) nanos / (PRICE_CHECK_PERIODS * periodNanos));
        boolean grants = worthNanos == WORTH_CHECK_PERIODS * periodNanos
                && lostIntervals >= Math.pow(2, doublings)
                && !gauges.isEmpty();
        // The fastest quarter get full shares, so that one very fast machine does not get most of the rows.
        double full =
                gauges.isEmpty() ? 1 : quantile(gauges.values().stream().mapToDouble(gauge -> gauge.slowness), 0.25);
        boolean anySlow = anySlow();
        double rise = (double) nanos / (RECOVERY_CHECK_PERIODS * periodNanos);
        for (Gauge gauge : gauges.values()) {
            double speed = measured ? Math.clamp(full / gauge.slowness, LEAST, 1) : 1;
            if (grants) gauge.granted = speed;
            else if (speed > Math.min(NOISE * gauge.granted, 1 / NOISE))
                gauge.granted = Math.min(1, gauge.granted + rise);
        }
        if (grants) {
            worthNanos = 0;
            lostIntervals = 0;
            doublings++;
        }
        // The balancer's tolerance would leave a recovered owner short of its share for good.
        news |= grants || (anySlow && !anySlow());
        measured = false;
        worthwhile = false;
    }

    private boolean anySlow() {
        return gauges.values().stream().anyMatch(gauge -> gauge.granted < 1);
    }

    private static double quantile(DoubleStream values, double share) {
        double[] sorted = values.sorted().toArray();
        return sorted[(int) (sorted.length * share)];
    }

    /** From {@link #LEAST} to 1. */
    public double of(Peer owner) {
        Gauge gauge = gauges.get(owner);
        return gauge == null ? 1 : gauge.granted;
    }

    /** Whether there are new figures. Their moves cannot wait for slack, since those moves are what makes it. */
    public boolean hasNews() {
        return news;
    }

    /** The balancer has acted on the figures. What counts towards the next ones starts now. */
    public void heeded() {
        news = false;
        worthNanos = 0;
        lostIntervals = 0;
    }

    /** For the cluster's status. */
    public List<String> notes(List<Peer> owners) {
        return owners.stream()
                .filter(owner -> of(owner) < NOTABLE)
                .map(owner -> "%s has been slow at its tasks, and gets %.0f%% of its usual work"
                        .formatted(owner.name(), Math.floor(100 * of(owner))))
                .toList();
    }
}
