package io.tidetable.engine.run;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.job.Catalogs;
import io.tidetable.engine.job.Plan;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.table.ProbeBatch;
import io.tidetable.engine.table.RowEditor;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partition's updates and input against its rows, on one thread. Epochs and replays both come through here.
 *
 * <p>A record that fails is replaced in the input by its dead letter. So a replay does not depend on failing in the same
 * way again, which a stack overflow or the text of an exception need not.
 */
final class Folder {
    private final Shuffle shuffle;
    private final DeadLetters letters;
    private final Activity activity;
    private final Watchdog watchdog;
    private final int version;
    private final Editors editors;
    private final RecordBatch batch;
    private final StageContext[] contexts;
    private final StageContext.Position position = new StageContext.Position();
    private final Buffer amended = new Buffer();
    private final Buffer key = new Buffer();
    private int amendedUpTo;
    private int untilCheck;

    Folder(CompiledProgram program, Shuffle shuffle, DeadLetters letters, HotKeys hotKeys, Activity activity) {
        Plan plan = program.plan;
        this.shuffle = shuffle;
        this.letters = letters;
        this.activity = activity;
        watchdog = program.watchdog;
        version = plan.version();
        editors = new Editors(plan, program.store);
        batch = new RecordBatch(plan, hotKeys);
        contexts = plan.stages().stream()
                .map(stage -> new StageContext(stage, plan, shuffle, position))
                .toArray(StageContext[]::new);
    }

    /** Returns the input as a replay must get it. */
    byte[] run(TaskState task, int round, byte[] input) {
        position.epoch = task.epoch;
        position.timeMillis = task.timeMillis;
        position.replaying = task.replaying;
        shuffle.sendFrom(task.partition.partition(), round + 1);
        if (round == 0) for (int from = 0; from < task.updates.size(); from += ProbeBatch.SIZE) update(task, from);
        amended.truncate(0);
        amendedUpTo = 0;
        batch.open(input);
        while (batch.advance()) {
            activity.progress();
            editors.prefetch(task, batch.tables, batch.hashes, batch.size);
            for (int i = 0; i < batch.size; i++) apply(task, round, input, i);
            if (task.replaying) continue;
            batch.vote();
            shuffle.combine();
        }
        batch.reportLeader();
        editors.release(task);
        if (amendedUpTo == 0) return input;
        amended.add(input, amendedUpTo, input.length - amendedUpTo);
        return amended.toArray();
    }

    /** Has the next record folded twice, so that even a trickle of input is checked. */
    void checkNext() {
        untilCheck = 0;
    }

    private void update(TaskState task, int from) {
        RowUpdate[] updates = new RowUpdate[Math.min(ProbeBatch.SIZE, task.updates.size() - from)];
        for (int i = 0; i < updates.length; i++) {
            updates[i] = RowUpdate.CODEC.decode(task.updates.get(from + i));
            batch.tables[i] = updates[i].table();
            batch.hashes[i] = Partitioning.hash(updates[i].key(), 0, updates[i].key().length);
        }
        editors.prefetch(task, batch.tables, batch.hashes, updates.length);
        for (int i = 0; i < updates.length; i++) {
            RowEditor row = editors.of(task, updates[i].table());
            open(row, batch.hashes[i], updates[i].key(), editors.probes.probe(i));
            row.apply(updates[i]);
            row.commit();
        }
    }

    private void apply(TaskState task, int round, byte[] input, int index) {
        Plan.Stage stage = batch.stage(index);
        Slots record = batch.record(index);
        KeyedFlow.Fold fold = stage.fold();
        task.records++;
        if (fold == null || stage.round() != round) {
            applyBuiltIn(task, stage, record, index);
            return;
        }
        RowEditor row = editors.of(task, stage.table());
        activity.at(stage, record);
        if (!task.replaying && untilCheck-- == 0) check(task, stage, fold, record, row, index);
        Throwable failure = attempt(task, stage, fold, record, row, index);
        if (failure == null) {
            row.commit();
            return;
        }
        undo(row);
        Slots letter = letters.of(stage, record, failure);
        amended.add(input, amendedUpTo, batch.start(index) - amendedUpTo);
        amended.addVarint(Plan.DEAD_LETTER_STAGE);
        letter.encode(amended);
        amendedUpTo = batch.start(index + 1);
        keep(task, letter);
    }

    /** Folds a record, and returns what that threw. The caller commits or undoes it. */
    private @Nullable Throwable attempt(
            TaskState task, Plan.Stage stage, KeyedFlow.Fold fold, Slots record, RowEditor row, int index) {
        StageContext context = contexts[stage.id()];
        position.seed = batch.hashes[index] + task.records * 0xd1342543de82ef95L;
        shuffle.mark();
        open(row, record, stage.key(), index);
        try {
            fold.apply(record, row, context);
        } catch (Throwable e) {
            return Objects.requireNonNullElse(context.takeFailure(), e);
        }
        return context.takeFailure();
    }

    /** Folds a record twice, to no effect, and reports it if the two wrote different values (R15). */
    private void check(TaskState task, Plan.Stage stage, KeyedFlow.Fold fold, Slots record, RowEditor row, int index) {
        untilCheck = watchdog.checkEvery - 1;
        long[] digests = new long[2];
        for (int run = 0; run < digests.length; run++) {
            Throwable failure = attempt(task, stage, fold, record, row, index);
            digests[run] = failure == null ? row.digest() : 0;
            undo(row);
        }
        if (digests[0] != digests[1]) watchdog.notDeterministic(version, activity.describe(), stage, task.epoch);
    }

    private void open(RowEditor row, Slots record, int slot, int index) {
        row.open(batch.hashes[index], record.address(slot), record.length(slot), editors.probes.probe(index));
    }

    private void open(RowEditor row, long hash, byte[] bytes, int guessedProbe) {
        row.open(hash, key.fill(bytes, 0, bytes.length), bytes.length, guessedProbe);
    }

    private void undo(RowEditor row) {
        row.rollBack();
        shuffle.rollBack();
    }

    private void applyBuiltIn(TaskState task, Plan.Stage stage, Slots record, int index) {
        if (stage.id() == Plan.DEAD_LETTER_STAGE) {
            keep(task, record);
        } else if (stage.fold() == null) {
            RowEditor row = editors.of(task, stage.table());
            open(row, record, stage.key(), index);
            row.replace(record, 1);
            row.commit();
        } else if (!task.replaying) {
            shuffle.send(stage, record); // A retried dead letter of a later round.
        }
    }

    private void keep(TaskState task, Slots letter) {
        byte[] name = (task.partition.partition() + "-" + task.epoch + "-" + task.deadLetters++)
                .getBytes(StandardCharsets.UTF_8);
        letter.setNumber(letter.shape().slot(Catalogs.TIME), task.timeMillis);
        RowEditor row = editors.of(task, 0);
        open(row, Partitioning.hash(name, 0, name.length), name, 0);
        row.replace(letter, 0);
        row.commit();
    }
}
