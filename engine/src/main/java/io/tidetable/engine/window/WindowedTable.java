package io.tidetable.engine.window;

import io.tidetable.engine.buffer.EventTimeBufferQueue;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.WindowField;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Keeps a table's fields and its windows' panes in agreement when a row is made, deleted or imported. */
public final class WindowedTable {
    /** With the ids of the stages that work out a key's values, and that write them. */
    public record Running(int paneTable, int slideStage, int showStage, WindowFolds folds) {}

    public static final WindowedTable NONE = new WindowedTable();

    /** The numbers of the tables with the panes of its windows, and of those in which their cells wait. */
    private final List<Integer> paneTables = new ArrayList<>(), waitingTables = new ArrayList<>();

    private final List<Running> running = new ArrayList<>();
    /** The positions of the fields that only the running windows write. */
    private final List<Integer> fields = new ArrayList<>();

    private long leadMillis;
    private boolean revised;
    /** Whether the table itself is a window's. */
    private boolean holdsPanes;

    private @Nullable PaneCheck importCheck;

    private WindowedTable() {}

    /**
     * One for each table of the catalog.
     *
     * @param beingRestored whether rows come from a backup, which is taken as it is
     */
    public static List<WindowedTable> all(Catalog catalog, List<Running> windows, boolean beingRestored) {
        return catalog.tables().stream()
                .map(table -> new WindowedTable(catalog, table, windows, beingRestored))
                .toList();
    }

    private WindowedTable(Catalog catalog, Catalog.Table table, List<Running> windows, boolean beingRestored) {
        revised = RevisedRules.holdIn(catalog);
        holdsPanes = table.kind() instanceof TableKind.Panes;
        for (Catalog.Table other : catalog.tables()) {
            if (!(other.kind() instanceof TableKind.Panes panes)
                    || !panes.table().equals(table.name())) continue;
            paneTables.add(catalog.tableIndex(other.name()));
            for (Catalog.Table waiting : catalog.tables())
                if (revised && waiting.kind().equals(panes.ahead()))
                    waitingTables.add(catalog.tableIndex(waiting.name()));
        }
        for (Running window : windows) {
            if (window.paneTable == catalog.tableIndex(table.name()) && !beingRestored)
                importCheck = window.folds.importCheck();
            if (!paneTables.contains(window.paneTable)) continue;
            running.add(window);
            leadMillis = Math.max(leadMillis, window.folds.longestLeadMillis());
        }
        // A digest depends on the order of the writes, and that of the declarations may differ between JVMs.
        if (revised) running.sort(Comparator.comparingInt(Running::paneTable));
        List<String> names = table.fields().stream().map(Catalog.Field::name).toList();
        for (WindowField field : catalog.windowFields(table.name()))
            if (field.declared()) fields.add(names.indexOf(field.name()));
    }

    /** Those of its windows that the job has. */
    public List<Running> running() {
        return running;
    }

    /** By how much its windows may have put off a row's deadline. No other write may undo that. */
    public long leadMillis() {
        return leadMillis;
    }

    /** Panes outlast a fold's delete and an expiry, so a new row gets their values. Call it before the row's commit. */
    public void afterMaking(RowEditor row, UnshownFigures unshown, IntFunction<RowEditor> editors) {
        for (Running window : running) {
            if (unshown.any(window.paneTable, row.key())) continue;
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
        for (int table : waitingTables) {
            RowEditor waiting = editors.apply(table);
            waiting.open(row.key());
            if (!waiting.exists()) continue;
            var queue = new EventTimeBufferQueue(waiting);
            waiting.delete();
            waiting.commit();
            queue.deletePages();
        }
    }

    /**
     * Throws if the record is a row of panes that their window could not use.
     *
     * @param first the position in the record of the row's first field
     */
    public void checkImport(Slots record, int first) {
        if (importCheck != null) importCheck.check(record, first);
    }

    /**
     * Changes a record that is to replace that row. An imported value would never fall. Imported panes have yet to be shown, and
     * their summaries are made anew for that.
     *
     * @param first the position in the record of the row's first field
     */
    public void beforeImporting(Slots record, int first, RowEditor row) {
        for (int field : fields) record.setNumber(record.shape().slot(first + field), row.integerAt(field));
        if (!holdsPanes) return;
        long packedAt = record.number(record.shape().slot(first + PaneRow.PACKED_AT));
        record.setNumber(record.shape().slot(first + PaneRow.NEXT), Math.max(1, packedAt));
        if (revised) record.setNumber(record.shape().slot(first + PaneRow.CHANGES_AT), 0);
    }
}
