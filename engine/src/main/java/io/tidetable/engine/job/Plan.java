package io.tidetable.engine.job;

import io.tidetable.api.KeyedFlow;
import io.tidetable.engine.tuple.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job, fitted to a catalog.
 *
 * @param stages by id: dead letters, each table's import, the job's own, then each table's restore. Ids are stored in lineage.
 * @param inlets by source number
 */
public record Plan(
        int version,
        int rounds,
        List<Target> tables,
        List<Stage> stages,
        List<Inlet> inlets,
        List<Watch> watches,
        Timing timing) {
    public static final int DEAD_LETTER_STAGE = 0;

    /** The stage that takes a table's rows with their deadlines, from a backup. */
    public Stage restoring(int table) {
        return stages.get(stages.size() - tables.size() + table);
    }

    public boolean isWatched(int table) {
        for (Watch watch : watches) if (watch.table() == table) return true;
        return false;
    }

    public record Target(Shape shape, long expiryMillis) {}

    /** A source. One that the job no longer reads has no steps. */
    public record Inlet(String name, Shape shape, List<Step> steps) {}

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
            String retrySource) {}
}
