package io.tidetable.engine.definition;

import io.tidetable.engine.plan.Plan;
import io.tidetable.engine.plan.Reach;
import io.tidetable.engine.plan.Timing;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.wire.Catalog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Joins a job's stages in event time into {@link Timing.Sequence}s, and finds which sources and sequences feed each. */
final class Sequences {
    private record Place(int round, int table) {}

    private final List<Plan.Stage> stages;
    private final Reach reach;
    private final List<Timing.Timer> timers;
    /** All but those of windows. */
    private final List<Timing.Timer> inTurn;

    private final Map<Place, List<Timing.Waiting>> byPlace =
            new TreeMap<>(Comparator.comparingInt(Place::round).thenComparingInt(Place::table));

    Sequences(List<Plan.Stage> stages, List<Watch> watches, List<Timing.Timer> timers, List<Timing.Timer> inTurn) {
        this.inTurn = inTurn;
        this.stages = stages;
        reach = new Reach(stages, watches);
        this.timers = timers;
    }

    /** In an order that is the same on every node. */
    List<Timing.Sequence> plan(DeclaredTiming declared, Planner planner, Catalog catalog) {
        for (int number = 0; number < declared.sequences.size(); number++) {
            DeclaredSequence stage = declared.sequences.get(number);
            byPlace.computeIfAbsent(
                            new Place(stage.round, catalog.tableIndex(stage.table.name)), _ -> new ArrayList<>())
                    .add(new Timing.Waiting(
                            number,
                            planner.clockNumber(stage.clock),
                            planner.stageId(stage.holding),
                            planner.stageId(stage.stage),
                            timers.get(declared.timers.indexOf(stage.held.next))));
        }
        List<Timing.Sequence> planned = new ArrayList<>();
        List<BitSet> reached = new ArrayList<>();
        List<BitSet> reachedBySource = planner.clocks().stream()
                .map(clock -> {
                    BitSet ids = new BitSet();
                    reach.visit(planner.steps(clock.source.flow), ids);
                    return ids;
                })
                .toList();
        byPlace.forEach((place, waiting) -> {
            waiting.sort(Comparator.comparingInt(Timing.Waiting::stage));
            BitSet holding = new BitSet();
            waiting.forEach(stage -> holding.set(stage.holding()));
            List<Integer> feeders = IntStream.range(0, planned.size())
                    .filter(earlier -> reached.get(earlier).intersects(holding))
                    .boxed()
                    .toList();
            List<Integer> upstreamClocks = IntStream.concat(
                            feeders.stream().map(planned::get).flatMapToInt(Timing.Sequence::clocks),
                            IntStream.range(0, reachedBySource.size())
                                    .filter(clock -> reachedBySource.get(clock).intersects(holding)))
                    .distinct()
                    .boxed()
                    .toList();
            var sequence = new Timing.Sequence(
                    planned.size(),
                    place.round,
                    place.table,
                    waiting,
                    timersOf(place),
                    feeders,
                    upstreamClocks,
                    DeclaredJoin.lagMillis(
                            declared.joins, catalog.tables().get(place.table).name()));
            planned.add(sequence);
            reached.add(reachedFrom(sequence));
            // What a feeder owes this sequence, it also owes those that this one feeds.
            for (int feeder : feeders) reached.get(feeder).or(reached.getLast());
        });
        return planned;
    }

    private List<Timing.Timer> timersOf(Place place) {
        return inTurn.stream()
                .filter(timer -> timer.inEventTime()
                        && timer.table() == place.table
                        && stages.get(timer.stage()).round() == place.round)
                .sorted(Timing.Timer.IN_TURN)
                .toList();
    }

    /** The ids of the stages to which its records and timers can lead within an epoch, without waiting again. */
    private BitSet reachedFrom(Timing.Sequence sequence) {
        BitSet reached = new BitSet();
        sequence.stages().forEach(stage -> reach.visit(stage.stage(), reached));
        sequence.timers().forEach(timer -> reach.visit(timer.stage(), reached));
        return reached;
    }
}
