package io.tidetable.core.member;

/** Notices a disk that has writes to do and finishes none, or finishes each too late to keep up with epochs. */
public final class DiskWatch {
    private final Context context;
    private int pending;
    private long progressNanos;
    /** Time spent on the latest unbroken run of writes that each took over an interval. */
    private long slowNanos;

    private long lateNanos;

    public DiskWatch(Context context) {
        this.context = context;
        lateNanos = Lease.never(context.now());
    }

    /** Wraps the callback of a write that starts now. */
    public Runnable watching(Runnable synced) {
        long started = context.now();
        if (pending++ == 0) {
            if (longSinceProgress()) slowNanos = 0;
            progressNanos = started;
        }
        return () -> {
            long now = context.now();
            pending--;
            boolean late = now - started > context.state().intervalNanos();
            if (late) lateNanos = now;
            slowNanos = late ? slowNanos + now - progressNanos : 0;
            progressNanos = now;
            synced.run();
        };
    }

    /** Whether it has long finished nothing. */
    public boolean stuck() {
        return pending > 0 && longSinceProgress();
    }

    /** Whether it is stuck, or has been slow for as long. A disk that has since been idle is not judged. */
    public boolean stalled() {
        return stuck() || (slowNanos > limitNanos() && !longSinceProgress());
    }

    /** Whether any write has lately taken over an interval, or is doing so. */
    public boolean late() {
        long now = context.now();
        return now - lateNanos <= limitNanos()
                || (pending > 0 && now - progressNanos > context.state().intervalNanos());
    }

    private boolean longSinceProgress() {
        return context.now() - progressNanos > limitNanos();
    }

    private long limitNanos() {
        return context.tuning().stallAfter().toNanos();
    }
}
