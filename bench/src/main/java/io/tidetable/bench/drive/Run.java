package io.tidetable.bench.drive;

import io.tidetable.bench.check.Evidence;
import io.tidetable.bench.check.Findings;
import io.tidetable.bench.load.Plan;
import io.tidetable.bench.load.Target;
import io.tidetable.bench.load.Workload;
import io.tidetable.bench.measure.EpochWatch;
import io.tidetable.bench.measure.Meter;
import io.tidetable.client.Row;
import io.tidetable.client.RowKey;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Reply;
import java.util.BitSet;
import java.util.Collection;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What all clients of one share have in common during a run: what to send, and where to record what they get. */
public final class Run {
    final Workload workload;
    final int share;
    final long startMillis;
    final int intervalMillis;
    final RunClock clock;
    final Meter meter;
    final EpochWatch watch = new EpochWatch();
    final Findings brokenPromises = new Findings();
    final Collection<Evidence.Sample> samples = new ConcurrentLinkedQueue<>();
    final AtomicLongArray committedEvents;
    final long[] stamps;
    final long[] positions;
    private final int partitions;
    private volatile @Nullable BitSet struck;

    /** @param startMillis the start by the wall clock, common to all shares; it only names streams and dates events */
    public Run(Workload workload, int share, long startMillis, Reply.ClusterMap map, RunClock clock) {
        this.workload = workload;
        this.share = share;
        this.startMillis = startMillis;
        this.intervalMillis = map.intervalMillis();
        this.partitions = map.owners().size();
        this.clock = clock;
        committedEvents = new AtomicLongArray(workload.plan().clients().streams());
        meter = new Meter(workload.plan().totalSeconds());
        stamps = new long[(int) workload.plan().updateSchedule().total()];
        positions = new long[stamps.length];
    }

    public Workload workload() {
        return workload;
    }

    public Plan plan() {
        return workload.plan();
    }

    public RunClock clock() {
        return clock;
    }

    public Meter meter() {
        return meter;
    }

    public EpochWatch watch() {
        return watch;
    }

    public long committedEvents() {
        return LongStream.of(committedByStream()).sum();
    }

    public long[] committedByStream() {
        return IntStream.range(0, committedEvents.length())
                .mapToLong(committedEvents::get)
                .toArray();
    }

    /** From now on, requests for all other partitions are also timed apart, to show that a fault stays in its place. */
    public void setStruck(BitSet struckPartitions) {
        struck = struckPartitions;
    }

    /** Keeps a read's answer for the check. */
    public void sample(Target target, long epoch, @Nullable Row row) {
        samples.add(Rows.sample(target, epoch, row));
    }

    boolean isElsewhere(RowKey row) {
        BitSet known = struck;
        return known != null
                && !known.get(Partitioning.ofHash(Partitioning.hash(row.key(), 0, row.key().length), partitions));
    }

    long endNanos() {
        return TimeUnit.SECONDS.toNanos(plan().totalSeconds());
    }
}
