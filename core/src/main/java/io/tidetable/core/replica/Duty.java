package io.tidetable.core.replica;

import io.tidetable.core.member.Context;
import io.tidetable.core.metadata.Placement;

/** Why this node is to have a partition's rows in memory. */
enum Duty {
    OWNER,
    /** The controller will swap it with the owner once it is level, so it is built at once and never dropped. */
    TRANSFER_TARGET,
    /** A cache: nothing waits for it, and it gives way when time or memory is short. */
    STANDBY,
    NONE;

    /** @param hasRows whether they are in memory already. A fenced node keeps those as standbys, so that it can take its places back at once. */
    static Duty of(Context context, int partition, boolean hasRows) {
        Placement placement = context.state().placement(partition);
        if (placement.assigned().ownedBy(context.self())) return OWNER;
        if (placement.loadedOn(context.self())) return TRANSFER_TARGET;
        boolean wanted = placement.hasStandby(context.self())
                || (hasRows && context.state().hasClaim(partition, context.self()));
        return context.tuning().standbys() && wanted ? STANDBY : NONE;
    }
}
