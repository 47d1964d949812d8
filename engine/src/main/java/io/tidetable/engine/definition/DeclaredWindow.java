package io.tidetable.engine.definition;

import static io.tidetable.engine.definition.Definition.require;

import io.tidetable.api.BinaryField;
import io.tidetable.api.Field;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Span;
import io.tidetable.api.Window;
import io.tidetable.engine.store.RowEditor;
import io.tidetable.engine.window.WindowFields;
import io.tidetable.engine.window.WindowFolds;
import io.tidetable.engine.window.WindowedTable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.WindowField;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Wires the stages of one window, as {@link WindowFolds} draws them, into its job. */
final class DeclaredWindow implements WindowFields.Site {
    final String name;
    final DeclaredTable table;
    final DeclaredTimer next;
    final List<WindowField> fields = new ArrayList<>();
    final Window handle;
    final WindowFolds folds;
    /** The stage in which crowded keys' cells wait, whose clock is the window's. Null in batch time. */
    final @Nullable DeclaredSequence ahead;

    private final DeclaredSchema input;
    private final Span span;
    /** The positions of the table's fields that an earlier job's window of this name had, and this one lacks. */
    private int[] dropped = {};

    DeclaredWindow(
            DeclaredFlow from,
            BinaryField key,
            DeclaredSequence.@Nullable Order order,
            String name,
            DeclaredTable table,
            Span span) {
        Definition job = table.job;
        Definition.checkName("window", name, job.stages.stream().map(DeclaredStage::name));
        this.name = name;
        this.table = table;
        this.span = span;
        input = from.schema;
        if (order != null) checkInput(order.time());
        var kind = new TableKind.Panes(table.name, name);
        DeclaredTable panes = job.addBuiltIn(new DeclaredTable(job, kind.name()));
        next = new DeclaredTimer(panes, "next", order != null, true);
        DeclaredSchema partials = job.addBuiltIn(new DeclaredSchema(job, "window", name));
        DeclaredSchema values = job.addBuiltIn(new DeclaredSchema(job, "values of window", name));
        job.declaredAsSchema.add(values);
        folds = new WindowFolds(name, span, order == null ? null : order.time(), panes, next, partials, values);
        Flow crowded = folds.combined(from, key).fold(name, panes, folds::gather);
        ahead = order == null
                ? null
                : new DeclaredSequence(
                        (DeclaredFlow) crowded,
                        folds.waitingKey(),
                        new DeclaredSequence.Order(order.clock(), folds.waitingTime(), false),
                        kind.ahead().stage(),
                        panes,
                        true,
                        due -> due.fold(kind.ahead().stage(), panes, folds::gatherDue));
        Flow slid = next.declare(name + "_slide", ahead == null ? from.round : ahead.round, values, folds::slide);
        folds.toShow(slid).fold(name + "_show", table, (record, row, _) -> {
            folds.show(record, row);
            for (int position : dropped) ((RowEditor) row).setIntegerAt(position, 0);
        });
        handle = new WindowFields(folds, this);
        job.timing.windows.add(this);
    }

    @Override
    public void checkInput(Field field) {
        require(input.declares(field), this + " cannot use '" + field.name() + "', which was not declared by " + input);
    }

    @Override
    public IntegerField declare(String field, String measure) {
        String meaning = "%s over %s%s in steps of %s"
                .formatted(measure, span.onlyComplete() ? "a complete " : "", span.length(), span.step());
        IntegerField declared = table.integer(field);
        fields.add(new WindowField(field, name, ahead != null, meaning, true));
        return declared;
    }

    WindowedTable.Running running(Catalog catalog) {
        return new WindowedTable.Running(catalog.tableIndex(new TableKind.Panes(table.name, name).name()), folds);
    }

    void check() {
        require(!fields.isEmpty(), this + " has no field: call count, sum, min, max, distinct or quantile");
        require(
                table.expiryMillis == 0 || table.expiryMillis > span.length().toMillis(),
                "the rows of " + table + " would expire while " + this
                        + " still covers their records: give expireAfter more than " + span.length());
    }

    /** A dropped field falls to 0 as its cells go. Otherwise it would be stuck at its last value, even if a later job brought it back. */
    void place(Catalog catalog) {
        List<String> names =
                Planner.placed(table, catalog).stream().map(Catalog.Field::name).toList();
        dropped = catalog.windowFields(table.name).stream()
                .filter(field -> field.window().equals(name) && !field.declared())
                .mapToInt(field -> names.indexOf(field.name()))
                .toArray();
    }

    @Override
    public String toString() {
        return "window '" + name + "'";
    }
}
