package io.tidetable.engine.job;

import java.util.List;

/**
 * The part of a {@link Plan} that runs on time. Its stages are ordinary ones, whose records an owner makes up when they are due.
 *
 * @param paused whether nothing falls due
 * @param timers all of them, by number
 * @param clocks the sources' event times, by number
 */
public record Timing(
        boolean paused, List<Timer> timers, List<Clock> clocks, List<Sequence> sequences, List<Dropped> dropped) {
    /** The positions of the fields in the record of a timer's stage. A firing that failed is sent again as a cancellation. */
    public static final int KEY = 0, TIME = 1, CANCELS = 2;

    /** The position of the stream in a record for a clock's stage, which starts with a key and a time too. */
    public static final int STREAM = 2;

    /**
     * @param field its position in the table
     * @param builtIn whether it serves a clock or a sequence, and is none of the job's own
     */
    public record Timer(int number, int table, int field, int stage, boolean inEventTime, boolean builtIn) {}

    /** @param stage takes each read task's newest time */
    public record Clock(EventClock row, String source, int stage) {}

    /**
     * A stage in event time.
     *
     * @param stage folds the records, when their turn has come
     * @param release is due when a key's earliest waiting record is, and its stage drops those that have been folded
     * @param timers those of the stage's table that run on event time
     */
    public record Sequence(int clock, int stage, HeldRecords held, Timer release, List<Timer> timers) {}

    /** The table where records waited for a stage in event time that an earlier job had, and this one lacks. */
    public record Dropped(int table, String name) {}

    public boolean unused() {
        return timers.isEmpty();
    }
}
