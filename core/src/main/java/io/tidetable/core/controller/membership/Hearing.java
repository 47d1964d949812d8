package io.tidetable.core.controller.membership;

import io.tidetable.core.controller.context.LeaderContext;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the lead for as long as this controller hears most voters, or most members. It only renews a deadline in the control log.
 * So a controller that is deaf, and one whose thread hangs, both lose the lead without having to notice.
 */
public final class Hearing {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A node that has just started takes a while from its admission to its first heartbeat, so its request counts for so many windows. */
    private static final int NEWCOMER_WINDOWS = 3;

    private final LeaderContext context;
    private final long windowNanos;

    /** Until when each node counts as heard. */
    private final Map<String, Long> untilNanos = new HashMap<>();

    private final Map<String, Long> askedNanos = new HashMap<>();
    private long lookedNanos;

    public Hearing(LeaderContext context) {
        this.context = context;
        // By then a controller that works has fenced a node whose disk or links have stalled, even its own.
        windowNanos = context.tuning().stallAfter().toNanos() + context.tuning().roundNanos();
        lookedNanos = context.now() - LOOK_NANOS;
    }

    public void heartbeat(Peer member) {
        heard(member.name(), windowNanos);
    }

    /** A member asks to join when it gets no lease, which is no sign that this controller works. */
    public void askedToJoin(Peer node) {
        askedNanos.put(node.name(), context.now());
        if (!context.state().isMember(node)) heard(node.name(), NEWCOMER_WINDOWS * windowNanos);
    }

    private void heard(String node, long forNanos) {
        long now = context.now();
        untilNanos.put(node, now + forNanos);
        if (now - lookedNanos < LOOK_NANOS) return;
        lookedNanos = now;
        untilNanos.values().removeIf(nanos -> nanos - now <= 0);
        askedNanos.values().removeIf(nanos -> now - nanos >= windowNanos);
        long leftNanos = Math.max(
                leftNanos(context.ports().controlLog().voters()),
                leftNanos(context.state().members().stream().map(Member::name).toList()));
        if (leftNanos > 0) context.ports().controlLog().keepLead(Duration.ofNanos(leftNanos));
    }

    /** Whether that node's requests to join have lately arrived. */
    boolean hasAsked(String node) {
        return askedNanos.containsKey(node);
    }

    /** For how long most of those nodes will yet count as heard. This node alone proves nothing. */
    private long leftNanos(List<String> nodes) {
        if (nodes.size() < 2) return 0;
        return nodes.stream().mapToLong(this::leftNanos).sorted().toArray()[(nodes.size() - 1) / 2];
    }

    private long leftNanos(String node) {
        long now = context.now();
        return untilNanos.getOrDefault(node, now) - now;
    }
}
