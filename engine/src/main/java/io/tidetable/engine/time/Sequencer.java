package io.tidetable.engine.time;

import io.tidetable.engine.buffer.EventTimeBufferQueue;
import io.tidetable.engine.buffer.EventTimeBufferQueue.Held;
import io.tidetable.engine.deadletter.DeadLetters;
import io.tidetable.engine.definition.EventTimeBuffer;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.ProbeBatch;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Firing;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.task.TaskTimers;
import io.tidetable.engine.tuple.ReplacedFields;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.codec.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a table's stages in event time, on one thread. For each key it takes their waiting records and the timers in the
 * order of their times, up to the clock. So what a key's row goes through does not depend on how the input fell into epochs.
 */
final class Sequencer {
    /** One stage's waiting records for one key. */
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

    private record DueKey(byte[] name, Line[] lines) {}

    private enum Progress {
        STEPPED,
        FINISHED,
        OUT_OF_BUDGET
    }

    private final Plan plan;
    private final Timing.Sequence sequence;
    /** Those that fire in turn with a key's records: the job's own, or that of the window whose cells the records are. */
    private final List<Timing.Timer> inTurn;
    /** Whether they fire for the latest time that they can, as a window's does if nothing watches its steps. */
    private final boolean skipsAhead;

    private final MadeRecords made;
    private final DeadLetters letters;
    private final Slots[] records;
    private final Buffer packed = new Buffer();
    private final Buffer keyBytes = new Buffer();
    private final List<Firing> firings = new ArrayList<>();

    Sequencer(Plan plan, Timing.Sequence sequence, MadeRecords made, DeadLetters letters) {
        this.plan = plan;
        this.sequence = sequence;
        Optional<Timing.Window> window = plan.timing().windows().stream()
                .filter(each -> plan.revisedRules() && each.timer().table() == sequence.table())
                .findFirst();
        inTurn = window.map(each -> List.of(each.timer())).orElse(sequence.timers());
        skipsAhead = window.isPresent() && !plan.showsEachStep(window.get());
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
        List<Timing.Timer> all = Stream.concat(sequence.allTimers().stream(), inTurn.stream())
                .distinct()
                .toList();
        List<Firing> due = new ArrayList<>();
        boolean tookAll = true;
        for (Timing.Timer timer : all) tookAll &= timers.takeDue(timer, now, due);
        // Each record that the task has held is one more to fold, and may set a timer.
        timers.renew(2 * task.records);
        boolean inBudget = true;
        for (int from = 0; from < due.size(); from += ProbeBatch.SIZE) {
            List<Firing> batch = due.subList(from, Math.min(due.size(), from + ProbeBatch.SIZE));
            inBudget = inBudget && catchUp(task, timers, open(task, batch), now);
            for (Firing taken : batch) {
                long left = timers.putBack(taken, made.row(task, taken.timer().table(), taken.key()));
                if (left != 0 && left <= now) timers.epoch.leftOver(now - Math.max(0, left));
            }
        }
        if (!inBudget) all.forEach(timers.epoch::leftDue);
        else if (tookAll) dropSpentHints(task, timers, all, now);
        timers.epoch.watermarks.owes(sequence, timers.earliestBefore(all), timers.earliest(all));
        for (Timing.Waiting waiting : sequence.stages())
            timers.epoch.waitingBytes.add(
                    task.partition.rowBytes(waiting.release().table()));
    }

    /**
     * A timer that was set and has fired within this epoch leaves a hint behind. That would count as owed, and keep the later
     * sequences from catching up in this epoch.
     */
    private void dropSpentHints(TaskState task, TaskTimers timers, List<Timing.Timer> all, long now) {
        List<Firing> stillSet = new ArrayList<>(0);
        for (Timing.Timer timer : all) timers.takeDue(timer, now - 1, stillSet);
        for (Firing taken : stillSet)
            timers.putBack(taken, made.row(task, taken.timer().table(), taken.key()));
    }

