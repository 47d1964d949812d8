package io.tidetable.engine.window;

import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.WindowField;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Keeps a table's fields and its windows' panes in agreement when a row is made, deleted or imported.
 *
 * @param paneTables the numbers of the tables with the panes of its windows
 * @param running those of its windows that the job has
 * @param fields the positions of the fields that only those windows write
 * @param holdsPanes whether the table itself is a window's
 */
public record WindowedTable(List<Integer> paneTables, List<Running> running, List<Integer> fields, boolean holdsPanes) {
    public record Running(int paneTable, WindowFolds folds) {}

    public static final WindowedTable NONE = new WindowedTable(List.of(), List.of(), List.of(), false);

    /** In a row of panes: the positions of the timer, and of the time when it was packed. */
    private static final int NEXT = 0, PACKED_AT = 1;

    public static WindowedTable of(Catalog catalog, Catalog.Table table, List<Running> running) {
        List<String> names = table.fields().stream().map(Catalog.Field::name).toList();
        return new WindowedTable(
                IntStream.range(0, catalog.tables().size())
                        .filter(other -> catalog.tables().get(other).kind() instanceof TableKind.Panes panes
                                && panes.table().equals(table.name()))
                        .boxed()
                        .toList(),
                running,
                catalog.windowFields(table.name()).stream()
                        .filter(WindowField::declared)
                        .map(field -> names.indexOf(field.name()))
                        .toList(),
                table.kind() instanceof TableKind.Panes);
    }

    /** Panes outlast a fold's delete and an expiry, so a new row gets their values. Call it before the row's commit. */
    public void afterMaking(RowEditor row, IntFunction<RowEditor> editors) {
        for (Running window : running) {
            RowEditor panes = editors.apply(window.paneTable);
            panes.open(row.key());
            if (panes.exists()) window.folds.showFrom(panes, row);
            panes.commit();
        }
    }

    /** The windows forget the key of a row that an update has just deleted. */
    public void afterDeleting(RowEditor row, IntFunction<RowEditor> editors) {
        for (int table : paneTables) {
            RowEditor panes = editors.apply(table);
            panes.open(row.key());
            if (panes.exists()) panes.delete();
            panes.commit();
        }
    }

    /**
     * Changes a record that is to replace that row. An imported value would never fall, and imported panes have yet to be shown.
     *
     * @param first the position in the record of the row's first field
     */
    public void beforeImporting(Slots record, int first, RowEditor row) {
        for (int field : fields) record.setNumber(record.shape().slot(first + field), row.integerAt(field));
        if (holdsPanes)
            record.setNumber(
                    record.shape().slot(first + NEXT),
                    Math.max(1, record.number(record.shape().slot(first + PACKED_AT))));
    }
}
