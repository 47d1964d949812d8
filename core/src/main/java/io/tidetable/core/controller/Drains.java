package io.tidetable.core.controller;

import io.tidetable.core.state.ClusterState;
import io.tidetable.core.state.Decision;
import io.tidetable.wire.Request;

/** Decides operators' requests to take work off a node: for good by a drain, or for a restart by a hand-over. */
final class Drains {
    private final ClusterState state;

    Drains(ClusterState state) {
        this.state = state;
    }

    /** Such a request waits until the next tick is far off: a tick that finds a producer between two nodes makes no read fresh. */
    static boolean movesProducers(Request request) {
        return request instanceof Request.HandOver || (request instanceof Request.Drain drain && drain.draining());
    }

    void drain(AdminCall call, Request.Drain drain) {
        if (drain.draining()) release(call, drain.node(), new Decision.Vacate(drain.node(), true));
        else if (state.knows(drain.node())) call.propose(new Decision.Vacate(drain.node(), false));
        else call.refuse("there is no node named '" + drain.node() + "'");
    }

    void handOver(AdminCall call, Request.HandOver handOver) {
        release(call, handOver.node(), new Decision.Drain(handOver.node(), true));
    }

    private void release(AdminCall call, String node, Decision decision) {
        if (state.member(node) == null) call.refuse("no node named '" + node + "' is up");
        else if (!state.canSpare(node)) call.refuse("three copies need three nodes that are not draining");
        else call.propose(decision);
    }
}
