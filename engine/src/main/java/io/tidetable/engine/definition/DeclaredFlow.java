package io.tidetable.engine.definition;

import io.tidetable.api.BinaryField;
import io.tidetable.api.EventTime;
import io.tidetable.api.Flow;
import io.tidetable.api.IntegerField;
import io.tidetable.api.KeyedFlow;
import io.tidetable.api.Output;
import io.tidetable.api.Schema;
import io.tidetable.api.Span;
import io.tidetable.api.Table;
import io.tidetable.api.Tuple;
import io.tidetable.api.Window;
import io.tidetable.api.Within;
import io.tidetable.engine.plan.LookUpFold;
import io.tidetable.engine.plan.step.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A point in the job's graph, and the steps that its records take from there. */
class DeclaredFlow implements Flow {
    /** A step, once the catalog has placed every field. */
    @FunctionalInterface
    interface Pending {
        Step resolve(Planner planner);
    }

    final DeclaredSchema schema;
    final String origin;
    final List<Pending> steps = new ArrayList<>();

    /** The flows that its filters, maps and unions make. */
    final List<DeclaredFlow> leadsTo = new ArrayList<>();
    /** The round of the stages that this flow feeds. */
    final int round;

    DeclaredFlow(DeclaredSchema schema, String origin, int round) {
        this.schema = schema;
        this.origin = origin;
        this.round = round;
    }

    @Override
    public Flow filter(Predicate<Tuple> keep) {
        DeclaredFlow next = next(schema, "a filter");
        steps.add(planner -> new Step.Filter(keep, planner.steps(next)));
        return next;
    }

    @Override
    public Flow map(Schema to, Mapper mapper) {
        DeclaredFlow next = next(to, "a map");
        steps.add(planner -> new Step.Mapping(mapper, planner.shape(next.schema), planner.steps(next)));
        return next;
    }

    @Override
    public Flow flatMap(Schema to, FlatMapper mapper) {
        DeclaredFlow next = next(to, "a flatMap");
        steps.add(planner -> new Step.FlatMapping(mapper, planner.shape(next.schema), planner.steps(next)));
        return next;
    }

    @Override
    public void sendTo(Output output) {
        schema.job.own(output, DeclaredOutput.class).takeFrom(this, true);
    }

    @Override
    public Flow union(Flow... others) {
        List<DeclaredFlow> parts = new ArrayList<>(List.of(this));
        for (Flow other : others) {
            DeclaredFlow part = other instanceof DeclaredSource source ? source.flow : (DeclaredFlow) other;
            Definition.require(
                    part.schema.equals(schema),
                    "a union needs flows of one schema, but " + origin + " has " + schema + " and " + part.origin
                            + " has " + part.schema + ": map them to the same one first");
            parts.add(part);
        }
        int latest = parts.stream().mapToInt(part -> part.round).max().orElseThrow();
        DeclaredFlow next = schema.job.mustLeadOn(new DeclaredFlow(schema, "a union after " + origin, latest));
        for (DeclaredFlow part : parts) {
            part.leadsTo.add(next);
            part.steps.add(planner -> new Step.Filter(_ -> true, planner.steps(next)));
        }
        return next;
    }

    @Override
    public KeyedFlow keyBy(BinaryField key) {
        Definition.require(
                schema.declares(key),
                "keyBy '" + key.name() + "' after " + origin + ": that field was not declared by " + schema);
        return new Keyed(key, null, null);
    }

    /** Its name has a colon, and so is none of the job's. */
    void addBuiltInStage(String name, BinaryField key, DeclaredTable table, KeyedFlow.Fold fold) {
        addBuiltInStage(name, key, null, table, fold);
    }

    void addBuiltInStage(
            String name, BinaryField key, KeyedFlow.@Nullable Merge merge, DeclaredTable table, KeyedFlow.Fold fold) {
        new Keyed(key, merge, null).addStage(name, table, schema, fold);
    }

    /** The stages to which its records may lead in the same epoch, also by way of tables' changes. */
    List<DeclaredStage> stagesReached() {
        Set<DeclaredFlow> reached = new HashSet<>();
        reach(reached);
        return schema.job.stages.stream()
                .filter(stage -> reached.contains(stage.from()))
                .toList();
    }

    private void reach(Set<DeclaredFlow> reached) {
        if (!reached.add(this)) return;
        leadsTo.forEach(next -> next.reach(reached));
        for (DeclaredStage stage : schema.job.stages) {
            if (!stage.from().equals(this)) continue;
            stage.output().reach(reached);
            if (stage.table().folds.contains(stage.name()))
                for (DeclaredFlow changes : stage.table().allChanges) changes.reach(reached);
        }
    }

