package io.tidetable.engine.time;

import io.tidetable.engine.join.JoinFolds;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Packed;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/**
 * The records that one thread makes up when their time has come. They are folded as input is, and so get into lineage.
 * A replay therefore needs no timer queue, event time or budget, and cannot decide otherwise than the first run did.
 */
public final class MadeRecords {
    /** Folds records in the {@code Gatherer}'s form. */
    @FunctionalInterface
    public interface Folding {
        void fold(TaskState task, int round, Buffer records);
    }

    private final Editors editors;
    private final Folding folding;
    private final Buffer records = new Buffer();
    private final Buffer marks = new Buffer();
    private final Buffer key = new Buffer();
    /** By the id of a timer's stage, that of the stage which marks its failures. */
    private final Map<Integer, Integer> marking = new HashMap<>();

    /** By the id of a join's stage. */
    private final Map<Integer, Slots> notices = new HashMap<>();

    /** Whether the records that are being folded are made-up ones, and neither marks nor letters that were sent again. */
    private boolean inTurn;

    private long fired;

    MadeRecords(Plan plan, Editors editors, Folding folding) {
        this.editors = editors;
        this.folding = folding;
        for (Timing.Retry retry : plan.timing().retries()) marking.put(retry.firing(), retry.marking());
    }

    void addFiring(Timing.Timer timer, byte[] name, long time) {
        if (!timer.builtIn()) fired++;
        addFiring(records, timer.stage(), key.fill(name, 0, name.length), name.length, time);
    }

    void add(int stage, Slots record) {
        records.addSmall(stage);
        record.encode(records);
    }

    /** A live fold has thrown. If it was a timer's, undoing it has set the timer again, which must not fire twice.
     * Returns the id of the stage that will then get a record, and mark the timer as failed. */
    public OptionalInt failed(Plan.Stage stage, Slots record) {
        if (inTurn && stage.fold() instanceof JoinFolds.TakeRight join && join.wantsNotice()) {
            turnedAway(stage, record.address(stage.key()), record.length(stage.key()), join.timeOf(record));
            return OptionalInt.of(stage.id());
        }
        Integer marker = marking.get(stage.id());
        if (marker == null) return OptionalInt.empty();
        long time = record.number(record.shape().slot(Timing.TIME));
        addFiring(marks, marker, record.address(stage.key()), record.length(stage.key()), time);
        return OptionalInt.of(marker);
    }

    /** A record whose turn had come has become a dead letter. A join may have to know. */
    void turnedAway(Plan.Stage stage, long key, int length, long time) {
        if (!(stage.fold() instanceof JoinFolds.TakeRight join) || !join.wantsNotice()) return;
        Slots notice = notices.computeIfAbsent(stage.id(), _ -> new Slots(stage.input()))
                .clear();
        notice.setRun(stage.key(), Memory.read(key, length), 0, length);
        join.makeNotice(notice, time);
        marks.addSmall(stage.id());
        notice.encode(marks);
    }

    void fold(TaskState task, int round) {
        inTurn = true;
        if (records.size() > 0) folding.fold(task, round, records);
        inTurn = false;
        records.truncate(0);
        if (marks.size() > 0) folding.fold(task, round, marks);
        marks.truncate(0);
    }

    /** How many of the job's timers have fired since the last call. */
    long takeFired() {
        long count = fired;
        fired = 0;
        return count;
    }

    /** A key's row, to be read before anything more is folded. */
    RowEditor row(TaskState task, int table, byte[] name) {
        RowEditor row = editors.of(task, table);
        row.open(name);
        return row;
    }

    private static void addFiring(Buffer out, int stage, long key, int length, long time) {
        out.addSmall(stage);
        out.addSized(key, length);
        out.addVarint(Packed.zigzag(time));
        out.addSmall(0); // Timing.CANCELS
    }
}
