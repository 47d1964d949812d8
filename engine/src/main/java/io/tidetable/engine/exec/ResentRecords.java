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
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.Resent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One thread's fold of a {@linkplain ResentFold twin stage}. A resent record comes after its row's later records, so it fails again if
 * the row has been written since and the job's fold would overwrite a value or delete the row.
 *
 * <p>A fold overwrites a field if it gives the field a new value, and the same one whatever the field held. Two trials show that. Sums
 * and averages depend on the old value, so they pass. Only a live epoch judges, since lineage has the dead letter instead.
 */
final class ResentRecords implements KeyedFlow.Fold {
    private final int table;
    private final KeyedFlow.Fold fold;
    private final Slots record;
    private final Shuffle shuffle;

    ResentRecords(Plan.Stage own, Shuffle shuffle) {
        table = own.table();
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
        if (!origin.outOfOrder() && mayBeNewer((RowEditor) row, origin, stage))
            refuseIfItOverwrites((RowEditor) row, stage);
        shuffle.resent = origin;
        try {
            fold.apply(record, row, context);
        } finally {
            shuffle.resent = null;
        }
    }

    /** The letters that are resent together are in order, so what an earlier one has written does not count against a later one. */
    private boolean mayBeNewer(RowEditor row, ResentFold.Origin origin, StageContext stage) {
        return stage.writtenBeforeResend()
                .map(known -> known.computeIfAbsent(
                        new TaskState.RowName(table, ByteBuffer.wrap(row.key())),
                        _ -> row.exists() ? row.writtenEpoch() : -1))
                .filter(written -> written >= origin.failedEpoch())
                .isPresent();
    }

    private void refuseIfItOverwrites(RowEditor row, StageContext stage) {
        if (!row.exists()) return;
        List<byte[]> before = RowValues.of(row);
        List<byte[]> after = stage.trial(row, () -> {
            fold.apply(record, row, stage);
            if (!row.exists()) throw new MalformedException(Resent.OVERTAKEN + "delete it");
            return RowValues.of(row);
        });
        for (int position = 0; position < before.size(); position++)
            if (!Arrays.equals(before.get(position), after.get(position))
                    && ignoresOldValue(row, position, after.get(position), stage))
                throw new MalformedException(
                        Resent.OVERTAKEN + "overwrite its '" + RowValues.nameAt(row, position) + "'");
    }

    private boolean ignoresOldValue(RowEditor row, int position, byte[] result, StageContext stage) {
        try {
            return stage.trial(row, () -> {
                RowValues.alter(row, position, result);
                fold.apply(record, row, stage);
                return Arrays.equals(RowValues.at(row, position), result);
            });
        } catch (RuntimeException _) {
            // The fold passed the first trial, so it has read the altered value.
            return false;
        }
    }
}
