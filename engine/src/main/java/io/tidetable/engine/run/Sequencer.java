package io.tidetable.engine.run;

import io.tidetable.engine.job.HeldRecords.Held;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.job.Timing;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.table.RowEditor;
import io.tidetable.engine.table.TimerQueue;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.MalformedException;
import io.tidetable.wire.Partitioning;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a stage in event time, on one thread. For each key it takes the waiting records and the timers in the order of
 * their times, up to the clock. So what a key's row goes through does not depend on how the input fell into epochs.
 */
final class Sequencer {
    /** A key that was taken from that timer's queue. */
    private record Taken(Timing.Timer timer, byte[] key) {}

    private record Firing(Timing.Timer timer, long time) {}

    private final Timing.Sequence sequence;
    private final Plan.Stage stage;
    private final MadeRecords made;
    private final DeadLetters letters;
    private final Slots record;
    private final Buffer packed = new Buffer();
    private final Buffer keyBytes = new Buffer();

    Sequencer(Plan plan, Timing.Sequence sequence, MadeRecords made, DeadLetters letters) {
        this.sequence = sequence;
        this.made = made;
        this.letters = letters;
        stage = plan.stages().get(sequence.stage());
        record = new Slots(stage.input());
    }

    int round() {
        return stage.round();
    }

    void run(TaskState task, TaskTimers timers) {
        long now = timers.epoch.eventTimes.now[sequence.clock()];
        List<Taken> due = new ArrayList<>();
        take(timers, sequence.release(), now, due);
        for (Timing.Timer timer : sequence.timers()) take(timers, timer, now, due);
        // Each record that the task has held is one more to fold, and may set a timer.
        timers.renew(2 * task.records);
        boolean inBudget = true;
        for (Taken taken : due) {
            inBudget = inBudget && catchUp(task, timers, taken.key, now);
            // Its hint is gone, and a fold that only postponed the timer has made no other.
            long left = made.row(task, taken.timer.table(), taken.key).integerAt(taken.timer.field());
            timers.queue(taken.timer).moved((int) Partitioning.hash(taken.key, 0, taken.key.length), 0, left);
            if (left != 0 && left <= now) timers.epoch.leftOver(now - Math.max(0, left));
        }
        timers.epoch.waitingBytes.add(task.partition.rowBytes(sequence.release().table()));
    }

    private static void take(TaskTimers timers, Timing.Timer timer, long now, List<Taken> due) {
        TimerQueue.Due keep = (key, length, _) -> due.add(new Taken(timer, Memory.read(key, length)));
        timers.takeDue(timer, now, keep);
    }

    /** Returns false if the budget ran out first. A timer goes before a record of the same time. */
    private boolean catchUp(TaskState task, TaskTimers timers, byte[] key, long now) {
        List<Held> held =
                sequence.held().inOrder(made.row(task, sequence.release().table(), key));
        long keyAt = keyBytes.fill(key, 0, key.length);
        int folded = 0;
        boolean inBudget = true;
        while (true) {
            boolean hasRecord = folded < held.size() && held.get(folded).time() <= now;
            Firing firing =
                    earliestTimer(task, key, hasRecord ? held.get(folded).time() : now);
            if (firing == null && !hasRecord) break;
            inBudget = timers.step();
            if (!inBudget) break;
            if (firing != null) made.addFiring(firing.timer, keyAt, key.length, firing.time);
            else add(held.get(folded++), keyAt, key.length);
            // A fold may move a timer. Without any, the records can be folded together.
            if (!sequence.timers().isEmpty()) made.fold(task, round());
        }
        if (folded > 0) made.addFiring(sequence.release(), keyAt, key.length, folded);
        made.fold(task, round());
        return inBudget;
    }

    private @Nullable Firing earliestTimer(TaskState task, byte[] key, long latest) {
        if (sequence.timers().isEmpty()) return null;
        RowEditor row = made.row(task, stage.table(), key);
        Firing earliest = null;
        for (Timing.Timer timer : sequence.timers()) {
            long time = row.integerAt(timer.field());
            if (time != 0 && time <= latest && (earliest == null || time < earliest.time))
                earliest = new Firing(timer, time);
        }
        return earliest;
    }

    /** The record may be of an earlier job, or a client may have written over it. */
    private void add(Held held, long key, int keyLength) {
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
