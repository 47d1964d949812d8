package io.tidetable.engine.exec;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets one version of the job load at a time, and only while no replaced version is in use. So when a load needs room for
 * its classes, the garbage collector is free to take those of every replaced version. Any thread.
 */
final class LoadTurns {
    /** A job may hang while it defines itself, and the deploy that cures that must not wait for it any longer than this. */
    private static final Duration MAX_TURN = Duration.ofSeconds(15);

    private long turns;
    private long turnEndNanos = System.nanoTime();
    private int users;

    <T> T load(Supplier<T> load) {
        long turn = beginTurn();
        try {
            return load.get();
        } finally {
            endTurn(turn);
        }
    }

    /** Call before using a replaced version, and {@link #endUse} afterwards. */
    synchronized void beginUse() {
        awaitTurnEnd(() -> false);
        users++;
    }

    /** For the thread whose turn it is: it goes on to use what it has loaded. */
    synchronized void beginUseInTurn() {
        users++;
    }

    synchronized void endUse() {
        if (--users == 0) notifyAll();
    }

    private synchronized long beginTurn() {
        awaitTurnEnd(() -> false);
        turnEndNanos = System.nanoTime() + MAX_TURN.toNanos();
        long turn = ++turns;
        awaitTurnEnd(() -> users == 0);
        return turn;
    }

    private synchronized void endTurn(long turn) {
        if (turn != turns) return;
        turnEndNanos = System.nanoTime();
        notifyAll();
    }

    private synchronized void awaitTurnEnd(BooleanSupplier sooner) {
        try {
            for (long left; !sooner.getAsBoolean() && (left = turnEndNanos - System.nanoTime()) > 0; )
                TimeUnit.NANOSECONDS.timedWait(this, left);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
