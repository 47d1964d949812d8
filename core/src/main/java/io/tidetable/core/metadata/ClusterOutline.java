package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.JobVersion;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.codec.Format;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The part of a {@link ClusterState} by which a node and its children keep in step. Other threads may read it.
 *
 * @param drained whether an operator has drained this node
 * @param controls whether this node is the controller
 * @param addresses by name, of all nodes that have been members and are not retired. It is empty while there is no named job.
 * @param founders how many members a new job can start on
 */
public record ClusterOutline(
        long cluster,
        int intervalMillis,
        JobVersion job,
        NamedJobs namedJobs,
        boolean drained,
        boolean controls,
        Map<String, String> addresses,
        int founders,
        Format format) {
    public static ClusterOutline of(ClusterState state, Peer self) {
        Map<String, String> addresses = new LinkedHashMap<>();
        if (!state.namedJobs.directory().jobs().isEmpty()) {
            state.members()
                    .forEach(
                            member -> addresses.put(member.name(), member.peer().address()));
            state.nodes().absent().forEach(peer -> addresses.put(peer.name(), peer.address()));
            addresses.keySet().removeAll(state.retired());
        }
        return new ClusterOutline(
                state.cluster,
                state.intervalMillis,
                state.job(),
                state.namedJobs,
                state.nodes.decommissioned.contains(self.name()),
                self.equals(state.controller),
                addresses,
                addresses.isEmpty() ? 0 : state.nodes.founders().size(),
                state.format);
    }
}
