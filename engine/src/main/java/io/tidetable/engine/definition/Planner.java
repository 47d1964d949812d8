package io.tidetable.engine.definition;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.plan.LookUpFold;
import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.ResentFold;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.watermark.SourceWatermark;
import io.tidetable.engine.window.WindowedTable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.catalog.OutputFloors;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.kind.TableKind;
import io.tidetable.wire.timer.FailureMark;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns a job's definition, and the catalog that it was given, into a {@link Plan}. */
public final class Planner {
    private final Definition job;
    private final Catalog catalog;
    private final Map<DeclaredSchema, Shape> shapes = new HashMap<>();

    private final List<DeclaredStage> stagesById;
    private final boolean revised;

    private Planner(Definition job, Catalog catalog, DeclaredOrder order) {
        stagesById = order.stages(job);
        this.job = job;
        this.catalog = catalog;
        revised = RevisedRules.holdIn(catalog);
    }

    public static Plan plan(Definition job, Catalog catalog) {
        var order = new DeclaredOrder(catalog);
        order.arrangeFields(job);
        Catalog expected = Catalogs.extend(job, catalog);
        Definition.require(
                order.fits(job)
                        && expected.tables().equals(catalog.tables())
                        && expected.sources().equals(catalog.sources()),
                "the job does not declare what it did when it was deployed");
        return new Planner(job, catalog, order).plan();
    }

    /** The fields of a schema's records, in their packed order. */
    static List<Catalog.Field> placed(DeclaredSchema schema, Catalog catalog) {
        return switch (schema) {
            case DeclaredTable table ->
                catalog.tables().get(catalog.tableIndex(table.name)).fields();
            case DeclaredSource source ->
                catalog.sources().get(catalog.sourceIndex(source.name)).fields();
            case DeclaredOutput output ->
                catalog.sources().get(catalog.sourceIndex(output.catalogName())).fields();
            case DeclaredChanges.Fields change -> change.placed(catalog);
            default -> schema.job.timing.widened(schema, catalog);
        };
    }

    Shape shape(DeclaredSchema schema) {
        return shapes.computeIfAbsent(schema, _ -> schema.shape(placed(schema, catalog), catalog));
    }

    List<Step> steps(DeclaredFlow flow) {
        return flow.steps.stream().map(step -> step.resolve(this)).toList();
    }

    int stageId(int declared) {
        return 1 + catalog.tables().size() + stagesById.indexOf(job.stages.get(declared));
    }

    /** The job's clocks by number. They go by their stages, so that a number means the same on every node. */
    List<DeclaredClock> clocks() {
        return job.timing.clocks.stream()
                .sorted(Comparator.comparingInt(clock -> stageId(clock.stage)))
                .toList();
    }

    int clockNumber(int declared) {
        return clocks().indexOf(job.timing.clocks.get(declared));
    }

