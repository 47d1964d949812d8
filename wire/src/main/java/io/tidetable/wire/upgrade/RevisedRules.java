package io.tidetable.wire.upgrade;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.codec.Format;
import java.util.List;

/**
 * 0.10.0 has changed what some built-in folds write, and in which order. A job version that 0.9.0's nodes ran, or may still have to
 * run, keeps 0.9.0's rules, or else its lineage would replay to other digests. Finalizing the upgrade starts a version with the new ones.
 */
public final class RevisedRules {
    private RevisedRules() {}

    public static boolean holdIn(Catalog catalog) {
        return catalog.declarations().revisedRules();
    }

    public static boolean areDue(Catalog running, Format active) {
        return areAllowed(active) && !holdIn(running);
    }

    /** The catalog with the rules of that active format. */
    public static Catalog under(Format active, Catalog catalog) {
        return catalog.declaring(draft -> {
            draft.revisedRules = areAllowed(active);
            if (draft.revisedRules) return;
            draft.awaitedClocks.clear();
            draft.overtakers.clear();
            draft.guardedStages = List.of();
        });
    }

    private static boolean areAllowed(Format active) {
        return !Format.V9.isAfter(active);
    }
}
