package io.tidetable.engine.run;

import io.tidetable.core.port.EpochRun;
import io.tidetable.core.port.SourceClock;
import io.tidetable.engine.job.EventClock;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.job.Timing;
import io.tidetable.engine.table.RowEditor;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Partitioning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs what has fallen due in a partition, on one thread, after each round's input. Only a live epoch comes here. */
final class Timekeeper {
    final MadeRecords made;

    private final Plan plan;
    private final Timing timing;
    private final int partitions;
    private final BatchTimers batchTimers;
    private final List<Sequencer> sequencers;

    Timekeeper(CompiledProgram program, Editors editors, DeadLetters letters, MadeRecords.Folding folding) {
        plan = program.plan;
        timing = plan.timing();
        partitions = program.partitions;
        made = new MadeRecords(plan, editors, folding);
        batchTimers = new BatchTimers(timing, made);
        sequencers = timing.sequences().stream()
                .map(sequence -> new Sequencer(plan, sequence, made, letters))
                .toList();
    }

    void run(TaskState task, TaskTimers timers, int round) {
        made.fold(task, round); // A dead letter of a timer may have been sent again, and have failed again.
        if (round == 0) {
            long[] before = eventTimes(task);
            if (before.length > 0) tellClocks(task, timers.epoch.news.finished(), EventClock.Report.FINISHED);
            if (!timing.paused()) {
                if (before.length > 0) fireWithClocks(task, timers);
                else batchTimers.fire(task, timers);
            }
            long[] now = eventTimes(task);
            if (now.length > 0) announce(before, now, timers.epoch);
        }
        if (timing.paused()) return;
        for (Sequencer sequencer : sequencers) if (sequencer.round() == round) sequencer.run(task, timers);
        timers.epoch.fired.add(made.takeFired());
    }

    private void announce(long[] before, long[] now, EpochTimers epoch) {
        List<SourceClock> clocks = new ArrayList<>();
        for (int number = 0; number < now.length; number++) {
            Timing.Clock clock = timing.clocks().get(number);
            epoch.eventTimes.announce(number, before[number], now[number]);
            clocks.add(new SourceClock(clock.inlet(), now[number], clock.row().latenessMillis()));
        }
        epoch.clocks = clocks;
    }

    /** The clocks tick among the timers on batch time. The streams that they leave far ahead go to the controller. */
    private void fireWithClocks(TaskState task, TaskTimers timers) {
        for (Timing.Clock clock : timing.clocks())
            if (clock.row().endsOutage(rowOf(clock, task), task.timeMillis, timers.epoch.news.afterStop()))
                tellClocks(
                        task,
                        List.of(new EpochRun.StreamHash(clock.inlet(), EventClock.OUTAGE_STREAM)),
                        EventClock.Report.PROGRESS);
        tellClocks(task, timers.epoch.news.behind(), EventClock.Report.PROGRESS);
        List<Map<Long, Long>> streams = timing.clocks().stream()
                .map(clock -> clock.row().streamsIn(rowOf(clock, task)))
                .toList();
        batchTimers.fire(task, timers);
        List<EpochRun.StreamHash> ahead = new ArrayList<>();
        List<SlowestStreams.Clock> states = new ArrayList<>();
        for (int number = 0; number < streams.size(); number++) {
            Timing.Clock clock = timing.clocks().get(number);
            int source = clock.inlet();
            long time = clock.row().timeIn(rowOf(clock, task));
            if (clock.row().awaitsStart(rowOf(clock, task))) timers.epoch.eventTimes.announceStart(number);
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
        timers.epoch.slowest = SlowestStreams.of(timing.sequences(), states);
    }

    private RowEditor rowOf(Timing.Clock clock, TaskState task) {
        return made.row(task, plan.stages().get(clock.stage()).table(), StreamProgress.CLOCK_KEY);
    }

    /** Reports those streams without a time. As made-up records the reports get into lineage, so a replay moves the clock alike. */
    private void tellClocks(TaskState task, List<EpochRun.StreamHash> streams, EventClock.Report kind) {
        for (Timing.Clock clock : timing.clocks()) {
            Slots report = new Slots(plan.stages().get(clock.stage()).input());
            for (EpochRun.StreamHash stream : streams)
                if (stream.source() == clock.inlet())
                    made.add(clock.stageOf(kind), StreamProgress.fill(report, stream.stream(), EventClock.BACKLOG));
        }
        made.fold(task, 0);
    }

    /** By clock, if the task's partition holds the clocks' rows, which all have one key. Otherwise none. */
    private long[] eventTimes(TaskState task) {
        byte[] key = StreamProgress.CLOCK_KEY;
        if (timing.clocks().isEmpty()
                || Partitioning.ofHash(Partitioning.hash(key, 0, key.length), partitions) != task.partition.partition())
            return new long[0];
        return timing.clocks().stream()
                .mapToLong(clock -> clock.row().timeIn(rowOf(clock, task)))
                .toArray();
    }
}
