package io.tidetable.core.member;

/** Notices a disk that has writes to do and finishes none. */
public final class DiskWatch {
    private final Context context;
    private int pending;
    private long progressNanos;

    public DiskWatch(Context context) {
        this.context = context;
    }

    /** Wraps the callback of a write that starts now. */
    public Runnable watching(Runnable synced) {
        if (pending++ == 0) progressNanos = context.now();
        return () -> {
            pending--;
            progressNanos = context.now();
            synced.run();
        };
    }

    public boolean stalled() {
        return pending > 0
                && context.now() - progressNanos > context.tuning().stallAfter().toNanos();
    }
}
