package io.tidetable.engine.task;

import io.tidetable.core.spi.engine.ShuffleBudget;
import java.util.concurrent.atomic.AtomicLong;

/** How many records one node may make up in an epoch for one kind of work that has fallen due. The rest stays due. Any thread. */
public final class DueWorkBudget {
    private final boolean unlimited;
    private final boolean empty;
    private final ShuffleBudget.Scope scope;
    private final AtomicLong left;
    private volatile boolean leftOut;

    public DueWorkBudget(ShuffleBudget shuffleBudget) {
        unlimited = shuffleBudget.dueRecords() == ShuffleBudget.ANY;
        empty = shuffleBudget.dueRecords() == 0;
        scope = shuffleBudget.scope();
        left = new AtomicLong(shuffleBudget.dueRecords());
    }

    public boolean take(int partition) {
        if (unlimited) return true;
        if (scope.includes(partition)) return left.getAndDecrement() > 0;
        leftOut = true;
        return false;
    }

    /** For work that makes no records and is due in every epoch. Counting it could leave nothing for the rest, in any epoch. */
    boolean takeFree(int partition) {
        return !empty || take(partition);
    }

    public boolean heldAnyBack() {
        return leftOut || left.get() < 0;
    }
}
