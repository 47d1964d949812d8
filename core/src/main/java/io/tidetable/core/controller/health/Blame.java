package io.tidetable.core.controller.health;

import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A wait has two ends, and either may be its cause. This finds few nodes that explain all the waits. */
final class Blame {
    /** One node has waited for another, or for its own disk. */
    record Wait(Peer from, Peer to, long nanos) {
        boolean touches(Peer node) {
            return from.equals(node) || to.equals(node);
        }

        Peer otherThan(Peer node) {
            return from.equals(node) ? to : from;
        }
    }

    private Blame() {}

    /**
     * Gives each wait to one of its ends. The node at the most ends takes all its waits, and so on with the rest.
     *
     * @param first what outranks the number of ends; the greatest node is blamed
     * @param amongEquals what decides otherwise. After it, the node that was waited for is blamed.
     */
    static Map<Peer, List<Wait>> assign(List<Wait> waits, Comparator<Peer> first, Comparator<Peer> amongEquals) {
        Map<Peer, List<Wait>> blamed = new LinkedHashMap<>();
        List<Wait> left = new ArrayList<>(waits);
        while (!left.isEmpty()) {
            Map<Peer, Integer> ends = new LinkedHashMap<>();
            left.forEach(wait -> ends.merge(wait.to, 1, Integer::sum));
            left.forEach(wait -> ends.merge(wait.from, 1, Integer::sum));
            Peer worst = Collections.max(
                    ends.keySet(),
                    first.thenComparing(node -> ends.getOrDefault(node, 0)).thenComparing(amongEquals));
            blamed.put(worst, left.stream().filter(wait -> wait.touches(worst)).toList());
            left.removeIf(wait -> wait.touches(worst));
        }
        return blamed;
    }
}
