package io.tidetable.engine.output;

import io.tidetable.core.spi.engine.Program;
import io.tidetable.core.spi.engine.Rows;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.RowUpdate;
import java.util.Arrays;
import java.util.Objects;

/** Foresees the changes that updates make, so that a node can refuse more of them than an epoch could send. */
public final class ChangeSizes {
    /** A change that cannot be larger than this is not worth a look at its row. */
    private static final int SMALL_BYTES = 4096;

    private final Plan plan;

    public ChangeSizes(Plan plan) {
        this.plan = plan;
    }

    /** As {@link Program#changeBytes}. */
    public long of(Rows rows, RowUpdate update, long epoch, long timeMillis) {
        return plan.watches().stream()
                .filter(watch -> watch.table() == update.table())
                .mapToLong(watch -> of(watch, rows, update, epoch, timeMillis))
                .sum();
    }

    private long of(Watch watch, Rows rows, RowUpdate update, long epoch, long timeMillis) {
        Shape shape = plan.tables().get(update.table()).shape();
        long[] fieldBytes = new long[shape.width()];
        Arrays.setAll(fieldBytes, position -> mostBytes(shape.field(position)));
        if (sum(watch, fieldBytes) <= SMALL_BYTES || !touches(update, watch)) return 0;

        byte[] row =
                Objects.requireNonNullElse(rows.read(update.table(), update.key(), epoch, timeMillis), new byte[0]);
        PackedReader in = new PackedReader(row, 0, row.length);
        for (int position = 0; position < fieldBytes.length; position++)
            fieldBytes[position] =
                    in.hasMore() ? in.skipValue(shape.field(position).type()) : 0;
        for (RowUpdate.Edit edit : update.edits())
            if (!edit.isCondition() && edit.field() < fieldBytes.length)
                fieldBytes[edit.field()] = Math.max(fieldBytes[edit.field()], edit.value().length);
        return sum(watch, fieldBytes);
    }

    private static boolean touches(RowUpdate update, Watch watch) {
        return update.delete()
                || update.edits().stream()
                        .anyMatch(edit -> watch.copies().stream().anyMatch(copy -> copy.position() == edit.field()));
    }

    private static long sum(Watch watch, long[] fieldBytes) {
        return watch.copies().stream()
                .mapToLong(copy -> fieldBytes[copy.position()])
                .sum();
    }

    private static long mostBytes(Catalog.Field field) {
        return switch (field.type()) {
            case STRING, BYTES -> field.size();
            case FLOATS -> (long) field.size() * Float.BYTES;
            case INTEGER, DOUBLE, BOOLEAN, CHOICE -> Long.BYTES;
        };
    }
}
