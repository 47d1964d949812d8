package io.tidetable.engine.definition;

import io.tidetable.engine.derived.FillFold;
import io.tidetable.engine.plan.Downstream;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.names.Derivations;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The table and the stages that count how far a flow of changes has got with its table's existing rows. */
public final class DeclaredFill {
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
        return new Derivations.Fill(kind.table(), kind.flow(), walks, List.of());
    }

    Optional<Watch.Walk> walk(Planner planner, Catalog catalog) {
        return catalog.derivations()
                .fill(kind.table(), kind.flow())
                .filter(Derivations.Fill::walks)
                .map(_ -> new Watch.Walk(planner.stageId(ownStage), planner.stageId(ownStage + 1)));
    }

    /** Completes a deploy's catalog with the tables that each walk may write, which only the job's plan shows. */
    public static Catalog withReaches(Catalog catalog, Plan plan) {
        Derivations declared = catalog.derivations();
        if (declared.fills().stream().noneMatch(Derivations.Fill::walks)) return catalog;
        List<Derivations.Fill> fills = declared.fills().stream()
                .map(fill ->
                        new Derivations.Fill(fill.table(), fill.name(), fill.walks(), reaches(fill, plan, catalog)))
                .toList();
        return catalog.declaring(draft -> draft.derivations =
                new Derivations(declared.histories(), declared.indexed(), fills, declared.rankedWithin()));
    }

    private static List<String> reaches(Derivations.Fill fill, Plan plan, Catalog catalog) {
        int progress = catalog.tableIndex(new TableKind.Fill(fill.table(), fill.name()).name());
        var reached = new Downstream(plan);
        for (Watch watch : plan.watches())
            if (watch.walk()
                    .filter(walk -> plan.stages().get(walk.ownStage()).table() == progress)
                    .isPresent()) reached.ofSteps(watch.allSteps());
        return reached.tables().stream()
                .map(table -> catalog.tables().get(table).name())
                .toList();
    }
}
