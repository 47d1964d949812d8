package io.tidetable.core;

import io.tidetable.core.member.Context;
import io.tidetable.core.member.Lease;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import io.tidetable.core.read.HotRowCache;
import io.tidetable.core.read.Reads;
import io.tidetable.core.replica.Replicas;
import io.tidetable.core.scan.Scans;
import io.tidetable.core.spi.engine.Rows;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Shows committed epochs to readers, and frees the versions that none can ask for any more. */
final class ReadRole implements Role {
    /** Readers and updates wait for the protocol thread just after a commit, so the pass that frees versions comes later. */
    private static final Duration RETAIN_DELAY = Duration.ofMillis(20);

    /**
     * A pinned epoch doubles what an event costs. Standbys pay that only while commits come within this part of an interval of
     * their input. Reads turn stale at about a whole interval.
     */
    private static final double MAX_LAG_FOR_STANDBY_PINS = 0.5;

    final Reads reads;
    final Scans scans;
    final HotRowCache hotRowCache;
    private final Context context;
    private final Lease lease;
    private final ClusterState state;
    private final Replicas replicas;
    private long retainedFor = -1;

    ReadRole(Context context, Lease lease, ReplicaRole rows) {
        this.context = context;
        this.lease = lease;
        state = context.state();
        replicas = rows.replicas;
        reads = new Reads(context, lease, replicas);
        scans = new Scans(context, reads);
        replicas.keepVersionsOf(scans::pinsAnyEpochOf);
        hotRowCache = new HotRowCache(context, reads);
    }

    @Override
    public void reconcile() {
        beat();
        if (retainedFor != state.committed()) context.host().after(RETAIN_DELAY.toNanos(), this::retain);
    }

    void epochOpened() {
        retain();
        reads.forgetPools();
    }

    /** Call when this node has prepared an epoch. A caller that reads only after its events have committed is not counted, and so finds those events at once. */
    void reportPools() {
        if (reads.hasServedPools()) context.tellController(new ToController.PoolsRead());
    }

    /** Tells the rows which versions are still needed. Call it before an epoch begins, which frees the others. */
    private void retain() {
        if (retainedFor == state.committed()) return;
        retainedFor = state.committed();
        if (context.now() - lease.freshNanos() > MAX_LAG_FOR_STANDBY_PINS * state.intervalNanos())
            scans.relieveStandbys();
        if (!state.arrears().any()) {
            replicas.retain(reads.oldestReadable(), scans.pinned());
            return;
        }
        // The one readable epoch is kept as a scan's is, since loads have freed the partial epochs that follow it.
        Function<Rows, long[]> ofScans = scans.pinned();
        replicas.retain(
                state.committed(),
                rows -> LongStream.concat(LongStream.of(ofScans.apply(rows)), LongStream.of(state.wholeEpoch()))
                        .toArray());
    }

    /** Rows that have left are closed only once the new view is out, since readers may have them from the old one. */
    @Override
    public void beat() {
        reads.publish();
        scans.reconcile();
        replicas.closeDeparted(scans::uses);
    }
}
