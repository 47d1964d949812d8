package io.tidetable.engine.plan;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.plan.step.Step;
import io.tidetable.engine.plan.step.Watch;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.window.WindowFolds;
import io.tidetable.engine.window.WindowedTable;
import io.tidetable.wire.kind.TableKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job, fitted to a catalog.
 *
 * @param revisedRules whether the {@link io.tidetable.wire.upgrade.RevisedRules} hold
 * @param stages by id: dead letters, each table's import, the job's own, each table's restore, then those that take
 *     the dead letters of stages in event time, then those of the clocks' reports, then those of failed firings,
 *     then those that empty abandoned indexes, then the {@linkplain ResentFold twins} of the job's stages. Ids are stored in lineage.
 * @param inlets by source number
 * @param windowed by table number
 */
public record Plan(
        int version,
        int rounds,
        boolean rowsMayExpire,
        boolean revisedRules,
        List<Target> tables,
        List<Stage> stages,
        int firstRestoringStage,
        List<Inlet> inlets,
        List<Watch> watches,
        Timing timing,
        List<WindowedTable> windowed) {
    public static final int DEAD_LETTER_STAGE = 0;

    /** The stage that takes a table's rows with their deadlines, from a backup. */
    public Stage restoring(int table) {
        return stages.get(firstRestoringStage + table);
    }

    /** The stage that takes a table's rows whole, each with a new TTL. */
    public Stage importing(int table) {
        return stages.get(1 + table);
    }

    /** An update may name a table that a later job has added. */
    public WindowedTable windowed(int table) {
        return table < windowed.size() ? windowed.get(table) : WindowedTable.NONE;
    }

    /** As {@link WindowFolds#showsEachStep}. */
    public boolean showsEachStep(Timing.Window window) {
        for (WindowedTable table : windowed)
            for (WindowedTable.Running running : table.running())
                if (running.paneTable() == window.timer().table())
                    return running.folds().showsEachStep();
        return false;
    }

    public boolean isWatched(int table) {
        for (Watch watch : watches) if (watch.table() == table) return true;
        return false;
    }

    /** The job is told of a table's expiries that have a later deadline than this. */
    public long reportedAfter(int table) {
        for (Watch watch : watches) if (watch.table() == table) return watch.sinceMillis();
        return Long.MAX_VALUE;
    }

    /** Whether a table's rows are records that wait for the watermark, be it for a stage that the job no longer has. */
    public boolean isHeld(int table) {
        return table < tables.size()
                && TableKind.holdsRecords(tables.get(table).shape().name());
    }

    /** @param floorMillis of an output: see {@link io.tidetable.wire.catalog.OutputFloors} */
    public record Target(Shape shape, long expiryMillis, long floorMillis, boolean everyCallRenews) {
        public Target(Shape shape, long expiryMillis) {
            this(shape, expiryMillis, 0, false);
        }
    }

    /**
     * A source. One that the job no longer reads has no steps.
     *
     * @param followed whether its records come from another job
     */
    public record Inlet(String name, Shape shape, List<Step> steps, boolean followed) {
        public Inlet(String name, Shape shape, List<Step> steps) {
            this(name, shape, steps, false);
        }
    }

    /**
     * @param key the slot of the key in the input; -1 for dead letters, which have none yet
     * @param fold null for the built-in stages
     * @param retrySource the source whose records go to this stage and no other
     */
    public record Stage(
            int id,
            String name,
            int round,
            int table,
            Shape input,
            int key,
            KeyedFlow.@Nullable Merge merge,
            KeyedFlow.@Nullable Fold fold,
            Shape emits,
            List<Step> then,
            String retrySource) {
        public boolean isTwin() {
            return fold instanceof ResentFold;
        }

        public Stage uncombined() {
            return new Stage(id, name, round, table, input, key, null, fold, emits, then, retrySource);
        }

        public Stage with(int otherId, KeyedFlow.Fold otherFold) {
            return new Stage(otherId, name, round, table, input, key, merge, otherFold, emits, then, retrySource);
        }
    }
}
