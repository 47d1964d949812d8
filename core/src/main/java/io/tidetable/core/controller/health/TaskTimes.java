package io.tidetable.core.controller.health;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Measures {@link HealthSignal#TASKS}: an owner's report and first round, which wait for no other owner. A hot task would be as slow
 * on any other node, so an owner with more records than most is allowed more time. So is one with more updates or reads, to
 * which workers yield. An owner that is much slower than the others is for the {@link FailureDetector}, and one that is somewhat
 * slower for {@link Speeds}.
 */
public final class TaskTimes {
    /** An epoch that takes more than this share of an interval leaves too little slack. */
    private static final double LATE_SHARE = 0.7;

    private static final int FEW_UPDATES = 50;
    private static final int FEW_READS = 2000;

    /** An owner that is last by less than an interval over this number does no harm. */
    private static final int HARMLESS_DIVISOR = 10;

    private final LeaderContext context;
    private final ClusterState state;
    private final FailureDetector detector;
    private final Map<Peer, Long> reportNanos = new HashMap<>();
    private final Map<Peer, Long> eventsRead = new HashMap<>();
    private final Map<Peer, Long> firstRoundNanos = new LinkedHashMap<>();

    /** The reads of about the last two epochs. */
    private final Map<Peer, Long> reads = new HashMap<>();

    private final Speeds speeds;
    private final Map<Peer, Double> slow = new LinkedHashMap<>();
    private long tickNanos;
    private boolean measured;
    private boolean late;

    public TaskTimes(LeaderContext context, FailureDetector detector) {
        this.context = context;
        this.detector = detector;
        state = context.state();
        speeds = new Speeds(context.tuning());
        tickNanos = context.now();
    }

    public Speeds speeds() {
        return speeds;
    }

    public void heard(Peer member, ToController.Heartbeat heartbeat) {
        heartbeat.job().reads().forEach(bucket -> reads.merge(member, bucket.reads(), Long::sum));
    }

    public void ticked() {
        speeds.note(slow, context.now() - tickNanos);
        slow.clear();
        tickNanos = context.now();
        reads.replaceAll((_, count) -> count / 2);
        reads.values().removeIf(count -> count == 0);
        if (!measured) forget();
        measured = false;
        reportNanos.clear();
        eventsRead.clear();
        firstRoundNanos.clear();
    }

    public void reported(Peer member, ToController.Report report, long nanos) {
        reportNanos.put(member, nanos);
        eventsRead.put(
                member,
                report.input().ranges().stream()
                        .mapToLong(ToController.Range::events)
                        .sum());
    }

    public void ran(Peer owner, long nanos) {
        firstRoundNanos.put(owner, nanos);
    }

    /**
     * @param gatherNanos for how long reports were awaited
     * @param epochNanos from the tick until all had prepared
     */
    public void committed(Map<Peer, ToController.Prepared> prepared, long gatherNanos, long epochNanos) {
        forget();
        measured = true;
        late = epochNanos > LATE_SHARE * state.intervalNanos();
        if (!late) return;
        double usualRecords = Math.max(1, median(prepared.entrySet().stream().mapToLong(this::records)));
        double usualUpdates =
                FEW_UPDATES + median(prepared.values().stream().mapToLong(ToController.Prepared::updates));
        double usualReads = FEW_READS + median(prepared.keySet().stream().mapToLong(this::reads));
        Map<Peer, Long> times = new HashMap<>();
        Map<Peer, Double> light = new HashMap<>();
        for (var report : prepared.entrySet()) {
            Peer owner = report.getKey();
            long nanos = firstRoundNanos.getOrDefault(owner, 0L) + reportNanos.getOrDefault(owner, gatherNanos);
            double requests = Math.max(report.getValue().updates() / usualUpdates, reads(owner) / usualReads);
            double load = Math.max(records(report) / usualRecords, requests);
            times.put(owner, (long) (nanos / Math.max(1, load)));
            light.put(owner, Math.min(1, load));
        }
        // A member that owns nothing counts as a usual owner. At zero, a few such would make every owner look late.
        long usual = median(times.values().stream().mapToLong(Long::longValue));
        for (Member member : state.participants())
            detector.note(member.peer(), HealthSignal.TASKS, times.getOrDefault(member.peer(), usual));
        for (Peer owner : prepared.keySet()) {
            long nanos = times.getOrDefault(owner, usual);
            if (nanos > Speeds.SOMEWHAT * usual && nanos - usual > state.intervalNanos() / HARMLESS_DIVISOR)
                slow.put(owner, light.getOrDefault(owner, 1.0) * usual / nanos);
        }
    }

    /** Whether the last tick's epoch was late. */
    public boolean late() {
        return late;
    }

    private void forget() {
        late = false;
        state.members().forEach(member -> detector.note(member.peer(), HealthSignal.TASKS, 0));
    }

    private long reads(Peer owner) {
        return reads.getOrDefault(owner, 0L);
    }

    private long records(Map.Entry<Peer, ToController.Prepared> report) {
        return eventsRead.getOrDefault(report.getKey(), 0L)
                + report.getValue().touched().stream()
                        .mapToLong(ToController.Touched::records)
                        .sum();
    }

    private static long median(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[sorted.length / 2];
    }
}
