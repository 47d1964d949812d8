package io.tidetable.engine.exec;

import io.tidetable.engine.output.ChangeFeeds;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.task.Editors;
import io.tidetable.engine.task.TaskState;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.catalog.Deadlines;

/** Runs the built-in stages that take a table's rows whole, from an import or a backup. */
final class RowImports {
    private final Plan plan;
    private final Editors editors;
    private final ChangeFeeds changes;
    private final int firstRestoringStage;
    private final boolean beingRestored;

    RowImports(Plan plan, Editors editors, ChangeFeeds changes, boolean beingRestored) {
        this.plan = plan;
        this.editors = editors;
        this.changes = changes;
        this.beingRestored = beingRestored;
        firstRestoringStage = plan.restoring(0).id();
    }

    /**
     * An import is a change, as an update is. A restore is none, and nor is a row that says so by its {@link Deadlines deadline}, since the tables
     * that derive from it are loaded too. The row that either replaces may have expired, and that is still to be reported.
     */
    void apply(TaskState task, Plan.Stage stage, Slots record, long probe) {
        RowEditor row = editors.of(task, stage.table());
        ChangeFeeds.OfTable feed = changes.of(task, stage.table());
        if (feed == null) row.open(probe, record.address(stage.key()), record.length(stage.key()));
        else feed.opening(row, probe, record.address(stage.key()), record.length(stage.key()));
        boolean imported = stage.id() < firstRestoringStage;
        if (!beingRestored) plan.windowed(stage.table()).beforeImporting(record, imported ? 1 : 2, row);
        if (imported) row.replace(record, 1);
        else row.restore(record);
        if (!beingRestored) editors.finishWrite(task, stage.table(), row);
        if (feed != null) {
            if (beingRestored) feed.noteExpiry();
            else if (imported || Deadlines.isChange(record.number(record.shape().slot(1)))) feed.imported(row);
            else feed.loaded(row);
        }
        row.commit();
    }
}
