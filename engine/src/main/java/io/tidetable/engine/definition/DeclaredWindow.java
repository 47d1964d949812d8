package io.tidetable.engine.definition;

import static io.tidetable.engine.definition.Definition.require;

import io.tidetable.api.BinaryField;
import io.tidetable.api.Field;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Span;
import io.tidetable.api.Window;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.window.WindowFields;
import io.tidetable.engine.window.WindowFolds;
import io.tidetable.engine.window.WindowedTable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.WindowField;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Wires the stages of one window, as {@link WindowFolds} draws them, into its job. */
final class DeclaredWindow implements WindowFields.Site {
    final String name;
    final DeclaredTable table;
    final DeclaredTimer next;
    final List<WindowField> fields = new ArrayList<>();
    final List<IntegerField> handles = new ArrayList<>();
    final Window handle;
    final WindowFolds folds;
    /** The stage in which crowded keys' cells wait, whose clock is the window's. Null in batch time. */
    final @Nullable DeclaredSequence ahead;

    /** The place of the stage that writes the fields among those that the job declared. */
    final int showing;

    private final DeclaredSchema input;
    private final Span span;
    private final DeclaredSchema values;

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
        values = job.addBuiltIn(new DeclaredSchema(job, "values of window", name));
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
        if (ahead != null) ahead.held.lateCheck = folds::refuseIfLate;
        Flow slid = next.declare(name + "_slide", ahead == null ? from.round : ahead.round, values, folds::slide);
        showing = job.stages.size();
        folds.toShow(slid).fold(name + "_show", table, folds::show);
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
        handles.add(declared);
        fields.add(new WindowField(field, name, ahead != null, meaning, true));
        return declared;
    }

    WindowedTable.Running running(Planner planner, Catalog catalog) {
        return new WindowedTable.Running(
                catalog.tableIndex(next.table.name), planner.stageId(next.stage), planner.stageId(showing), folds);
    }

    /** Under the revised rules, and only for a plan: the catalog of an upgraded job cannot have the fields that this adds. */
    void carryLifetime() {
        if (table.expiryMillis == 0) return;
        folds.carryLifetime(wanted -> values.integer(Stream.iterate(wanted, taken -> taken + "_")
                .filter(free -> fields.stream().noneMatch(field -> field.name().equals(free)))
                .findFirst()
                .orElseThrow()));
    }

    void revise(Catalog catalog, List<Watch> watches) {
        List<Catalog.Field> placed = Planner.placed(table, catalog);
        boolean watched = watches.stream()
                .filter(watch -> watch.table() == catalog.tableIndex(table.name) && watch.taker() != Watch.Taker.INDEX)
                .flatMap(watch -> watch.copies().stream())
                .map(copy -> placed.get(copy.position()).name())
                .anyMatch(
                        copied -> fields.stream().anyMatch(field -> field.name().equals(copied)));
        folds.revise(
                watched,
                ahead == null
                        ? 0
                        : table.job.timing.clocks.get(ahead.clock).watermark.latenessMillis());
    }

    void check() {
        require(!fields.isEmpty(), this + " has no field: call count, sum, min, max, distinct or quantile");
        require(
                table.expiryMillis == 0 || table.expiryMillis > span.length().toMillis(),
                "the rows of " + table + " would expire while " + this
                        + " still covers their records: give expireAfter more than " + span.length());
    }

    void place(Catalog catalog) {
        List<String> names =
                Planner.placed(table, catalog).stream().map(Catalog.Field::name).toList();
        folds.clearOnShow(catalog.windowFields(table.name).stream()
                .filter(field -> field.window().equals(name) && !field.declared())
                .mapToInt(field -> names.indexOf(field.name()))
                .toArray());
    }

    @Override
    public String toString() {
        return "window '" + name + "'";
    }
}
