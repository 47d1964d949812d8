package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.state.Placement;

/** Why this node is to have a partition's rows in memory. */
enum Duty {
    OWNER,
    /** The controller will swap it with the owner once it is level, so it is built at once and never dropped. */
    SUCCESSOR,
    /** A cache: nothing waits for it, and it gives way when time or memory is short. */
    STANDBY,
    NONE;

    static Duty of(Context context, int partition) {
        Placement placement = context.state().placement(partition);
        if (placement.assigned().ownedBy(context.self())) return OWNER;
        if (placement.loadedOn(context.self())) return SUCCESSOR;
        return context.tuning().standbys() && placement.hasStandby(context.self()) ? STANDBY : NONE;
    }
}
