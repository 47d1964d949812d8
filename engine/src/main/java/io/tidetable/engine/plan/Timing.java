package io.tidetable.engine.plan;

import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.wire.TimerDates;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of a {@link Plan} that runs on time. Its stages are ordinary ones, whose records an owner makes up when they are due.
 *
 * @param paused whether nothing falls due
 * @param deployedMillis as {@link TimerDates#deployed}
 * @param gap that of the cluster's restore, if it had one
 * @param timers all of them, by number
 * @param retries one for each of the job's own timers, and under the revised rules for each window's, in the order of their stages
 * @param clocks the sources' watermarks, by number
 */
public record Timing(
        boolean paused,
        long deployedMillis,
        TimerDates.Gap gap,
        List<Timer> timers,
        List<Retry> retries,
        List<Clock> clocks,
        List<Sequence> sequences,
        List<Window> windows,
        List<Dropped> dropped) {
    /** The positions of the fields in the record of a timer's stage. Only the lineage of 0.8.0 and earlier has firings that cancel. */
    public static final int KEY = 0, TIME = 1, CANCELS = 2;

    /** The position of the stream in a record for a clock's stage, which starts with a key and a time too. */
    public static final int STREAM = 2;

    /**
     * @param field its position in the table
     * @param builtIn whether it serves a clock or a sequence, and is none of the job's own
     * @param sinceMillis as {@link TimerDates} has it
     */
    public record Timer(
            int number, int table, int field, int stage, boolean inEventTime, boolean builtIn, long sinceMillis) {
        /** The order of timers that are due at one time. It is the catalog's, since nodes may declare them in different ones. */
        public static final Comparator<Timer> IN_TURN =
                Comparator.comparingInt(Timer::table).thenComparingInt(Timer::field);

        /** Whether its row outlives its deadline until it has fired, if it is set for a time before that deadline. */
        public boolean keepsRow() {
            return !builtIn;
        }
    }

    /**
     * The stages that deal with the failed firings of one timer. All take the record of a firing.
     *
     * @param timer its number
     * @param firing the id of the timer's own stage
     * @param marking the id of the stage that leaves a {@link io.tidetable.wire.timer.FailureMark}
     */
    public record Retry(int timer, int firing, int marking) {
        public static final int STAGES = 4;

        /** The stage that fires again if the mark is still there, and no fold has read it. */
        public int ifMarked() {
            return marking + 1;
        }

        /** The stage that fires again if the row exists and its timer is 0. It is for a firing that left no mark. */
        public int ifCleared() {
            return marking + 2;
        }

        /** The stage that fires again if the mark is still there, even if a fold has read it. */
        public int ifMarkedOrRead() {
            return marking + 3;
        }
    }

    /**
     * @param inlet the number of its source
     * @param stage the stage that the catalog knows. It takes the reports in the lineage of 0.6.0 and earlier.
     * @param firstReportStage the first of the stages that take reports now, one for each kind
     * @param additions the deploys that have added it to running tables
     */
    public record Clock(
            SourceWatermark row, String source, int inlet, int stage, int firstReportStage, List<Addition> additions) {
        public int stageOf(SourceWatermark.Report kind) {
            return firstReportStage + kind.ordinal();
        }
    }

    /**
     * @param sinceMillis the batch time of the last epoch before the deploy
     * @param earlier where the watermarks lie by which the table had gone until then
     */
    public record Addition(long sinceMillis, List<TimeField> earlier) {}

    /** @param field its position in the table */
    public record TimeField(int table, int field) {}

    /**
     * A stage in event time.
     *
     * @param number its place among the job's, as this node has declared them
     * @param holding the stage that takes the records as they arrive
     * @param stage folds the records, when their turn has come
     * @param release is due when a key's earliest waiting record is, and its stage drops those that have been folded
     */
    public record Waiting(int number, int clock, int holding, int stage, Timer release) {}

    /**
     * A table's stages and timers in event time, which a key's row goes through in the order of their times.
     *
     * @param number its place among the job's, which is the same on every node
     * @param feeders the numbers of the earlier sequences whose records and timers can lead to a record for this one
     * @param upstreamClocks the clocks of the feeders, and of the sources whose events can lead to a record for this one
     * @param lagMillis by how much the times of the records that it passes on may lie behind its own time, as a join's do
     */
    public record Sequence(
            int number,
            int round,
            int table,
            List<Waiting> stages,
            List<Timer> timers,
            List<Integer> feeders,
            List<Integer> upstreamClocks,
            long lagMillis) {
        public boolean isJoin() {
            return lagMillis > 0;
        }

        /** The numbers of all clocks that it waits for. */
        public IntStream clocks() {
            return IntStream.concat(
                            stages.stream().mapToInt(Waiting::clock),
                            upstreamClocks.stream().mapToInt(Integer::intValue))
                    .distinct();
        }

        /** With those that are due when a waiting record is. */
        public List<Timer> allTimers() {
            return Stream.concat(stages.stream().map(Waiting::release), timers.stream())
                    .toList();
        }
    }

    /**
     * A window's timer, which is due when a key's values may have changed. It is not among the timers of a {@link Sequence}.
     *
     * @param sequence the one whose time is the window's. It has none in batch time.
     */
    public record Window(Timer timer, int round, Optional<Sequence> sequence) {}

    /** The table where records waited for a stage in event time that an earlier job had, and this one lacks. */
    public record Dropped(int table, String name) {}

    /** Whether some stage in event time waits for the clock of that number. */
    public boolean awaits(int clock) {
        return sequences.stream().flatMapToInt(Sequence::clocks).anyMatch(awaited -> awaited == clock);
    }

    public boolean unused() {
        return timers.isEmpty();
    }
}
