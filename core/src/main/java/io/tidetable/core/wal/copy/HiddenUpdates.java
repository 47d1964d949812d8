package io.tidetable.core.wal.copy;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Spread;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.metadata.Layout;
import io.tidetable.core.spi.storage.ChunkBatch;
import io.tidetable.core.wal.PendingRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R16: the updates of the newest epoch, for as long as pooled reads get the epoch before. The owner that ran the epoch knows them
 * from its log. A standby, or an owner that has taken over since, knows them only from that epoch's lineage.
 */
public final class HiddenUpdates {
    private final Context context;
    private final ClusterState state;
    private final Spread spread;
    private final List<ChunkBatch> uncommitted = new ArrayList<>();

    /** The partitions in whose replica sets this node was when the hidden epoch committed. */
    private final BitSet followed = new BitSet();

    private @Nullable Layout followedIn;
    private @Nullable LineageUpdates hidden;
    private long epoch;

    public HiddenUpdates(Context context, Spread spread) {
        this.context = context;
        this.spread = spread;
        state = context.state();
    }

    /** Call with all lineage that reaches this node. */
    public void arrived(List<ChunkBatch> lineage) {
        uncommitted.addAll(lineage);
    }

    public void reconcile() {
        if (epoch != state.wholeEpoch()) {
            epoch = state.wholeEpoch();
            hidden = null;
            if (spread.hiddenUntilNanos().isPresent()) keep();
        }
        uncommitted.removeIf(batch -> LineageUpdates.epochOf(batch) < state.nextEpoch());
    }

    /** The least epoch that a pooled read of the account needs because of the newest epoch's updates: that epoch, or 0. */
    public long epochNeeded(int partition, String account, long rowHash) {
        boolean hasNone = hidden != null
                && followed.get(partition)
                && hidden.lastStamp(partition, PendingRows.key(account, rowHash)) == 0;
        return hasNone ? 0 : state.wholeEpoch();
    }

    private void dropOnceRevealed(long keptEpoch) {
        if (epoch != keptEpoch) return;
        long now = context.now();
        long leftNanos = spread.hiddenUntilNanos().orElse(now) - now;
        if (leftNanos > 0) context.host().after(leftNanos, () -> dropOnceRevealed(keptEpoch));
        else hidden = null;
    }

    @SuppressWarnings("ReferenceEquality")
    private void keep() {
        var kept = new LineageUpdates();
        kept.arrived(uncommitted);
        hidden = kept;
        dropOnceRevealed(epoch);
        if (followedIn == state.layout()) return;
        followedIn = state.layout();
        for (int partition = 0; partition < state.partitions(); partition++)
            followed.set(partition, state.placement(partition).active().peers().contains(context.self()));
    }
}
