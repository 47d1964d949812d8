package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.core.port.Peer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The pairs of nodes whose links were stalled when a node was last set aside. They go by name, and so outlast its restart. */
final class BrokenLinks {
    private final Set<List<String>> pairs = new HashSet<>();

    void note(Map<Peer, ToController.Heartbeat> heartbeats) {
        forget();
        heartbeats.forEach((one, heartbeat) -> heartbeat.stalled().forEach(other -> {
            pairs.add(List.of(one.name(), other.name()));
            pairs.add(List.of(other.name(), one.name()));
        }));
    }

    void forget() {
        pairs.clear();
    }

    boolean reachesAll(String node, List<String> others) {
        return others.stream().noneMatch(other -> pairs.contains(List.of(node, other)));
    }
}
