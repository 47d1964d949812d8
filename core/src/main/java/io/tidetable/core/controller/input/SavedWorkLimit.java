package io.tidetable.core.controller.input;

import io.tidetable.core.spi.engine.ShuffleBudget;
import java.util.function.IntSupplier;

/**
 * Fits saved updates, or work that has fallen due, into epochs, as {@link Portions} does for a batch of events. Each overflow
 * leads one step down:
 *
 * <ol>
 *   <li>The {@link WorkBudget} shrinks, until each node takes one update or timer.
 *   <li>Those get the highest limit that there is.
 *   <li>Only half of the partitions may take one, then a quarter, and so on. That finds the one at fault.
 *   <li>That one is given up: its change or its firing becomes a dead letter, where running it would end the nodes.
 * </ol>
 */
final class SavedWorkLimit {
    private final WorkBudget budget;
    private final long mostBytes;
    private final IntSupplier partitions;
    private ShuffleBudget.Scope scope = ShuffleBudget.Scope.ALL;

    /** The end of the range that overflowed last. The partitions from the scope's end up to here have yet to be tried. */
    private int suspectsEnd;

    /** @param partitions the cluster's count, which a founding controller does not know yet */
    SavedWorkLimit(long usualAmount, long mostBytes, IntSupplier partitions) {
        budget = new WorkBudget(usualAmount);
        this.mostBytes = mostBytes;
        this.partitions = partitions;
    }

    WorkBudget budget() {
        return budget;
    }

    long limitBytes() {
        return budget.limitBytes(mostBytes);
    }

    ShuffleBudget.Scope scope() {
        return scope;
    }

    /** Whether some partitions are left out, and must get their turn in the next epoch. */
    boolean isNarrowed() {
        return !scope.equals(ShuffleBudget.Scope.ALL);
    }

    void overflowed() {
        if (!budget.cannotBeParted()) {
            budget.overflowed();
            return;
        }
        int from = scope.from();
        suspectsEnd = Math.min(scope.to(), partitions.getAsInt());
        scope = new ShuffleBudget.Scope(from, from + Math.ceilDiv(suspectsEnd - from, 2), suspectsEnd - from == 1);
    }

    /** For an epoch of this work. A narrowed one may have had nothing to do, so it says nothing about the quota. */
    void committed(double fill) {
        if (!isNarrowed()) budget.committed(fill);
        else if (scope.to() < suspectsEnd) scope = new ShuffleBudget.Scope(scope.to(), suspectsEnd, false);
        else scope = ShuffleBudget.Scope.ALL;
    }

    /** For an epoch with all kinds of work, or a tick that needed none. The work that overflowed may be gone by now. */
    void caughtUp(double fill) {
        scope = ShuffleBudget.Scope.ALL;
        budget.committed(fill);
    }
}
