package io.tidetable.core.controller.health;

import io.tidetable.core.controller.health.Blame.Wait;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The links on which members say that their messages do not get through. A link has two ends, and one must take the blame. */
public record StalledLinks(List<Wait> links) {
    public static final StalledLinks NONE = new StalledLinks(List.of());

    /** Just enough less than the others' to spare the controller between equals. */
    private static final double CONTROLLER_WEIGHT = 1 - 1e-6;

    static StalledLinks of(Map<Peer, ToController.Heartbeat> heartbeats, ClusterState state) {
        List<Wait> links = new ArrayList<>(0);
        heartbeats.forEach((from, heartbeat) -> {
            for (ToController.Stall stall : heartbeat.vitals().stalls())
                if (state.isMember(stall.peer())) links.add(new Wait(from, stall.peer(), stall.nanos()));
        });
        return new StalledLinks(links);
    }

    /**
     * Few nodes that touch all these links, each with its longest stall. Silent ones come first, then those that are
     * fenced already, and then those on the most links. Between equals the controller is spared, and then the sender.
     */
    Map<Peer, Long> blame(ClusterState state, Predicate<Peer> silent) {
        Map<Peer, Long> blamed = new LinkedHashMap<>();
        Blame.assign(
                        links,
                        Comparator.<Peer, Boolean>comparing(silent::test)
                                .thenComparing(node -> state.nodes().fenced().contains(node.name())),
                        (_, end) -> end.equals(state.controller()) ? CONTROLLER_WEIGHT : 1)
                .forEach((node, waits) -> waits.forEach(wait -> blamed.merge(node, wait.nanos(), Math::max)));
        return blamed;
    }

    /** For the cluster's status. */
    public List<String> problems(long leastNanos) {
        Map<String, List<String>> unreached = new LinkedHashMap<>();
        for (Wait link : links) {
            if (link.nanos() > leastNanos)
                unreached
                        .computeIfAbsent(link.from().name(), _ -> new ArrayList<>())
                        .add(link.to().name());
        }
        return unreached.entrySet().stream()
                .map(entry -> entry.getKey() + ": its messages do not reach " + entry.getValue())
                .toList();
    }

    /** A link to an incarnation that has since been removed says nothing of its successor. */
    public boolean reachesAll(String node, List<String> others, ClusterState state) {
        return links.stream()
                .filter(link -> state.isMember(link.from()) && state.isMember(link.to()))
                .noneMatch(link -> (link.from().name().equals(node)
                                && others.contains(link.to().name()))
                        || (link.to().name().equals(node)
                                && others.contains(link.from().name())));
    }
}