    private Plan plan() {
        if (revised) {
            job.timing.windows.forEach(DeclaredWindow::carryLifetime);
            job.feeds.fillCopiesByName();
        }
        List<Plan.Target> tables = new ArrayList<>();
        List<Plan.Inlet> inlets = new ArrayList<>();
        for (Catalog.Table table : catalog.tables())
            tables.add(new Plan.Target(new Shape(table.name(), table.fields()), table.expiryMillis()));
        for (DeclaredTable table : job.all(DeclaredTable.class))
            tables.set(
                    catalog.tableIndex(table.name),
                    new Plan.Target(
                            shape(table),
                            table.expiryMillis,
                            OutputFloors.of(catalog, table.name),
                            catalog.declarations().everyCallWrites() && catalog.rowsMayExpire()));
        for (Catalog.Source source : catalog.sources())
            inlets.add(new Plan.Inlet(source.name(), new Shape(source.name(), source.fields()), List.of()));

        List<Plan.Stage> stages = new ArrayList<>();
        stages.add(builtIn(Plan.DEAD_LETTER_STAGE, 0, tables.getFirst().shape(), -1));
        for (int table = 0; table < tables.size(); table++) {
            int source = catalog.sourceIndex(
                    Catalog.IMPORT_PREFIX + tables.get(table).shape().name());
            stages.add(builtIn(stages.size(), table, inlets.get(source).shape(), 0));
        }
        for (DeclaredStage stage : stagesById) stages.add(stage(stages.size(), stage));

        for (Plan.Stage stage : stages.subList(1, stages.size()))
            inlets.set(
                    catalog.sourceIndex(stage.retrySource()),
                    new Plan.Inlet(stage.retrySource(), stage.input(), List.of(new Step.Send(stage.id()))));
        int firstRestoringStage = stages.size();
        for (Plan.Stage imports : List.copyOf(stages.subList(1, 1 + tables.size()))) {
            List<Catalog.Field> fields =
                    catalog.sources().get(catalog.sourceIndex(imports.name())).fields();
            stages.add(
                    builtIn(stages.size(), imports.table(), new Shape(imports.name(), Deadlines.insert(fields, 1)), 0));
        }
        List<String> followed =
                catalog.feeds().followed().stream().map(Feed::source).toList();
        for (DeclaredSource source : job.all(DeclaredSource.class))
            inlets.set(
                    catalog.sourceIndex(source.name),
                    new Plan.Inlet(source.name, shape(source), steps(source.flow), followed.contains(source.name)));
        List<Watch> watches = new ArrayList<>();
        for (DeclaredTable table : job.all(DeclaredTable.class))
            for (DeclaredChanges changes : table.allChanges) watches.add(changes.resolve(this, catalog));
        watches.addAll(job.derivations.watchesOfHistories(this, catalog));
        for (Watch watch : watches)
            if (!watch.letterSource().isEmpty())
                inlets.set(
                        catalog.sourceIndex(watch.letterSource()),
                        new Plan.Inlet(watch.letterSource(), watch.change(), watch.then()));
        if (revised) reviseWindows(stages, watches);
        int rounds = 1 + stages.stream().mapToInt(Plan.Stage::round).max().orElse(0);
        Timing timing = job.timing.plan(this, catalog, stages, watches, stages.size() + job.timing.sequences.size());
        for (Timing.Sequence sequence : timing.sequences())
            for (Timing.Waiting waiting : sequence.stages()) takeLettersOutOfTurn(sequence, waiting, stages, inlets);
        for (Timing.Clock clock : timing.clocks())
            for (SourceWatermark.Report kind : SourceWatermark.Report.values())
                stages.add(stages.get(clock.stage())
                        .with(clock.stageOf(kind), clock.row().foldOf(kind)));
        for (Timing.Retry retry : timing.retries()) takeFailedFirings(retry, stages, inlets);
        for (int table = 0; table < tables.size(); table++)
            if (TableKind.isAbandoned(catalog.tables().get(table).name())) stages.add(clearing(stages.size(), table));
        if (revised) addTwins(stages);
        List<WindowedTable> windowed = WindowedTable.all(
                catalog,
                job.timing.windows.stream()
                        .map(window -> window.running(this, catalog))
                        .toList(),
                job.isBeingRestored());
        checkImportedPanes(windowed, stages, inlets);
        return new Plan(
                catalog.version(),
                rounds,
                catalog.rowsMayExpire(),
                revised,
                tables,
                stages,
                firstRestoringStage,
                inlets,
                watches,
                timing,
                windowed);
    }

    /** A look-up overwrites nothing itself, but must pass a resent record's origin on. */
    private void addTwins(List<Plan.Stage> stages) {
        Set<String> jobsOwn = job.stages.stream()
                .filter(stage -> Duties.isWriter(stage, job) || stage.fold() instanceof LookUpFold)
                .map(DeclaredStage::name)
                .collect(Collectors.toCollection(HashSet::new));
        for (DeclaredWindow window : job.timing.windows)
            jobsOwn.remove(job.stages.get(window.showing).name());
        for (Plan.Stage stage : List.copyOf(stages))
            if (stage.fold() != null && jobsOwn.contains(stage.name()))
                stages.add(ResentFold.twinOf(stage, stages.size()));
    }

