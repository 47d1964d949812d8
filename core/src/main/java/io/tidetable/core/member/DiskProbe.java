package io.tidetable.core.member;

import java.util.concurrent.TimeUnit;

/**
 * Tries the disk with writes of its own, whose failure ends nothing. A node can so show that its disk works before any
 * update depends on it, and a disk is timed even while no update waits for it.
 */
public final class DiskProbe {
    /** A disk is failing once so many trial syncs in a row have failed. */
    private static final int MAX_FAILURES = 3;

    /** A doubted disk is tried for room once in so many check periods. */
    private static final int ROOM_PERIODS = 3;

    /** A fenced node writes little else, so it makes so many trial syncs in a check period. One slow sync in fifty then shows. */
    private static final int FENCED_TRIALS = 50;

    /** A node joins without knowing whether it has room, rather than wait longer than this. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Context context;
    private long startNanos;
    private long roomTriedNanos;
    private int failures;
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
        return full || failures >= MAX_FAILURES;
    }

    /** For how long the present trial has been under way. */
    long waitNanos() {
        return syncing ? context.now() - syncingSinceNanos : 0;
    }

    private void tryRoom(Runnable then) {
        context.ports()
                .chunks()
                .tryRoom(worked -> context.host().execute(() -> {
                    roomKnown = true;
                    roomTriedNanos = context.now();
                    full = !worked;
                    then.run();
                    trySync();
                }));
    }

    private void beginWait() {
        syncing = true;
        syncingSinceNanos = context.now();
    }

    private void trySync() {
        beginWait();
        context.ports().chunks().trySync(worked -> context.host().execute(() -> synced(worked)));
    }

    private void synced(boolean worked) {
        syncing = false;
        failures = worked ? 0 : Math.min(failures + 1, MAX_FAILURES);
        long periodNanos = context.tuning().roundNanos();
        boolean fenced =
                context.state().nodes().fenced().contains(context.self().name());
        long gapNanos = fenced && worked && !full ? periodNanos / FENCED_TRIALS : periodNanos;
        context.waits().tried(context.self(), syncingSinceNanos, gapNanos, context.now());
        context.host().after(Math.max(0, gapNanos - (context.now() - syncingSinceNanos)), () -> {
            if ((full || fenced) && context.now() - roomTriedNanos >= ROOM_PERIODS * periodNanos) {
                // No trial sync runs meanwhile, so a crawling disk would look well for as long as this takes.
                beginWait();
                tryRoom(() -> {});
            } else trySync();
        });
    }
}
