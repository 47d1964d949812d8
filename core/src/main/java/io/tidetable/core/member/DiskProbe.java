package io.tidetable.core.member;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Tries the disk with writes of its own, whose failure ends nothing. A node can so show that its disk works before any
 * update depends on it, and all disks are measured alike, whatever their load.
 */
public final class DiskProbe {
    private static final int SAMPLES = 3;

    /** A node joins without knowing whether it has room, rather than wait longer than this. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Context context;
    private final Deque<Long> samples = new ArrayDeque<>();
    private long startNanos;
    private long checkPeriods;
    private boolean roomKnown;
    private boolean full;
    private boolean syncing;
    private long syncingSinceNanos;

    public DiskProbe(Context context) {
        this.context = context;
    }

    /** @param tried called once it is known whether the disk has room */
    void start(Runnable tried) {
        startNanos = context.now();
        tryRoom(tried);
    }

    boolean tried() {
        return roomKnown || context.now() - startNanos > PATIENCE_NANOS;
    }

    boolean full() {
        return full;
    }

    /** One slow sync proves nothing, so this is the quickest of the last few. It is 0 until there have been enough. */
    long syncNanos() {
        return samples.size() < SAMPLES ? 0 : Collections.min(samples);
    }

    /** For how long the present trial sync has been under way. */
    long waitNanos() {
        return syncing ? context.now() - syncingSinceNanos : 0;
    }

    private void tryRoom(Runnable then) {
        context.ports()
                .chunks()
                .tryRoom(worked -> context.host().execute(() -> {
                    roomKnown = true;
                    full = !worked;
                    then.run();
                    trySync();
                }));
    }

    private void trySync() {
        syncing = true;
        long since = context.now();
        syncingSinceNanos = since;
        context.ports().chunks().trySync(worked -> {
            // Timed on the disk's thread, so that a busy protocol thread does not pass for a slow disk.
            long nanos = worked ? context.now() - since : Long.MAX_VALUE;
            context.host().execute(() -> synced(nanos));
        });
    }

    private void synced(long nanos) {
        syncing = false;
        samples.add(nanos);
        if (samples.size() > SAMPLES) samples.removeFirst();
        long pause = context.tuning().roundNanos() - (context.now() - syncingSinceNanos);
        context.host().after(Math.max(0, pause), () -> {
            boolean doubted = full
                    || context.state().nodes().fenced().contains(context.self().name());
            if (doubted && ++checkPeriods % SAMPLES == 0) tryRoom(() -> {});
            else trySync();
        });
    }
}
