package io.tidetable.core.controller.health;

import io.tidetable.core.spi.cluster.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;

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
     * Gives each wait to one of its ends. The node whose waits weigh the most takes them all, and so on with the rest. Between
     * equals, the node that was waited for is blamed.
     *
     * @param first what outranks the weight; the greatest node is blamed
     * @param weight how much a wait speaks against that end
     */
    static Map<Peer, List<Wait>> assign(
            List<Wait> waits, Comparator<Peer> first, ToDoubleBiFunction<Wait, Peer> weight) {
        Map<Peer, List<Wait>> blamed = new LinkedHashMap<>();
        List<Wait> left = new ArrayList<>(waits);
        while (!left.isEmpty()) {
            Map<Peer, Double> sums = new LinkedHashMap<>();
            left.forEach(wait -> sums.merge(wait.to, weight.applyAsDouble(wait, wait.to), Double::sum));
            left.forEach(wait -> sums.merge(wait.from, weight.applyAsDouble(wait, wait.from), Double::sum));
            Peer worst = Collections.max(sums.keySet(), first.thenComparing(node -> sums.getOrDefault(node, 0.0)));
            blamed.put(worst, left.stream().filter(wait -> wait.touches(worst)).toList());
            left.removeIf(wait -> wait.touches(worst));
        }
        return blamed;
    }
}
