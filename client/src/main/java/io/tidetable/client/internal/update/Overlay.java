package io.tidetable.client.internal.update;

import io.tidetable.client.ReadResult;
import io.tidetable.client.Row;
import io.tidetable.client.Saved;
import io.tidetable.client.Schema;
import io.tidetable.client.Values;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.RowUpdate;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/** Lays a session's own updates over a row, as the epoch that takes them will. */
final class Overlay {
    private Overlay() {}

    /** Applies those stamped after the row's epoch, each once, in the owner's order. */
    static ReadResult apply(ReadResult pure, Schema table, List<SessionState.Own> updates) {
        TreeMap<Saved, RowUpdate> later =
                new TreeMap<>(Comparator.comparingLong(Saved::stamp).thenComparingLong(Saved::position));
        for (SessionState.Own update : updates)
            if (update.saved().stamp() > pure.epoch()) later.put(update.saved(), update.body());
        if (later.isEmpty()) return pure;
        Row row = pure.row();
        for (RowUpdate update : later.values()) {
            try {
                row = update.delete() ? null : edit(new Row(table, row == null ? new byte[0] : row.packed()), update);
            } catch (ArithmeticException overflow) {
                // An update whose sum does not fit changes nothing, and becomes a dead letter.
            }
        }
        return new ReadResult(pure.epoch(), pure.stale(), true, row);
    }

    private static Row edit(Row row, RowUpdate update) {
        List<Object> values = row.exactValues();
        for (RowUpdate.Edit edit : update.edits()) {
            Catalog.Field field = row.schema().fields().get(edit.field());
            Object value =
                    Values.readExact(field, edit.value(), new PackedReader(edit.value(), 0, edit.value().length));
            values.set(edit.field(), edit.add() ? sum(values.get(edit.field()), value) : value);
        }
        return Row.of(row.schema(), values);
    }

    private static Object sum(Object value, Object amount) {
        if (value instanceof Double number) return number + (Double) amount;
        return Math.addExact((Long) value, (Long) amount);
    }
}
