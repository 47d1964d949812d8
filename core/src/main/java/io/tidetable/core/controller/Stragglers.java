package io.tidetable.core.controller;

import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.port.Peer;
import io.tidetable.core.state.ClusterState;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Tells a slow machine from a busy one, and keeps a running mean of each partition's records. */
final class Stragglers {
    /** An owner's lateness in the last ten epochs is kept, as one bit each. */
    private static final int WINDOW = (1 << 10) - 1;

    private static final int STRIKES = 3;
    private static final int FEW_UPDATES = 50;
    /** Heat that moves on within seconds is gone before a partition could follow it, so only lasting heat counts. */
    private static final double SMOOTHING = 0.01;

    private final Office office;
    private final Map<Peer, Long> reportNanos = new HashMap<>();
    private final Map<Peer, Long> eventsRead = new HashMap<>();
    private final Map<Peer, Long> firstRoundNanos = new LinkedHashMap<>();
    private final Map<Peer, Integer> lateness = new HashMap<>();
    private final Sidelines sidelines;
    private final Standby standby;
    private long lateEpochNanos;
    private double[] records = {};

    Stragglers(Office office, Sidelines sidelines, Standby standby) {
        this.standby = standby;
        this.sidelines = sidelines;
        this.office = office;
        lateEpochNanos = Lease.never(office.now());
    }

    void ticked() {
        reportNanos.clear();
        eventsRead.clear();
        firstRoundNanos.clear();
    }

    void reported(Peer member, ToController.Report report, long nanos) {
        reportNanos.put(member, nanos);
        eventsRead.put(
                member,
                report.ranges().stream().mapToLong(ToController.Range::events).sum());
    }

    void ran(Peer owner, long nanos) {
        firstRoundNanos.put(owner, nanos);
    }

    /**
     * @param gatherNanos for how long reports were awaited
     * @param epochNanos from the tick until all had prepared
     */
    void committed(Map<Peer, ToController.Prepared> prepared, long gatherNanos, long epochNanos) {
        ClusterState state = office.state();
        if (records.length == 0) records = new double[state.partitions()];
        for (int partition = 0; partition < records.length; partition++) records[partition] *= 1 - SMOOTHING;
        Map<Peer, Long> recordsOf = new HashMap<>();
        prepared.forEach((owner, report) -> {
            report.touched().forEach(touched -> records[touched.partition()] += SMOOTHING * touched.records());
            recordsOf.put(
                    owner,
                    report.touched().stream()
                                    .mapToLong(ToController.Touched::records)
                                    .sum()
                            + eventsRead.getOrDefault(owner, 0L));
        });
        lateness.keySet().retainAll(firstRoundNanos.keySet());
        // These two steps wait for no other owner, so their times show who is slow.
        Map<Peer, Long> ownNanos = new LinkedHashMap<>();
        firstRoundNanos.forEach(
                (owner, nanos) -> ownNanos.put(owner, nanos + reportNanos.getOrDefault(owner, gatherNanos)));

        long usualNanos = slowestKept(ownNanos.values());
        boolean lateEpoch = epochNanos > state.intervalNanos() * 7 / 10;
        if (lateEpoch) lateEpochNanos = office.now();
        double usualRecords = Math.max(1, median(recordsOf.values()));
        double usualUpdates = FEW_UPDATES
                + median(prepared.values().stream()
                        .map(ToController.Prepared::updates)
                        .toList());
        // Copying makes its senders and receivers late, and taking one of them out would start more of it.
        boolean copying = IntStream.range(0, state.partitions())
                .anyMatch(partition -> !state.placement(partition).fullyCopied());
        long lateNanos = copying ? 2 * state.intervalNanos() : state.intervalNanos() / 3;
        ownNanos.forEach((owner, nanos) -> {
            // A copy of a hot task is as slow as the original, so more records excuse more time. So do more updates: a
            // key that draws them draws reads too, which workers yield to.
            double excuse = Math.max(1, recordsOf.getOrDefault(owner, 0L) / usualRecords);
            excuse =
                    Math.max(excuse, Objects.requireNonNull(prepared.get(owner)).updates() / usualUpdates);
            // Shadows make its heirs slower, and so would hide it.
            boolean warned = standby.warned(owner);
            boolean late = lateEpoch && nanos > lateNanos && nanos > (warned ? 2 : 3) * excuse * usualNanos;
            int history = (lateness.getOrDefault(owner, 0) << 1 | (late ? 1 : 0)) & WINDOW;
            lateness.put(owner, history);
            if (!late || !sidelines.maySidelineLate()) return;
            if (warned && Integer.bitCount(history) > STRIKES) sidelines.late(owner.name());
            else if (Integer.bitCount(history) >= STRIKES) standby.shadow(owner);
        });
    }

    /** Whether one of the last few epochs was late. */
    boolean pressed() {
        return office.now() - lateEpochNanos < 2 * office.state().intervalNanos();
    }

    /** Only a few nodes can be taken out, and the slowest of the rest then set the pace. Of five nodes this is the median. */
    private static long slowestKept(Collection<Long> nanos) {
        int kept = nanos.size() - Sidelines.mostOut(nanos.size()) - 1;
        return nanos.stream().sorted().skip(Math.max(0, kept - 1)).findFirst().orElse(0L);
    }

    private static long median(Collection<Long> values) {
        return values.stream().sorted().skip(values.size() / 2).findFirst().orElse(0L);
    }

    /** Each partition's cost as an owner's load: 1 for its rows, and 1 on average for its records. */
    double[] costs() {
        int partitions = office.state().partitions();
        double mean = Arrays.stream(records).sum() / partitions;
        // Under a few records an epoch, counts are noise and cost nothing.
        return IntStream.range(0, partitions)
                .mapToDouble(p -> 1 + (records.length == 0 ? 0 : records[p] / (mean + 10)))
                .toArray();
    }
}
