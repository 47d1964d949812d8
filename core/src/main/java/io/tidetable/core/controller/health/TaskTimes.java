package io.tidetable.core.controller.health;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Measures {@link HealthSignal#TASKS}: an owner's report and first round, which wait for no other owner. A hot task would be as slow
 * on any other node, so an owner with more records than most is allowed more time. So is one with more updates or reads, to
 * which workers yield. An owner that is much slower than the others is for the {@link FailureDetector}. {@link Speeds} shares out the
 * work among the rest.
 */
public final class TaskTimes {
    /** An epoch that takes more than this share of an interval leaves too little slack. */
    private static final double LATE_SHARE = 0.7;

    private static final int FEW_UPDATES = 50;
    private static final int FEW_READS = 2000;

    /** One that takes more than this share is worth shortening. */
    private static final double BUSY_SHARE = 0.3;

    /** Under so many records for each partition, their number makes no difference to an epoch's time. */
    private static final int FEW_RECORDS = 10;

    private final LeaderContext context;
    private final ClusterState state;
    private final FailureDetector detector;
    private final Map<Peer, Long> reportNanos = new HashMap<>();
    private final Map<Peer, Long> eventsRead = new HashMap<>();
    private final Map<Peer, Long> firstRoundNanos = new LinkedHashMap<>();

    /** The reads of about the last two epochs. */
    private final Map<Peer, Long> reads = new HashMap<>();

    private final Speeds speeds;
    private final Map<Peer, Long> busyNanos = new HashMap<>();
    private long tickNanos;
    private boolean measured;
    private boolean late;
    private boolean busy;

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
        speeds.ticked(
                context.now() - tickNanos,
                state.members().stream().map(Member::peer).toList());
        busyNanos.clear();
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

    public void ran(Peer owner, long firstNanos, long allNanos) {
        firstRoundNanos.put(owner, firstNanos);
        busyNanos.put(owner, allNanos);
    }

    /**
     * @param gatherNanos for how long reports were awaited
     * @param epochNanos from the tick until all had prepared
     */
    public void committed(Map<Peer, ToController.Prepared> prepared, long gatherNanos, long epochNanos) {
        forget();
        measured = true;
        late = epochNanos > LATE_SHARE * state.intervalNanos();
        busy = epochNanos > BUSY_SHARE * state.intervalNanos();
        speeds.measure(efforts(prepared), state.intervalNanos(), busy);
        if (!late) return;
        double usualRecords = Math.max(1, median(prepared.entrySet().stream().mapToLong(this::records)));
        double usualUpdates =
                FEW_UPDATES + median(prepared.values().stream().mapToLong(ToController.Prepared::updates));
        double usualReads = FEW_READS + median(prepared.keySet().stream().mapToLong(this::reads));
        Map<Peer, Long> times = new HashMap<>();
        for (var report : prepared.entrySet()) {
            Peer owner = report.getKey();
            long nanos = firstRoundNanos.getOrDefault(owner, 0L) + reportNanos.getOrDefault(owner, gatherNanos);
            double requests = Math.max(report.getValue().updates() / usualUpdates, reads(owner) / usualReads);
            double load = Math.max(records(report) / usualRecords, requests);
            times.put(owner, (long) (nanos / Math.max(1, load)));
        }
        // A member that owns nothing counts as a usual owner. At zero, a few such would make every owner look late.
        long usual = median(times.values().stream().mapToLong(Long::longValue));
        for (Member member : state.participants())
            detector.note(member.peer(), HealthSignal.TASKS, times.getOrDefault(member.peer(), usual));
    }

    /**
     * Work is counted as the balancer counts it: 1 for a partition, and 1 on average for its records. An owner with a partition that
     * has more records than most owners is left out, since that task would be as slow on any other.
     */
    private Map<Peer, Speeds.Effort> efforts(Map<Peer, ToController.Prepared> prepared) {
        double all = prepared.values().stream()
                .mapToLong(report -> touched(report).getSum())
                .sum();
        double perPartition = FEW_RECORDS + all / state.partitions();
        Map<Peer, Speeds.Effort> efforts = new LinkedHashMap<>();
        prepared.forEach((owner, report) -> {
            LongSummaryStatistics records = touched(report);
            Long nanos = busyNanos.get(owner);
            if (nanos != null && records.getCount() > 0 && records.getMax() <= FEW_RECORDS + all / prepared.size())
                efforts.put(owner, new Speeds.Effort(records.getCount() + records.getSum() / perPartition, nanos));
        });
        return efforts;
    }

    private static LongSummaryStatistics touched(ToController.Prepared report) {
        return report.touched().stream()
                .mapToLong(ToController.Touched::records)
                .summaryStatistics();
    }

    /** Whether the last tick's epoch was long enough for a round of moves to make it late. */
    public boolean busy() {
        return busy;
    }

    /** Whether the last tick's epoch was late. */
    public boolean late() {
        return late;
    }

    private void forget() {
        late = false;
        busy = false;
        state.members().forEach(member -> detector.note(member.peer(), HealthSignal.TASKS, 0));
    }

    private long reads(Peer owner) {
        return reads.getOrDefault(owner, 0L);
    }

    private long records(Map.Entry<Peer, ToController.Prepared> report) {
        return eventsRead.getOrDefault(report.getKey(), 0L)
                + touched(report.getValue()).getSum();
    }

    private static long median(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted[sorted.length / 2];
    }
}
