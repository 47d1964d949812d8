package io.tidetable.client.internal.net;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the reads and updates at a node that has answered none for a while. Calls pile up for as long as an outage lasts,
 * in every client, and refusing them would take the processor from the node's recovery. So one at a time goes ahead, and
 * the first answer lets the rest follow. Event loop only.
 */
final class RetryBudget {
    /** A failover is over sooner, so its retries are not held up. It is also the longest gap between two tries. */
    static final long FREE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The ration lengthens an outage by one part in so many at most. */
    private static final int GAPS_AN_OUTAGE = 8;

    private static final class Outage {
        final long sinceNanos;
        long triedNanos;

        Outage(long now) {
            sinceNanos = now;
            triedNanos = now;
        }

        boolean admits(long now) {
            long length = now - sinceNanos;
            if (length > FREE_NANOS && now - triedNanos < Math.min(length / GAPS_AN_OUTAGE, FREE_NANOS)) return false;
            triedNanos = now;
            return true;
        }
    }

    /** By node, from the first retry after its last answer. */
    private final Map<String, Outage> outages = new HashMap<>();

    /** The same, but any node's answer ends them all. */
    private final Map<String, Outage> outagesOfAll = new HashMap<>();

    void served(String node) {
        if (outages.isEmpty()) return;
        outages.remove(node);
        outagesOfAll.clear();
    }

    boolean doubts(String node) {
        return outages.containsKey(node);
    }

    boolean admitsRetry(String node, long now) {
        outagesOfAll.computeIfAbsent(node, unused -> new Outage(now));
        return outages.computeIfAbsent(node, unused -> new Outage(now)).admits(now);
    }

    /** While any node answers, so may a standby, or this node for another partition. So only an outage of all holds new calls. */
    boolean admitsFirstTry(String node, long now) {
        Outage outage = outagesOfAll.get(node);
        return outage == null || outage.admits(now);
    }
}
