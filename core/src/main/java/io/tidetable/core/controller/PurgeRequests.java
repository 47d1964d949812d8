package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;

/** Starts the purges of history that erasures ask for, and says how far each has got. */
final class PurgeRequests {
    private final ClusterState state;

    PurgeRequests(ClusterState state) {
        this.state = state;
    }

    void purge(AdminCall call, Request.Purge purge) {
        if (purge.epoch() > state.wholeEpoch()) call.refuse("epoch " + purge.epoch() + " has not committed");
        else if (purge.epoch() <= state.purges().wanted()) call.done();
        else call.propose(new Decision.Purge());
    }

    Reply progress(Request.GetPurge get) {
        return get.epoch() <= state.purges().wanted()
                ? state.purgeProgress(get.id(), get.epoch())
                : new Reply.Refused(get.id(), Refusal.INVALID, "there has been no erasure " + get.epoch());
    }
}
