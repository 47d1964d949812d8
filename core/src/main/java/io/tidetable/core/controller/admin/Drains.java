package io.tidetable.core.controller.admin;

import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.ControlLog;
import io.tidetable.wire.AdminRequest;
import io.tidetable.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Decides operators' requests to take work off a node: for good by a drain, or for a restart by a hand-over. */
final class Drains {
    private final ClusterState state;

    Drains(ClusterState state) {
        this.state = state;
    }

    /** Such a request waits until the next tick is far off: a tick that finds a producer between two nodes makes no read fresh. */
    static boolean movesProducers(Request request) {
        return request instanceof AdminRequest.HandOver
                || (request instanceof AdminRequest.Drain drain && drain.draining());
    }

    void drain(AdminCall call, AdminRequest.Drain drain) {
        if (drain.draining())
            release(call, drain.node(), ControlLog.VOTERS, _ -> new Decision.Decommission(drain.node(), true));
        else if (state.nodes().knows(drain.node())) call.propose(new Decision.Decommission(drain.node(), false));
        else call.refuse("there is no node named '" + drain.node() + "'");
    }

    /** The disk of a node that stops goes on counting as a copy and a vote only if an operator has said that it returns. */
    void handOver(AdminCall call, AdminRequest.HandOver handOver) {
        release(
                call,
                handOver.node(),
                ReplicaSet.SIZE,
                member -> handOver.returning()
                        ? new Decision.Restart(member.peer(), true)
                        : new Decision.Drain(member.name(), true));
    }

    private void release(AdminCall call, String node, int leastOthers, Function<Member, Decision> decision) {
        Member member = state.member(node);
        long others = state.nodes().stayingWithout(node);
        if (member == null) call.refuse("no node named '" + node + "' is up");
        else if (others < leastOthers)
            call.refuse(
                    "without '%s', only %d nodes would be up and not draining, and the cluster needs %d: add a node first"
                            .formatted(node, others, leastOthers));
        else call.propose(decision.apply(member));
    }

    /** A drain that would leave too few nodes is refused, but a retirement is not, and other nodes may fail meanwhile. */
    static Optional<String> stuck(ClusterState state, List<String> voters) {
        long staying =
                state.members().stream().filter(member -> !member.draining()).count();
        long mayVote = state.members().stream()
                .filter(member -> !state.nodes().decommissioned(member))
                .count();
        List<String> stuck = state.members().stream()
                .filter(Member::draining)
                .filter(member -> (staying < ReplicaSet.SIZE && state.needsCopyOn(member.name()))
                        || (mayVote < ControlLog.VOTERS
                                && state.nodes().decommissioned(member)
                                && voters.contains(member.name())))
                .map(Member::name)
                .toList();
        if (stuck.isEmpty()) return Optional.empty();
        return Optional.of(
                stuck + " cannot finish draining, since three copies and five voters need five nodes that are"
                        + " not draining; add nodes, or undo the drain");
    }
}