    /** Reads the waiting records of each key, once, although several of its timers may be due. */
    private List<DueKey> open(TaskState task, List<Firing> due) {
        Set<ByteBuffer> seen = HashSet.newHashSet(due.size());
        List<byte[]> names = new ArrayList<>(due.size());
        for (Firing firing : due) if (seen.add(ByteBuffer.wrap(firing.key()))) names.add(firing.key());
        task.partition.warmRows(sequence.table(), names);
        for (Timing.Waiting waiting : sequence.stages())
            task.partition.warmRows(waiting.release().table(), names);
        List<DueKey> keys = new ArrayList<>(names.size());
        for (byte[] name : names) {
            Line[] lines = new Line[sequence.stages().size()];
            for (int i = 0; i < lines.length; i++) {
                Timing.Waiting waiting = sequence.stages().get(i);
                lines[i] = new Line(waiting, made.row(task, waiting.release().table(), name));
            }
            keys.add(new DueKey(name, lines));
        }
        return keys;
    }

    /**
     * A fold may move a timer, so a key's next step is known only once its last has been folded. Each pass therefore takes one step
     * of every key, and folds those steps as a batch. Returns false if the budget ran out first.
     */
    private boolean catchUp(TaskState task, TaskTimers timers, List<DueKey> keys, long now) {
        Queue<DueKey> unfinished = new ArrayDeque<>(keys);
        Progress progress = Progress.FINISHED;
        while (!unfinished.isEmpty() && progress != Progress.OUT_OF_BUDGET) {
            for (int left = unfinished.size(); left > 0 && progress != Progress.OUT_OF_BUDGET; left--) {
                DueKey key = unfinished.remove();
                do progress = step(task, timers, key, now);
                while (progress == Progress.STEPPED && inTurn.isEmpty());
                if (progress == Progress.STEPPED) unfinished.add(key);
            }
            // After the records, so that each stage's form one run.
            for (Firing firing : firings) made.addFiring(firing.timer(), firing.key(), firing.time());
            firings.clear();
            made.fold(task, round());
        }
        for (DueKey key : keys)
            for (Line line : key.lines)
                if (line.needsRelease()) made.addFiring(line.waiting.release(), key.name, line.folded);
        made.fold(task, round());
        return progress != Progress.OUT_OF_BUDGET;
    }

    /** Adds the key's next record or timer to the batch. A timer goes before a record of the same time. */
    private Progress step(TaskState task, TaskTimers timers, DueKey key, long now) {
        Line line = earliestLine(key.lines, now);
        long latest = line == null ? now : line.queue.nextTime();
        Firing firing = inTurn.isEmpty()
                ? null
                : Firing.earliest(inTurn, key.name, made.row(task, sequence.table(), key.name), latest);
        if (firing == null && line == null) return Progress.FINISHED;
        if (!timers.step()) return Progress.OUT_OF_BUDGET;
        if (firing != null) firings.add(skipsAhead ? new Firing(firing.timer(), key.name, latest) : firing);
        else if (line != null) add(line, keyBytes.fill(key.name, 0, key.name.length), key.name.length);
        return Progress.STEPPED;
    }

    /**
     * Records of one time go stage by stage. More of just the clock's time may yet come for the first stage, so the others
     * wait until the clock has passed theirs.
     */
    private static @Nullable Line earliestLine(Line[] lines, long now) {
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
        long time = line.queue.nextTime();
        Held held = line.queue.take();
        line.folded++;
        long at = packed.fill(held.bytes(), held.from(), held.length());
        try {
            record.decodeChecked(at, at + held.length());
            if (record.length(stage.key()) != keyLength || !Memory.equal(record.address(stage.key()), key, keyLength))
                throw new MalformedException("the record waited under another key than its own");
            if (plan.revisedRules()) ReplacedFields.check(record);
            made.add(stage.id(), record);
        } catch (MalformedException e) {
            String cause = DeadLetters.describe(e);
            made.add(
                    Plan.DEAD_LETTER_STAGE,
                    letters.of(cause, stage.name(), stage.retrySource(), held.bytes(), held.from(), held.length()));
            made.turnedAway(stage, key, keyLength, time);
        }
    }
}
