package io.tidetable.core.controller.placement;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.controller.health.StalledLinks;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Placement;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Grouping;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.metadata.decision.Proposal;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans and applies a few failovers of a cluster that does not exist. A process's first failover would otherwise run in the interpreter,
 * and take four times as long while all updates wait. It shares nothing with the node. See journal/cost-of-a-record.md.
 */
public final class FailoverRehearsal {
    private static final int NODES = 12;
    private static final int PARTITIONS = 4096;
    private static final int FAILOVERS = 6;

    private final ClusterState state = new ClusterState();
    private final Planner planner = new Planner(Tuning.DEFAULTS.followerSpread(), true, _ -> true);

    private FailoverRehearsal() {}

    /** Any thread. Gives the state in which that cluster ends. */
    public static ClusterState run() {
        var rehearsal = new FailoverRehearsal();
        List<Peer> nodes = new ArrayList<>();
        for (int i = 0; i < NODES; i++) nodes.add(new Peer("n" + i, i + 1, "n" + i));
        rehearsal.apply(List.of(new Decision.Found(1, PARTITIONS, 1)));
        nodes.forEach(node -> rehearsal.apply(List.of(new Decision.Admit(new Member(node, 1, node.name(), false)))));
        rehearsal.repairAfter(List.of());
        for (int i = 0; i < FAILOVERS; i++) {
            Peer lost = nodes.get(i);
            rehearsal.repairAfter(
                    i % 2 == 0
                            ? List.of(new Decision.FenceKeepingHistory(lost.name(), true))
                            : List.of(new Decision.Remove(lost), new Decision.Await(lost, true)));
        }
        return rehearsal.state;
    }

    private void repairAfter(List<Decision> aboutMembers) {
        List<Decision.Assign> terms = planner.repairs(state.after(aboutMembers), StalledLinks.NONE);
        List<Decision> failover = new ArrayList<>(aboutMembers);
        failover.addAll(terms);
        apply(failover);
        List<Decision> segments = new ArrayList<>();
        for (Decision.Assign term : terms) {
            Placement placement = state.placement(term.partition());
            List<String> inSync = aboutMembers.isEmpty() ? term.replicaSet() : placement.inSync();
            segments.add(
                    new Decision.Activate(term.partition(), placement.assigned().term(), inSync));
        }
        apply(segments);
    }

    private void apply(List<Decision> decisions) {
        state.apply(Proposal.CODEC.encode(state.format(), new Proposal(state.version(), 0, Grouping.of(decisions))));
        var _ = state.ownerPlaces();
    }
}
