package io.tidetable.engine.plan;

import io.tidetable.engine.plan.step.OutputLog;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.window.WindowedTable;
import io.tidetable.wire.kind.SourceKind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * R4: works out a job's {@link io.tidetable.wire.catalog.Overtaking}. It follows each source's events to every stage that they can reach
 * in their own epoch, and compares the stages that share a table. A path ends at a timer and where records wait for a watermark, since
 * their times order them from there on.
 */
public final class Overtakers {
    /** In what order a stage gets some records. */
    private enum Order {
        /** That of their events, also among the records of other stages in that round. */
        OF_EVENTS,
        /** None that follows the events: they are merged, or come from a combining stage or from a table's changes. */
        LOST,
        /** They carry a window's figures, and no two windows write the same field. */
        OF_FIGURES
    }

    /** @param feeder what sends the records: a stage's id, the complement of a watch's position, or {@link #SOURCE} */
    private record Visit(int stage, Order order, int feeder) {}

    private static final int SOURCE = Integer.MIN_VALUE;

    private final Plan plan;

    private Overtakers(Plan plan) {
        this.plan = plan;
    }

    /** For each of the job's own sources and each import, the sources whose events may overtake its events. */
    public static Map<String, List<String>> of(Plan plan) {
        var paths = new Overtakers(plan);
        Map<String, Set<Visit>> reached = new TreeMap<>();
        for (Plan.Inlet inlet : plan.inlets()) {
            SourceKind kind = SourceKind.of(inlet.name());
            if (kind instanceof SourceKind.Declared || kind instanceof SourceKind.Import)
                paths.follow(
                        inlet.steps(),
                        SOURCE,
                        Order.OF_EVENTS,
                        reached.computeIfAbsent(inlet.name(), _ -> new HashSet<>()));
        }
        Map<String, List<String>> overtakers = new TreeMap<>();
        reached.forEach((earlier, visits) -> overtakers.put(
                earlier,
                reached.entrySet().stream()
                        .filter(later -> !paths.areInOrder(visits, later.getValue()))
                        .map(Map.Entry::getKey)
                        .toList()));
        return overtakers;
    }

    private void follow(List<Step> steps, int feeder, Order order, Set<Visit> reached) {
        Reach.forEachSend(
                steps, id -> visit(id, feeder, plan.stages().get(id).merge() == null ? order : Order.LOST, reached));
    }

    private void visit(int id, int feeder, Order order, Set<Visit> reached) {
        if (!reached.add(new Visit(id, order, feeder))) return;
        Plan.Stage stage = plan.stages().get(id);
        follow(stage.then(), id, order, reached);
        if (onlyReads(stage)) return;
        // Indexes, histories and copies take each row's changes in the order in which the row had them.
        for (int position = 0; position < plan.watches().size(); position++) {
            Watch watch = plan.watches().get(position);
            if (watch.table() == stage.table() && watch.taker() == Watch.Taker.JOB)
                follow(watch.then(), ~position, Order.LOST, reached);
        }
        for (WindowedTable table : plan.windowed())
            for (WindowedTable.Running window : table.running())
                if (window.paneTable() == stage.table() && isInBatchTime(window))
                    visit(window.showStage(), id, Order.OF_FIGURES, reached);
    }

    private boolean isInBatchTime(WindowedTable.Running running) {
        return plan.timing().windows().stream()
                .anyMatch(window -> window.timer().table() == running.paneTable()
                        && window.sequence().isEmpty());
    }

    private boolean areInOrder(Set<Visit> earlier, Set<Visit> later) {
        return earlier.stream().allMatch(first -> later.stream().allMatch(second -> areInOrder(first, second)));
    }

    private boolean areInOrder(Visit earlier, Visit later) {
        Plan.Stage first = plan.stages().get(earlier.stage);
        Plan.Stage second = plan.stages().get(later.stage);
        if (first.table() != second.table() || (onlyReads(first) && onlyReads(second))) return true;
        if (earlier.order == Order.OF_FIGURES && later.order == Order.OF_FIGURES) return true;
        if (first.round() != second.round()) return first.round() < second.round();
        if (earlier.order == Order.OF_EVENTS && later.order == Order.OF_EVENTS) return true;
        if (earlier.stage != later.stage) return false;
        // A merge gives the same in any order. One feeder keeps the order of each of its rows, which an output usually
        // has as its keys.
        return first.merge() != null || (first.fold() instanceof OutputLog && earlier.feeder == later.feeder);
    }

    private static boolean onlyReads(Plan.Stage stage) {
        return stage.fold() instanceof LookUpFold;
    }
}
