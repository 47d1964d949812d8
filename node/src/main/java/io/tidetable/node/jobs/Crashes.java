package io.tidetable.node.jobs;

import java.time.Duration;

/** How a child's processes have ended lately, and what follows for the next. Any thread. */
final class Crashes {
    private static final Duration FIRST_HOLD = Duration.ofSeconds(10);
    private static final int HOLD_DOUBLINGS = 2;
    private static final Duration FIRST_PAUSE = Duration.ofMillis(250);
    private static final int PAUSE_DOUBLINGS = 4;

    /** A process that has run the job for this long shows that the trouble has passed. */
    static final Duration SETTLED = Duration.ofMinutes(1);

    /** An operator's kill says nothing against the job. */
    private static final int EXIT_BY_SIGKILL = 128 + 9;

    private int inARow;
    private boolean stoppedLately;

    synchronized void ended(int exitCode, Duration life) {
        if (life.compareTo(SETTLED.plus(hold())) > 0) {
            inARow = 0;
            stoppedLately = false;
        }
        // One clean stop is an operator's. Several in a row are the job's own calls of System.exit.
        if (exitCode == 0 && !stoppedLately) stoppedLately = true;
        else if (exitCode != Lifeline.EXIT_FOR_RESTART && exitCode != EXIT_BY_SIGKILL) inARow++;
    }

    /** The wait before the next process starts. It stays short, since the job needs a majority of its processes to take a rollback. */
    synchronized Duration pause() {
        return FIRST_PAUSE.multipliedBy(1L << Math.min(inARow, PAUSE_DOUBLINGS));
    }

    /** For the next process's {@link CrashGuard}. */
    synchronized Duration hold() {
        return holdAfter(inARow);
    }

    static Duration holdAfter(int inARow) {
        return inARow == 0 ? Duration.ZERO : FIRST_HOLD.multipliedBy(1L << Math.min(inARow - 1, HOLD_DOUBLINGS));
    }
}
