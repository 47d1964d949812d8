package io.tidetable.bench.measure;

import io.tidetable.bench.check.Checker;
import io.tidetable.bench.check.Findings;
import io.tidetable.bench.load.Plan;
import io.tidetable.wire.Status;
import java.util.List;

/**
 * A run's figures and verdict. Rates and latencies leave the warm-up out; the answers are checked from its start.
 *
 * @param held whether every service level held and every answer was checked and right
 * @param misses why not, in words
 * @param worstWindow for each figure, its worst ten seconds
 * @param oldReads epochs read as fresh that lacked an event sent over two intervals earlier
 * @param readsByTenth read latency by the tenth of the interval, counted from each new epoch
 * @param timeline every second, those of the warm-up with negative numbers
 */
public record Report(
        double eventsPerS,
        double readsPerS,
        double updatesPerS,
        double readP99Ms,
        double updateP99Ms,
        double freshnessP99Ms,
        long wrongAnswers,
        boolean held,
        List<String> misses,
        Levels wholeRun,
        Window worstWindow,
        Requests requests,
        long longestEpochGapMs,
        Findings.Summary oldReads,
        Checker.Outcome check,
        Generator generator,
        Cluster cluster,
        Plan plan,
        List<Note> notes,
        List<Latency> readsByTenth,
        List<Second> timeline) {

    /** Whether every answer was checked and right, however slow. */
    public boolean allRight() {
        return wrongAnswers == 0 && check.gaps().count() == 0;
    }

    /** Something that a scenario did or saw, timed from the end of the warm-up. */
    public record Note(double second, String text) {}

    public record Levels(Latency read, Latency update, Latency readBack, Latency freshness) {}

    public record Window(double readP99Ms, double readP999Ms, double updateP99Ms, double freshnessP999Ms) {}

    public record Requests(long staleReads, long failedReads, long failedUpdates) {}

    /**
     * @param busiestShare the greatest part of its processors' time that a load process used
     * @param bottleneck whether the generator was late or busy enough to spoil the figures
     */
    public record Generator(Latency sendDelay, double busiestShare, boolean bottleneck) {}

    /**
     * @param everyPartitionCheckpointed whether no node ended with a checkpoint from before the measured seconds
     * @param medianTickToCommitMs of the last epochs of the run
     * @param checkpointsWritten with their bytes, during the run, by nodes that ran throughout
     */
    public record Cluster(
            int nodes,
            int partitions,
            int intervalMs,
            int modelSize,
            boolean everyPartitionCheckpointed,
            long checkpointsWritten,
            long checkpointBytes,
            Status.Counters counters,
            List<Status.HotKey> hotKeys,
            Costs costs,
            int medianTickToCommitMs) {}

    /**
     * @param lagMs the greatest age of an event that was due and not yet readable
     * @param backlog events due and not yet readable at the second's end
     * @param epochs new epochs seen
     */
    public record Second(
            int second,
            double readP50Ms,
            double readP99Ms,
            double readMaxMs,
            double updateP99Ms,
            double updateMaxMs,
            double readElsewhereP99Ms,
            double updateElsewhereP99Ms,
            double sendDelayP99Ms,
            long lagMs,
            long backlog,
            long epochs,
            Requests requests) {}
}
