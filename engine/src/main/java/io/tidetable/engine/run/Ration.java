package io.tidetable.engine.run;

import io.tidetable.core.port.Allowance;
import java.util.concurrent.atomic.AtomicLong;

/** How many records one node may make up in an epoch for one kind of work that has fallen due. The rest stays due. Any thread. */
final class Ration {
    private final boolean unlimited;
    private final boolean empty;
    private final AtomicLong left;

    Ration(Allowance allowance) {
        unlimited = allowance.dueRecords() == Allowance.ANY;
        empty = allowance.dueRecords() == 0;
        left = new AtomicLong(allowance.dueRecords());
    }

    boolean take() {
        return unlimited || left.getAndDecrement() > 0;
    }

    /** For work that makes no records and is due in every epoch. Counting it could leave nothing for the rest, in any epoch. */
    boolean takeFree() {
        return !empty || take();
    }

    boolean heldAnyBack() {
        return left.get() < 0;
    }
}
