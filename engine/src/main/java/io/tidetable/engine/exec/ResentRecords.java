package io.tidetable.engine.exec;

import io.tidetable.api.Context;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Row;
import io.tidetable.api.Tuple;
import io.tidetable.engine.flow.Shuffle;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.ResentFold;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.store.RowValues;
import io.tidetable.engine.task.ResentRows;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Resent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * One thread's fold of a {@linkplain ResentFold twin stage}. A resent record comes after its row's later records, so it fails again if
 * anything that {@linkplain ResentRows may be newer} has written the row, and the job's fold would overwrite a value or delete the row.
 *
 * <p>A fold overwrites a field if it gives the field a new value, and the same one whatever the field held. Two trials show that. Sums
 * and averages depend on the old value, so they pass. Only a live epoch judges, since lineage has the dead letter instead.
 */
final class ResentRecords implements KeyedFlow.Fold {
    private final KeyedFlow.Fold fold;
    private final Slots record;
    private final Shuffle shuffle;

    ResentRecords(Plan.Stage own, Shuffle shuffle) {
        fold = Objects.requireNonNull(own.fold());
        record = new Slots(own.input());
        this.shuffle = shuffle;
    }

    @Override
    public void apply(Tuple wrapped, Row row, Context context) {
        var wrapper = (Slots) wrapped;
        var stage = (StageContext) context;
        int slot = wrapper.shape().slot(ResentFold.RECORD);
        record.decode(wrapper.address(slot), wrapper.address(slot) + wrapper.length(slot));
        var origin = ResentFold.Origin.of(wrapper);
        var editor = (RowEditor) row;
        Optional<ResentRows.Writers> writers = stage.writersOf(editor);
        if (!origin.outOfOrder()
                && writers.filter(all -> all.mayBeNewerThan(origin)).isPresent()) refuseIfItOverwrites(editor, stage);
        shuffle.resent = origin;
        try {
            fold.apply(record, row, context);
        } finally {
            shuffle.resent = null;
        }
        if (editor.isWritten()) writers.ifPresent(all -> all.add(origin));
    }

    private void refuseIfItOverwrites(RowEditor row, StageContext stage) {
        if (!row.exists()) {
            // It has been deleted in this epoch. A row that was deleted earlier has left no trace.
            boolean makesRow = stage.trial(row, () -> {
                fold.apply(record, row, stage);
                return row.exists();
            });
            if (makesRow) throw new MalformedException(Resent.OVERTAKEN + "undo its deletion");
            return;
        }
        List<byte[]> before = RowValues.of(row);
        List<byte[]> after = stage.trial(row, () -> {
            fold.apply(record, row, stage);
            if (!row.exists()) throw new MalformedException(Resent.OVERTAKEN + "delete it");
            return RowValues.of(row);
        });
        for (int position = 0; position < before.size(); position++)
            if (!Arrays.equals(before.get(position), after.get(position))
                    && mayIgnoreOldValue(row, position, before.get(position), after.get(position), stage))
                throw new MalformedException(
                        Resent.OVERTAKEN + "overwrite its '" + RowValues.nameAt(row, position) + "'");
    }

    private boolean mayIgnoreOldValue(RowEditor row, int position, byte[] old, byte[] result, StageContext stage) {
        try {
            return stage.trial(row, () -> {
                RowValues.alter(row, position, result);
                fold.apply(record, row, stage);
                return RowValues.repeatsAChange(row, position, old, result);
            });
        } catch (RuntimeException _) {
            // The fold may only have checked the altered value, so the trial has shown nothing.
            return true;
        }
    }
}
