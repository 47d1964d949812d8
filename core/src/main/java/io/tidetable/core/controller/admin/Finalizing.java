package io.tidetable.core.controller.admin;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Decision;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.Status;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whether the active format may rise: only when every node that may come back is up, and writes the newer format. */
final class Finalizing {
    private Finalizing() {}

    static void decide(AdminCall call, LeaderContext context) {
        ClusterState state = context.state();
        int format = newest(state);
        if (format <= state.format().number()) call.done();
        else
            call.propose(
                    new Decision.Finalize(format),
                    () -> obstacle(state, context.ports().controlLog().voters(), format));
    }

    static Status.Upgrade status(ClusterState state, List<String> voters) {
        int format = newest(state);
        boolean underWay = format > state.format().number();
        String obstacle = underWay ? obstacle(state, voters, format).orElse("") : "";
        return new Status.Upgrade(state.format().release(), underWay && obstacle.isEmpty(), obstacle);
    }

    private static int newest(ClusterState state) {
        return state.members().stream()
                .mapToInt(member -> member.build().newestFormat())
                .max()
                .orElse(0);
    }

    private static Optional<String> obstacle(ClusterState state, List<String> voters, int format) {
        List<String> earlier = state.members().stream()
                .filter(member -> member.build().newestFormat() < format)
                .map(Member::name)
                .toList();
        if (!earlier.isEmpty())
            return Optional.of("the nodes " + earlier + " still run an earlier release: upgrade them first");
        List<String> down = Stream.concat(state.nodes().absent().stream().map(Peer::name), voters.stream())
                .filter(node -> state.member(node) == null && !state.retired().contains(node))
                .distinct()
                .toList();
        if (down.isEmpty()) return Optional.empty();
        return Optional.of("the nodes " + down
                + " are down: start them on the new release, or retire those that are gone for good");
    }
}
