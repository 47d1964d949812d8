package io.tidetable.core.member;

/** Measures for how long a disk has had writes to do, and has finished none. */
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

    public long waitNanos() {
        return pending == 0 ? 0 : context.now() - progressNanos;
    }
}
