package io.tidetable.engine.run;

import io.tidetable.core.port.Program;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * The versions of the job that one engine has loaded. Each has its own classes, and so its own copy of any large constant.
 * Lineage may name any number of versions, so only the newest is sure to stay in memory. The others are
 * {@linkplain ReloadableProgram unloaded} when the heap is short, and a job needs room for only two copies. Any thread.
 */
public final class LoadedVersions {
    /** A job may hang while it defines itself, and the deploy that cures that must not wait for it any longer than this. */
    private static final Duration TURN = Duration.ofSeconds(5);

    private final Set<ReloadableProgram> programs = Collections.newSetFromMap(new WeakHashMap<>());
    private final ReadWriteLock replacedInUse = new ReentrantReadWriteLock();
    private int newest;
    private long turns;
    private long turnEndNanos = System.nanoTime();

    /** A node that starts asks for all its versions at once. They take turns, since none can be unloaded while it loads. */
    public Program load(int version, Supplier<CompiledProgram> compile) {
        long turn = awaitTurn();
        try {
            return add(new ReloadableProgram(version, compile, replacedInUse));
        } finally {
            endTurn(turn);
        }
    }

    /** Unloads the replaced versions that have not been used since the last call, and returns whether there was any. */
    public synchronized boolean unloadIdle() {
        boolean any = false;
        for (ReloadableProgram program : List.copyOf(programs)) any |= program.unloadIfIdle();
        return any;
    }

    private synchronized Program add(ReloadableProgram added) {
        programs.add(added);
        newest = Math.max(newest, added.version);
        for (ReloadableProgram program : List.copyOf(programs)) if (program.version < newest) program.replaced();
        return added;
    }

    private synchronized long awaitTurn() {
        try {
            for (long left; (left = turnEndNanos - System.nanoTime()) > 0; ) TimeUnit.NANOSECONDS.timedWait(this, left);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        turnEndNanos = System.nanoTime() + TURN.toNanos();
        return ++turns;
    }

    private synchronized void endTurn(long turn) {
        if (turn != turns) return;
        turnEndNanos = System.nanoTime();
        notifyAll();
    }
}
