package io.tidetable.engine.watermark;

import java.util.List;
import java.util.Optional;

/**
 * The reports to a {@link SourceWatermark} that say more than a stream's newest time. Each kind has a range of numbers of its own, far
 * below the {@linkplain SourceWatermark#offer offer} of any time that a calendar shows. Lineage holds those numbers, so the order is fixed.
 */
public enum TimeReport {
    /**
     * A time to which a stream has leapt at the end of a read task. It counts at once, unless the stream has a backlog. Its next events
     * then show whether the gap was real or the date was wrong.
     */
    LEAP,

    /** Each read task that reports no runs gives this or a {@link #LONE_END}. It has the task's first time if its events cover no more than the lateness, and else 0. */
    LONE,

    /** A Kafka partition's time, before there were {@linkplain #RUN runs}. Only lineage still has these three. */
    SHARED_TIME,

    SHARED_OFFER,
    SHARED_LEAP,

    /** As {@link #LONE}, for the events after the last jump within a task. It follows the reports of the events before those. */
    LONE_END,

    /** The first time of a run: some records of a Kafka partition that have no jump between them. See {@link PartitionJumps}. */
    RUN,

    /** The newest time of the partition's last run. */
    RUN_TIME,

    /** The same, but it counts only if it is not in the future. */
    RUN_OFFER,

    /** The newest of all times in the partition's last run. It never counts, but shows the return of a run that begins with stragglers. */
    RUN_END,

    /** The usual time of some records of a partition's read task, which vote together. See {@link ContestedJumps}. */
    GROUP,

    /** In place of a time, how many records the partition's last group has. */
    GROUP_SIZE,

    /** The oldest of a partition's dates that count as nothing, since they lie after their timestamps. The partition is not silent. */
    UNCOUNTED,

    /** The time that a table had reached when a deploy made it wait for this clock too. It comes from no stream. */
    START,

    /** The cluster has stood still since the last tick. In place of a time, how much of the gap counts as silence. */
    GAP;

    private static final List<TimeReport> ALL = List.of(values());
    private static final long MAX_TIME = 1L << 50;

    @SuppressWarnings("EnumOrdinal")
    private final long zero = -(3L << 61) - ordinal() * 2L * MAX_TIME;

    public long of(long time) {
        return zero + Math.min(time, MAX_TIME);
    }

    long timeIn(long report) {
        return report - zero;
    }

    boolean isKindOf(long report) {
        return report >= zero && report <= zero + MAX_TIME;
    }

    static Optional<TimeReport> kindOf(long report) {
        for (TimeReport kind : ALL) if (kind.isKindOf(report)) return Optional.of(kind);
        return Optional.empty();
    }
}
