package io.tidetable.core.history;

import io.tidetable.core.member.Context;
import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import java.time.Duration;
import java.util.function.Consumer;

/** This node's part of a purge, once all partitions have their bases: it removes the older files, and tells the controller. */
public final class DiskPurge {
    /** The part of the bulk rate at which files go. The journal's syncs wait while the device frees their blocks. */
    private static final int RATE_DIVISOR = 8;

    private static final Duration MIN_PAUSE = Duration.ofMillis(20);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);

    private final Context context;
    private final ClusterState state;
    private final HistoryReplicator replicator;
    private final Consumer<Runnable> purgeJournal;
    private long begun;
    private long finished;
    private long reportedNanos;

    /** @param purgeJournal leaves no committed update in the journal's files, and calls back */
    public DiskPurge(Context context, HistoryReplicator replicator, Consumer<Runnable> purgeJournal) {
        this.context = context;
        this.replicator = replicator;
        this.purgeJournal = purgeJournal;
        state = context.state();
    }

    /** Call several times a second. */
    public void beat() {
        long recorded = state.purges().purged(context.self().name());
        // A controller that loses the lead forgets what it was told.
        if (finished > recorded && context.now() - reportedNanos > BETWEEN_REPORTS.toNanos()) report();
        long epoch = state.purges().rebased();
        if (begun > finished || epoch <= Math.max(recorded, finished) || !mayBegin()) return;
        begun = epoch;
        replicator.dropPurged();
        purgeJournal.accept(() -> context.ports().chunks().purge(epoch, this::pause, () -> {
            finished = epoch;
            report();
        }));
    }

    /**
     * A fenced node's disk may be full, and a write to it would end the incarnation. Files that are set aside may be
     * the last copies, so they stay until the scrub has deleted them.
     */
    private boolean mayBegin() {
        return !state.nodes().spares(context.self().name())
                && context.ports().scrubber().filesSetAside() == 0;
    }

    private void pause(long bytes, Runnable next) {
        double seconds = (double) bytes * RATE_DIVISOR / context.tuning().bulkBytesPerSecond();
        context.host().after(Math.max(MIN_PAUSE.toNanos(), (long) (seconds * 1e9)), next);
    }

    private void report() {
        reportedNanos = context.now();
        context.tellController(new ToController.Purged(finished));
    }
}
