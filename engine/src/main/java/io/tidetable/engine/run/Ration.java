package io.tidetable.engine.run;

import io.tidetable.core.port.Allowance;
import java.util.concurrent.atomic.AtomicLong;

/** How many records one node may make up in an epoch for one kind of work that has fallen due. The rest stays due. Any thread. */
final class Ration {
    private final boolean unlimited;
    private final boolean empty;
    private final Allowance.Scope scope;
    private final AtomicLong left;
    private volatile boolean leftOut;

    Ration(Allowance allowance) {
        unlimited = allowance.dueRecords() == Allowance.ANY;
        empty = allowance.dueRecords() == 0;
        scope = allowance.scope();
        left = new AtomicLong(allowance.dueRecords());
    }

    boolean take(int partition) {
        if (unlimited) return true;
        if (scope.includes(partition)) return left.getAndDecrement() > 0;
        leftOut = true;
        return false;
    }

    /** For work that makes no records and is due in every epoch. Counting it could leave nothing for the rest, in any epoch. */
    boolean takeFree(int partition) {
        return !empty || take(partition);
    }

    boolean heldAnyBack() {
        return leftOut || left.get() < 0;
    }
}
