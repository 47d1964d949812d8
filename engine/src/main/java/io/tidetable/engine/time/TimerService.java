package io.tidetable.engine.time;

import io.tidetable.core.spi.engine.EpochRun;
import io.tidetable.core.spi.engine.WatermarkPosition;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.flow.StreamProgress;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.EpochTimers;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.task.TaskTimers;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.engine.watermark.TimeReport;
import io.tidetable.wire.Partitioning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs what has fallen due in a partition, on one thread, after each round's input. Only a live epoch comes here. */
public final class TimerService {
    public final MadeRecords made;

    private final Plan plan;
    private final Timing timing;
    private final int partitions;
    private final BatchTimers batchTimers;
    private final List<Sequencer> sequencers;

    public TimerService(Plan plan, int partitions, Editors editors, DeadLetters letters, MadeRecords.Folding folding) {
        this.plan = plan;
        timing = plan.timing();
        this.partitions = partitions;
        made = new MadeRecords(plan, editors, folding);

        batchTimers = new BatchTimers(timing, made);
        sequencers = timing.sequences().stream()
                .map(sequence -> new Sequencer(plan, sequence, made, letters))
                .toList();
    }

    public void run(TaskState task, TaskTimers timers, int round) {
        timers.startRound(round);

        if (round == 0) {
            if (holdsClocks(task)) startAddedClocks(task, timers.epoch.parentMillis);
            long[] before = watermarks(task);
            if (before.length > 0) tellClocks(task, timers.epoch.news.finished(), SourceWatermark.Report.FINISHED);
            if (!timing.paused()) {
                if (before.length > 0) fireWithClocks(task, timers);
                else batchTimers.fire(task, timers);
            }
            long[] now = watermarks(task);
            if (now.length > 0) announce(before, now, timers.epoch);
        }
        if (!timing.paused()) {
            for (Sequencer sequencer : sequencers) if (sequencer.round() == round) sequencer.run(task, timers);
            WindowTimers.fire(plan, round, task, timers, made);
            timers.epoch.fired.add(made.takeFired());
        } else if (round + 1 == plan.rounds()) leaveDue(task, timers);
    }

    /** P6: a pause makes no work less due. */
    private void leaveDue(TaskState task, TaskTimers timers) {
        batchTimers.leaveDue(task, timers);
        for (Timing.Sequence sequence : timing.sequences())
            for (Timing.Timer timer : sequence.allTimers())
                timers.leaveDue(timer, timers.epoch.watermarks.reached(sequence));
        for (Timing.Window window : timing.windows())
            timers.leaveDue(window.timer(), WindowTimers.timeOf(window, task, timers));
    }

    private void announce(long[] before, long[] now, EpochTimers epoch) {
        List<WatermarkPosition> clocks = new ArrayList<>();
        for (int number = 0; number < now.length; number++) {
            Timing.Clock clock = timing.clocks().get(number);
            epoch.watermarks.announce(number, before[number], now[number]);
            clocks.add(new WatermarkPosition(
                    clock.inlet(), now[number], clock.row().latenessMillis()));
        }
        epoch.clocks = clocks;
    }

