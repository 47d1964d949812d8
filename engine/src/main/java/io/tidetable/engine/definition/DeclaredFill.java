package io.tidetable.engine.definition;

import io.tidetable.engine.derived.FillFold;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The table and the stages that count how far a flow of changes has got with its table's existing rows. */
final class DeclaredFill {
    final TableKind.Fill kind;

    private final DeclaredChanges flow;
    private final int ownStage;

    DeclaredFill(DeclaredChanges flow, DeclaredTable walked, TableKind.Fill kind) {
        this.flow = flow;
        this.kind = kind;
        Definition job = walked.job;
        DeclaredTable rows = job.addBuiltIn(new DeclaredTable(job, kind.name()));
        DeclaredSchema steps = job.addBuiltIn(new DeclaredSchema(job, "schema", kind.name()));
        var fold = new FillFold(steps, rows);
        String stage = DeclaredDerivations.stageOf(kind);
        ownStage = job.stages.size();
        new DeclaredFlow(steps, stage, flow.round - 1).addBuiltInStage(stage, fold.key, null, rows, fold);
        new DeclaredFlow(steps, stage, flow.round).addBuiltInStage(stage + ":all", fold.key, fold::merge, rows, fold);
    }

    /** A flow starts with the first job that has it. A backup is only taken once all walks have ended. */
    Derivations.Fill declared(@Nullable Catalog previous) {
        boolean walks = previous != null
                && !flow.schema.job.isBeingRestored()
                && previous.derivations()
                        .fill(kind.table(), kind.flow())
                        .map(Derivations.Fill::walks)
                        .orElse(true);
        return new Derivations.Fill(kind.table(), kind.flow(), walks, writes());
    }

    Optional<Watch.Walk> walk(Planner planner, Catalog catalog) {
        return catalog.derivations()
                .fill(kind.table(), kind.flow())
                .filter(Derivations.Fill::walks)
                .map(fill -> new Watch.Walk(
                        planner.stageId(ownStage),
                        planner.stageId(ownStage + 1),
                        fill.reaches().stream().map(catalog::tableIndex).toList()));
    }

    private List<String> writes() {
        return flow.stagesReached().stream()
                .filter(stage -> stage.table().folds.contains(stage.name()))
                .map(stage -> TableKind.of(stage.table().name) instanceof TableKind.Held held
                        ? held.table()
                        : stage.table().ownerName())
                .distinct()
                .sorted()
                .toList();
    }
}
