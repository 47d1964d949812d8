package io.tidetable.engine.time;

import io.tidetable.engine.buffer.EventTimeBufferQueue;
import io.tidetable.engine.buffer.EventTimeBufferQueue.Held;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.EventTimeBuffer;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Firing;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.task.TaskTimers;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a table's stages in event time, on one thread. For each key it takes their waiting records and the timers in the
 * order of their times, up to the clock. So what a key's row goes through does not depend on how the input fell into epochs.
 */
final class Sequencer {
    /** One stage's waiting records for the key in hand. */
    private static final class Line {
        final Timing.Waiting waiting;
        final EventTimeBufferQueue queue;
        final long timer;
        int folded;

        Line(Timing.Waiting waiting, RowEditor row) {
            this.waiting = waiting;
            timer = row.integerAt(waiting.release().field());
            queue = new EventTimeBufferQueue(row);
        }

        /** A timer that a client has set too early would stay due for good, and hold back the later stages. */
        boolean needsRelease() {
            return folded > 0 || timer != (queue.isEmpty() ? 0 : EventTimeBuffer.timerFor(queue.nextTime()));
        }
    }

    private final Plan plan;
    private final Timing.Sequence sequence;
    private final MadeRecords made;
    private final DeadLetters letters;
    private final Slots[] records;
    private final Buffer packed = new Buffer();
    private final Buffer keyBytes = new Buffer();

    Sequencer(Plan plan, Timing.Sequence sequence, MadeRecords made, DeadLetters letters) {
        this.plan = plan;
        this.sequence = sequence;
        this.made = made;
        this.letters = letters;
        records = new Slots[plan.stages().size()];
        // A record that waits has been acknowledged, so a later job's rules for events do not apply to it.
        for (Timing.Waiting waiting : sequence.stages())
            records[waiting.stage()] =
                    new Slots(plan.stages().get(waiting.stage()).input().withoutRules());
    }

    int round() {
        return sequence.round();
    }

    void run(TaskState task, TaskTimers timers) {
        long now = timers.epoch.watermarks.reached(sequence);
        List<Timing.Timer> all = sequence.allTimers();
        List<Firing> due = new ArrayList<>();
        for (Timing.Timer timer : all) timers.takeDue(timer, now, due);
        // Each record that the task has held is one more to fold, and may set a timer.
        timers.renew(2 * task.records);
        boolean inBudget = true;
        for (int i = 0; i < due.size(); i++) {
            if (i % ProbeBatch.SIZE == 0) warm(task, due.subList(i, Math.min(due.size(), i + ProbeBatch.SIZE)));
            Firing taken = due.get(i);
            inBudget = inBudget && catchUp(task, timers, taken.key(), now);
            long left = timers.putBack(taken, made.row(task, taken.timer().table(), taken.key()));
            if (left != 0 && left <= now) timers.epoch.leftOver(now - Math.max(0, left));
        }
        timers.epoch.watermarks.owes(sequence, timers.earliestBefore(all), timers.earliest(all));
        for (Timing.Waiting waiting : sequence.stages())
            timers.epoch.waitingBytes.add(
                    task.partition.rowBytes(waiting.release().table()));
    }

    /** The keys are folded one by one, so their rows are fetched beforehand. */
    private void warm(TaskState task, List<Firing> firings) {
        List<byte[]> keys = firings.stream().map(Firing::key).toList();
        task.partition.warmRows(sequence.table(), keys);
        for (Timing.Waiting waiting : sequence.stages())
            task.partition.warmRows(waiting.release().table(), keys);
    }

    /** Returns false if the budget ran out first. A timer goes before a record of the same time. */
    private boolean catchUp(TaskState task, TaskTimers timers, byte[] key, long now) {
        List<Line> lines = new ArrayList<>(sequence.stages().size());
        for (Timing.Waiting waiting : sequence.stages())
            lines.add(new Line(waiting, made.row(task, waiting.release().table(), key)));
        long keyAt = keyBytes.fill(key, 0, key.length);
        boolean inBudget = true;
        while (true) {
            Line line = earliestLine(lines, now);
            Firing firing = sequence.timers().isEmpty()
                    ? null
                    : Firing.earliest(
                            sequence.timers(),
                            key,
                            made.row(task, sequence.table(), key),
                            line == null ? now : line.queue.nextTime());
            if (firing == null && line == null) break;
            inBudget = timers.step() && timers.epoch.sequenced.take(task.partition.partition());
            if (!inBudget) break;
            if (firing != null) made.addFiring(firing.timer(), key, firing.time());
            else if (line != null) add(line, keyAt, key.length);
            // A fold may move a timer. Without any, the records can be folded together.
            if (!sequence.timers().isEmpty()) made.fold(task, round());
        }
        for (Line line : lines) if (line.needsRelease()) made.addFiring(line.waiting.release(), key, line.folded);
        made.fold(task, round());
        return inBudget;
    }

    /**
     * Records of one time go stage by stage. More of just the clock's time may yet come for the first stage, so the others
     * wait until the clock has passed theirs.
     */
    private static @Nullable Line earliestLine(List<Line> lines, long now) {
        Line earliest = null;
        long latest = now;
        for (Line line : lines) {
            if (!line.queue.isEmpty() && line.queue.nextTime() <= latest) {
                if (earliest == null || line.queue.nextTime() < earliest.queue.nextTime()) earliest = line;
            }
            latest = now - 1;
        }
        return earliest;
    }

    /** The record may be of an earlier job, or a client may have written over it. */
    private void add(Line line, long key, int keyLength) {
        Plan.Stage stage = plan.stages().get(line.waiting.stage());
        Slots record = records[stage.id()];
        Held held = line.queue.take();
        line.folded++;
        long at = packed.fill(held.bytes(), held.from(), held.length());
        try {
            record.decodeChecked(at, at + held.length());
            if (record.length(stage.key()) != keyLength || !Memory.equal(record.address(stage.key()), key, keyLength))
                throw new MalformedException("the record waited under another key than its own");
            made.add(stage.id(), record);
        } catch (MalformedException e) {
            String cause = DeadLetters.describe(e);
            made.add(
                    Plan.DEAD_LETTER_STAGE,
                    letters.of(cause, stage.name(), stage.retrySource(), held.bytes(), held.from(), held.length()));
        }
    }
}
