package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import io.tidetable.core.member.RecentPeak;

/**
 * For how long a member may be silent. That is {@code suspect-after}, unless members have lately come back from silences of
 * about that length. The next silence is then likely to be a pause too, and a failover costs more than the rest of a pause.
 * See journal/slack.md.
 *
 * <p>It also says when the controller is on the <em>alert</em>: for a while after a silence that outlasted {@code suspect-after}.
 */
public final class Patience {
    /** The allowance is this many times the longest silence that has lately ended. */
    private static final double MARGIN = 1.5;

    /** It is this many times {@code suspect-after} at most. A longer pause is worth a failover, and teaches nothing. */
    private static final int MAX_ALLOWANCES = 2;

    private static final int MEMORY_STALLS = 10;

    /** For so many stall limits after a long silence, the next one is taken to be long too. */
    private static final int ALERT_STALLS = 200;

    private final long alertNanos;
    private final long leastNanos;
    private final long memoryNanos;
    private final RecentPeak extra = new RecentPeak();
    private long listenedNanos;
    private long alertUntilNanos;

    Patience(Tuning tuning) {
        leastNanos = tuning.suspectAfter().toNanos();
        alertNanos = ALERT_STALLS * tuning.stallAfter().toNanos();
        memoryNanos = MEMORY_STALLS * tuning.stallAfter().toNanos();
    }

    void age(long elapsedNanos) {
        listenedNanos += elapsedNanos;
    }

    void silenceEnded(long nanos) {
        long mostNanos = MAX_ALLOWANCES * leastNanos;
        if (nanos < mostNanos) extendBy(Math.min((long) (MARGIN * (double) nanos), mostNanos) - leastNanos);
    }

    /** A silence has lasted for longer than {@code suspect-after}. */
    public void alert() {
        alertUntilNanos = listenedNanos + alertNanos;
    }

    /** Whether a lone silence may be worth a fence long before its allowance ends; see {@link LoneSilence}. */
    public boolean isAlert() {
        return listenedNanos < alertUntilNanos;
    }

    public void extendBy(long nanos) {
        if (nanos > 0) extra.note(nanos, listenedNanos + memoryNanos);
    }

    public long extraNanos() {
        return extra.greatestNanos(listenedNanos);
    }

    long allowedNanos() {
        return leastNanos + extraNanos();
    }
}
