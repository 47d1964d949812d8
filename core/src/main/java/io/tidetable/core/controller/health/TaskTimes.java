package io.tidetable.core.controller.health;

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
 * on any other node, so an owner with more records than most is allowed more time. So is one with more updates, since a
 * key that draws them draws reads too, and workers yield to reads.
 */
public final class TaskTimes {
    /** An epoch that takes more than this share of an interval leaves too little slack. */
    private static final double LATE_SHARE = 0.7;

    private static final int FEW_UPDATES = 50;

    private final ClusterState state;
    private final FailureDetector detector;
    private final Map<Peer, Long> reportNanos = new HashMap<>();
    private final Map<Peer, Long> eventsRead = new HashMap<>();
    private final Map<Peer, Long> firstRoundNanos = new LinkedHashMap<>();
    private boolean measured;
    private boolean late;

    public TaskTimes(ClusterState state, FailureDetector detector) {
        this.state = state;
        this.detector = detector;
    }

    public void ticked() {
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
        Map<Peer, Long> times = new HashMap<>();
        for (var report : prepared.entrySet()) {
            Peer owner = report.getKey();
            long nanos = firstRoundNanos.getOrDefault(owner, 0L) + reportNanos.getOrDefault(owner, gatherNanos);
            double load =
                    Math.max(records(report) / usualRecords, report.getValue().updates() / usualUpdates);
            times.put(owner, (long) (nanos / Math.max(1, load)));
        }
        // A member that owns nothing counts as a usual owner. At zero, a few such would make every owner look late.
        long usual = median(times.values().stream().mapToLong(Long::longValue));
        for (Member member : state.participants())
            detector.note(member.peer(), HealthSignal.TASKS, times.getOrDefault(member.peer(), usual));
    }

    /** Whether the last tick's epoch was late. */
    public boolean late() {
        return late;
    }

    private void forget() {
        late = false;
        state.members().forEach(member -> detector.note(member.peer(), HealthSignal.TASKS, 0));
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