    private void reviseWindows(List<Plan.Stage> stages, List<Watch> watches) {
        for (DeclaredWindow window : job.timing.windows) {
            window.revise(catalog, watches);
            int showing = stageId(window.showing);
            if (!window.folds.showsOnceAnEpoch())
                stages.set(showing, stages.get(showing).uncombined());
        }
    }

    /** A row of panes that its window could not use becomes a dead letter as it is read. */
    private void checkImportedPanes(List<WindowedTable> windowed, List<Plan.Stage> stages, List<Plan.Inlet> inlets) {
        for (DeclaredWindow window : job.timing.windows) {
            int table = catalog.tableIndex(window.next.table.name);
            Plan.Stage imports = stages.get(1 + table);
            var check = new Step.Filter(
                    row -> {
                        windowed.get(table).checkImport((Slots) row, 1);
                        return true;
                    },
                    List.of(new Step.Send(imports.id())));
            inlets.set(
                    catalog.sourceIndex(imports.name()),
                    new Plan.Inlet(imports.name(), imports.input(), List.of(check)));
        }
    }

    /**
     * A record that came late would only be late again, so it goes straight to the job's own fold. A window's is judged again, since
     * no figure could show it otherwise.
     */
    private void takeLettersOutOfTurn(
            Timing.Sequence sequence, Timing.Waiting waiting, List<Plan.Stage> stages, List<Plan.Inlet> inlets) {
        Plan.Stage own = stages.get(waiting.stage());
        Plan.Stage taker = own.with(stages.size(), job.timing.outOfTurn(Objects.requireNonNull(own.fold()), sequence));
        stages.add(taker);
        boolean judgedAgain = revised
                && TableKind.holdsPanes(catalog.tables().get(sequence.table()).name());
        var send = new Step.Send(judgedAgain ? waiting.holding() : taker.id());
        for (String source :
                List.of(own.retrySource(), stages.get(waiting.holding()).retrySource()))
            inlets.set(catalog.sourceIndex(source), new Plan.Inlet(source, own.input(), List.of(send)));
    }

    private void takeFailedFirings(Timing.Retry retry, List<Plan.Stage> stages, List<Plan.Inlet> inlets) {
        DeclaredTimer timer = job.timing.timers.get(retry.timer());
        Plan.Stage own = stages.get(retry.firing());
        KeyedFlow.Fold fire = Objects.requireNonNull(own.fold());
        stages.add(own.with(retry.marking(), timer::markFailed));
        stages.add(own.with(retry.ifMarked(), timer.again(fire, FailureMark::of, false)));
        stages.add(own.with(retry.ifCleared(), timer.again(fire, _ -> 0, true)));
        stages.add(own.with(retry.ifMarkedOrRead(), timer.again(fire, FailureMark::of, true)));
        inlets.set(
                catalog.sourceIndex(own.retrySource()),
                new Plan.Inlet(own.retrySource(), own.input(), List.of(new Step.Send(retry.ifMarked()))));
    }

    private Plan.Stage clearing(int id, int table) {
        String name = catalog.tables().get(table).name();
        var keys = new Shape(name, List.of(Catalogs.KEY));
        return new Plan.Stage(
                id,
                name,
                0,
                table,
                keys,
                keys.slot(0),
                null,
                (_, row, _) -> row.delete(),
                keys,
                List.of(),
                Catalog.IMPORT_PREFIX + name);
    }

    private static Plan.Stage builtIn(int id, int table, Shape input, int key) {
        return new Plan.Stage(id, input.name(), 0, table, input, key, null, null, input, List.of(), input.name());
    }

    private Plan.Stage stage(int id, DeclaredStage stage) {
        Shape input = shape(stage.input());
        return new Plan.Stage(
                id,
                stage.name(),
                stage.round(),
                catalog.tableIndex(stage.table().name),
                input,
                input.slot(input.ids().position(stage.key())),
                stage.merge(),
                WindowReads.guarded(stage, job, catalog),
                shape(stage.output().schema),
                steps(stage.output()),
                Catalogs.retrySource(stage, catalog));
    }
}
