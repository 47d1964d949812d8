package io.tidetable.engine.run;

import io.tidetable.core.port.EpochRun;
import io.tidetable.engine.job.EventClock;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.job.Timing;
import io.tidetable.engine.tuple.Slots;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Finds the newest event time in one thread's read task, and reports it to the source's {@link EventClock}. Times in the
 * future count only if there is no other, since one of them in a backlog would make the rest of it late. A read task has
 * no batch time, so this machine's calendar judges that. If it is wrong, the report is still the time of one of the events.
 */
final class StreamProgress {
    static final byte[] CLOCK_KEY = EventClock.KEY.getBytes(StandardCharsets.UTF_8);

    private static final int NO_CLOCK = -1;

    private final List<Plan.Stage> stages;
    private final List<Slots> reports;

    /** A read task has one source, and so one clock at most. */
    private int clock = NO_CLOCK;

    private long calendarMillis;
    private long newest;
    private long newestPast;

    StreamProgress(Plan plan) {
        stages = plan.timing().clocks().stream()
                .map(each -> plan.stages().get(each.stage()))
                .toList();
        reports = stages.stream().map(stage -> new Slots(stage.input())).toList();
    }

    void saw(int clock, long time) {
        if (this.clock == NO_CLOCK) calendarMillis = System.currentTimeMillis();
        this.clock = clock;
        if (time <= calendarMillis) newestPast = Math.max(newestPast, time);
        newest = Math.max(newest, time);
    }

    /** At the end of a read task. */
    void report(String stream, Shuffle shuffle) {
        if (clock == NO_CLOCK) return;
        long time = newestPast > 0 ? newestPast : newest;
        shuffle.send(stages.get(clock), fill(reports.get(clock), EpochRun.StreamHash.hash(stream), time));
        clock = NO_CLOCK;
        newest = newestPast = 0;
    }

    /** Makes a record for a clock's stage. */
    static Slots fill(Slots report, long stream, long time) {
        report.clear();
        report.setRun(report.shape().slot(Timing.KEY), CLOCK_KEY, 0, CLOCK_KEY.length);
        report.setNumber(report.shape().slot(Timing.TIME), time);
        report.setNumber(report.shape().slot(Timing.STREAM), stream);
        return report;
    }
}