    DeclaredFlow next(Schema to, String operation) {
        Definition job = schema.job;
        leadsTo.add(new DeclaredFlow(job.own(to, DeclaredSchema.class), operation + " after " + origin, round));
        return job.mustLeadOn(leadsTo.getLast());
    }

    private final class Keyed implements KeyedFlow {
        private final BinaryField key;
        private final @Nullable Merge merge;
        private final DeclaredSequence.@Nullable Order order;

        Keyed(BinaryField key, @Nullable Merge merge, DeclaredSequence.@Nullable Order order) {
            Definition.require(
                    merge == null || order == null,
                    "keyBy '" + key.name() + "' after " + origin + " cannot both combine and run in event time");
            this.order = order;
            this.key = key;
            this.merge = merge;
        }

        @Override
        public KeyedFlow combine(Merge merge) {
            Definition.require(this.merge == null, "keyBy '" + key.name() + "' after " + origin + " is combined twice");
            return new Keyed(key, merge, order);
        }

        @Override
        public KeyedFlow inEventTime(EventTime clock, IntegerField time) {
            return new Keyed(key, merge, new DeclaredSequence.Order(clock, time, false));
        }

        @Override
        public KeyedFlow allowingLaterWrites() {
            if (order == null)
                throw new IllegalArgumentException("keyBy '" + key.name() + "' after " + origin
                        + " must call inEventTime before allowingLaterWrites");
            return new Keyed(key, merge, new DeclaredSequence.Order(order.clock(), order.time(), true));
        }

        @Override
        public Flow fold(String stage, Table table, Fold fold) {
            return fold(stage, table, schema, fold);
        }

        @Override
        public Flow fold(String name, Table table, Schema emits, Fold fold) {
            if (order != null)
                return new DeclaredSequence(
                                DeclaredFlow.this,
                                key,
                                order,
                                name,
                                table,
                                true,
                                inTurn -> inTurn.fold(name, table, emits, fold))
                        .output;
            schema.job.own(table, DeclaredTable.class).noteWriter(name, round);
            return addStage(checked(name), table, emits, fold);
        }

        @Override
        public Window window(String name, Table table, Span span) {
            Definition.require(merge == null, "window '" + name + "' merges its records itself: leave out combine");
            return new DeclaredWindow(
                            DeclaredFlow.this, key, order, name, schema.job.own(table, DeclaredTable.class), span)
                    .handle;
        }

        @Override
        public Flow join(String name, KeyedFlow right, Within within, Schema emits, Joiner joiner) {
            return new DeclaredJoin(name, side(name), ((Keyed) right).side(name), within, emits, joiner, false).output;
        }

        @Override
        public Flow leftJoin(String name, KeyedFlow right, Within within, Schema emits, Joiner joiner) {
            return new DeclaredJoin(name, side(name), ((Keyed) right).side(name), within, emits, joiner, true).output;
        }

        private DeclaredJoin.Input side(String join) {
            if (order == null)
                throw new IllegalArgumentException(
                        "join '" + join + "' goes by its records' times: call inEventTime on keyBy '" + key.name()
                                + "' after " + origin);
            return new DeclaredJoin.Input(this, schema, order.time());
        }

        private String checked(String name) {
            Definition.checkName("stage", name, schema.job.stages.stream().map(DeclaredStage::name));
            return name;
        }

        private DeclaredFlow addStage(String name, Table table, Schema emits, Fold fold) {
            Definition job = schema.job;
            DeclaredFlow output =
                    new DeclaredFlow(job.own(emits, DeclaredSchema.class), "stage '" + name + "'", round + 1);
            int number = job.stages.size();
            job.stages.add(new DeclaredStage(
                    name, round, DeclaredFlow.this, key, merge, job.own(table, DeclaredTable.class), fold, output));
            steps.add(planner -> new Step.Send(planner.stageId(number)));
            return output;
        }

        @Override
        public Flow lookUp(String stage, Table table, LookUp lookUp) {
            return lookUp(stage, table, schema, lookUp);
        }

        @Override
        public Flow lookUp(String stage, Table table, Schema emits, LookUp lookUp) {
            if (order != null && !schema.job.timing.rounds.isVersion1())
                return new DeclaredSequence(
                                DeclaredFlow.this,
                                key,
                                order,
                                stage,
                                table,
                                false,
                                inTurn -> inTurn.lookUp(stage, table, emits, lookUp))
                        .output;
            return schema.job.mustLeadOn(addStage(checked(stage), table, emits, new LookUpFold(lookUp)));
        }
    }
}
