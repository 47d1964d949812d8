package io.tidetable.engine.run;

import io.tidetable.core.port.Allowance;
import java.util.concurrent.atomic.AtomicLong;

/** How many records one node may make up in an epoch for one kind of work that has fallen due. The rest stays due. Any thread. */
final class Ration {
    private final boolean unlimited;
    private final AtomicLong left;

    Ration(Allowance allowance) {
        unlimited = allowance.dueRecords() == Allowance.ANY;
        left = new AtomicLong(allowance.dueRecords());
    }

    boolean take() {
        return unlimited || left.getAndDecrement() > 0;
    }

    boolean heldAnyBack() {
        return left.get() < 0;
    }
}