    /** The clocks tick among the timers on batch time. The streams that they leave far ahead go to the controller. */
    private void fireWithClocks(TaskState task, TaskTimers timers) {
        long intervalMillis = timers.epoch.intervalMillis;
        for (Timing.Clock clock : timing.clocks()) {
            if (clock.row()
                    .endsOutage(rowOf(clock, task), task.timeMillis, intervalMillis, timers.epoch.news.afterStop()))
                tellClocks(
                        task,
                        List.of(new EpochRun.StreamHash(clock.inlet(), SourceWatermark.OUTAGE_STREAM)),
                        SourceWatermark.Report.PROGRESS);
            clock.row()
                    .gapReport(rowOf(clock, task), task.timeMillis, intervalMillis)
                    .ifPresent(gap -> tell(task, clock, gap));
        }
        tellClocks(task, timers.epoch.news.behind(), SourceWatermark.Report.PROGRESS);
        List<Map<Long, Long>> streams = timing.clocks().stream()
                .map(clock -> clock.row().streamsIn(rowOf(clock, task)))
                .toList();
        batchTimers.fire(task, timers);
        List<EpochRun.StreamHash> ahead = new ArrayList<>();
        List<SlowestStreams.Clock> states = new ArrayList<>();
        List<EpochRun.ContestedJump> contested = new ArrayList<>();
        for (int number = 0; number < streams.size(); number++) {
            Timing.Clock clock = timing.clocks().get(number);
            int source = clock.inlet();
            long time = clock.row().timeIn(rowOf(clock, task));
            if (clock.row().awaitsStart(rowOf(clock, task))) timers.epoch.watermarks.announceStart(number);
            if (clock.row().leftBehind(rowOf(clock, task)).isPresent()) timers.epoch.doubtJump.add(clock.source());
            clock.row()
                    .contestedIn(rowOf(clock, task))
                    .forEach((stream, millis) ->
                            contested.add(new EpochRun.ContestedJump(new EpochRun.StreamHash(source, stream), millis)));
            states.add(new SlowestStreams.Clock(
                    source,
                    streams.get(number),
                    time + clock.row().latenessMillis(),
                    clock.row().awaitsInput(rowOf(clock, task))));
            // Only an event ends that wait, and a stream that is pushed back on could never give one.
            if (clock.row().awaitsInput(rowOf(clock, task))) continue;
            streams.get(number).forEach((stream, newest) -> {
                if (clock.row().isAhead(newest, time)) ahead.add(new EpochRun.StreamHash(source, stream));
            });
        }
        timers.epoch.ahead = ahead;
        timers.epoch.contested = contested;
        timers.epoch.slowest = SlowestStreams.of(timing.sequences(), states);
    }

    private RowEditor rowOf(Timing.Clock clock, TaskState task) {
        return made.row(task, plan.stages().get(clock.stage()).table(), StreamProgress.CLOCK_KEY);
    }

    /** Reports those streams without a time. As made-up records the reports get into lineage, so a replay moves the clock alike. */
    private void tellClocks(TaskState task, List<EpochRun.StreamHash> streams, SourceWatermark.Report kind) {
        for (Timing.Clock clock : timing.clocks()) {
            Slots report = new Slots(plan.stages().get(clock.stage()).input());
            for (EpochRun.StreamHash stream : streams)
                if (stream.source() == clock.inlet())
                    made.add(
                            clock.stageOf(kind), StreamProgress.fill(report, stream.stream(), SourceWatermark.BACKLOG));
        }
        made.fold(task, 0);
    }

    /** In the first epoch after their deploy; see {@link AddedClocks}. One may have been added after another, with no epoch between. */
    private void startAddedClocks(TaskState task, long parentMillis) {
        for (boolean moved = true; moved; ) {
            moved = false;
            for (Timing.Clock clock : timing.clocks())
                for (Timing.Addition addition : clock.additions())
                    if (parentMillis <= addition.sinceMillis()) moved |= start(task, clock, addition);
        }
    }

    private boolean start(TaskState task, Timing.Clock clock, Timing.Addition addition) {
        long reached = addition.earlier().stream()
                .mapToLong(time ->
                        made.row(task, time.table(), StreamProgress.CLOCK_KEY).integerAt(time.field()))
                .min()
                .orElseThrow();
        long before = clock.row().timeIn(rowOf(clock, task));
        if (reached <= before) return false;
        tell(task, clock, TimeReport.START.of(reached));
        return clock.row().timeIn(rowOf(clock, task)) > before;
    }

    /** Gives the clock a {@link TimeReport} that comes from no stream. */
    private void tell(TaskState task, Timing.Clock clock, long timeReport) {
        Slots report = new Slots(plan.stages().get(clock.stage()).input());
        made.add(clock.stageOf(SourceWatermark.Report.PROGRESS), StreamProgress.fill(report, 0, timeReport));
        made.fold(task, 0);
    }

    /** The clocks' rows all have one key. */
    private boolean holdsClocks(TaskState task) {
        byte[] key = StreamProgress.CLOCK_KEY;
        return !timing.clocks().isEmpty()
                && Partitioning.ofHash(Partitioning.hash(key, 0, key.length), partitions) == task.partition.partition();
    }

    /** By clock, if the task's partition holds the clocks' rows. Otherwise none. */
    private long[] watermarks(TaskState task) {
        if (!holdsClocks(task)) return new long[0];
        return timing.clocks().stream()
                .mapToLong(clock -> clock.row().timeIn(rowOf(clock, task)))
                .toArray();
    }
}
