package io.tidetable.core.member;

import io.tidetable.core.message.ToController;
import io.tidetable.core.message.ToMember;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.decision.Member;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.cluster.TrafficClass;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * R16: this node as one of the others' {@link Witnesses}. The controller must know when each vouch ends. So this node lists those that
 * still run when it confirms a decision, and none outlasts its read lease, in case it confirms nothing more.
 */
final class Vouches {
    static final Duration LENGTH = Duration.ofMillis(200);

    private final Context context;
    private final ClusterState state;
    private final Map<Peer, Long> untilNanos = new LinkedHashMap<>();

    Vouches(Context context) {
        this.context = context;
        state = context.state();
    }

    /** @param version that of the last commit or routing version that this node knows */
    void give(Peer asker, ToMember.AskToVouch request, long version, long readLeaseUntilNanos) {
        Member self = state.member(context.self().name());
        // The controller does not wait for a node without rows, so such a node may be behind.
        if (self == null || !state.givesRows(self)) return;
        long now = context.now();
        long lengthNanos = Math.min(LENGTH.toNanos(), readLeaseUntilNanos - now);
        if (lengthNanos <= 0) return;
        untilNanos.put(asker, now + lengthNanos);
        context.send(asker, TrafficClass.PROMPT, new ToMember.Vouch(request.askedNanos(), version, lengthNanos));
    }

    List<ToController.Vouched> running() {
        long now = context.now();
        untilNanos.values().removeIf(until -> until <= now);
        return untilNanos.entrySet().stream()
                .map(vouch -> new ToController.Vouched(vouch.getKey(), vouch.getValue() - now))
                .toList();
    }
}
