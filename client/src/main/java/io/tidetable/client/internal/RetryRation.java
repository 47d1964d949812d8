package io.tidetable.client.internal;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Limits the retries of reads and updates at a node that serves none. Calls pile up for as long as an outage lasts, and
 * refusing them all again and again would take the processor from the node's recovery. A few go ahead at each sweep, and
 * the first that succeeds lets the rest follow. Event loop only.
 */
final class RetryRation {
    static final int PER_SWEEP = 8;

    private final Set<String> serving = new HashSet<>();
    private final Map<String, Integer> sent = new HashMap<>();

    void served(String node) {
        serving.add(node);
    }

    boolean admits(String node) {
        return serving.contains(node) || sent.merge(node, 1, Integer::sum) <= PER_SWEEP;
    }

    void sweepEnded() {
        serving.clear();
        sent.clear();
    }
}
