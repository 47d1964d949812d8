package io.tidetable.core.wal;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Spread;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.ReplicaSet;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The one way by which a caller is told that its update is saved, or how it was judged.
 *
 * <p>R16: a node that has left a replica set may not know it. As the owner or a standby, it would answer an account's reads
 * without the updates of the next term. So a partition's answers are held back until the loss of a replica has {@link Spread spread nearly}.
 * The nodes that stay learn of the term with the log's tail.
 */
final class Acknowledgements {
    private record Held(long version, Caller caller, Reply answer) {}

    private final ClusterState state;
    private final Spread.Mark spread;
    private final @Nullable ReplicaSet[] replicaSets;

    /** By partition, the version of the state by which a node had last left its replica set. */
    private final long[] leftVersions;

    /** It holds a lease's worth at most, since a node that hears no more of the spread takes no more updates. */
    private final List<Held> held = new ArrayList<>();

    private long lastLeftVersion;

    Acknowledgements(Context context, Spread spread) {
        this.spread = spread.nearly();
        state = context.state();
        replicaSets = new ReplicaSet[state.partitions()];
        leftVersions = new long[state.partitions()];
    }

    /** Call for each partition when terms have changed, before any update is answered. */
    void follow(int partition, ReplicaSet next) {
        ReplicaSet old = replicaSets[partition];
        if (old != null && old.term() == next.term()) return;
        replicaSets[partition] = next;
        // Anybody may have been in a term that this node has not seen.
        if (old == null || next.term() > old.term() + 1 || !next.peers().containsAll(old.peers()))
            leftVersions[partition] = lastLeftVersion = state.version();
    }

    /** Call after each lease. */
    void release() {
        held.removeIf(one -> {
            if (!spread.hasSpread(one.version)) return false;
            one.caller.reply(one.answer);
            return true;
        });
    }

    /** @param partition that of the update's row */
    void send(int partition, Caller caller, Reply answer) {
        if (spread.hasSpread(lastLeftVersion) || spread.hasSpread(leftVersions[partition])) {
            caller.reply(answer);
            return;
        }
        held.add(new Held(leftVersions[partition], caller, answer));
        spread.hurry();
    }
}
