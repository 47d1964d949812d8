package io.tidetable.net.transport;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a network thread works in poll cycles. They save packets and wake-ups, but slow down callers that wait for
 * each answer before they ask again. Only trying tells which kind there are: about once a second it works the other way
 * for a moment, and it keeps to poll cycles only while they leave the rate of requests as it is.
 */
public final class Pacing {
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final int WINDOWS_PER_TRIAL = 25;
    /** Below this many requests a second, a poll cycle would gather too few to pay for its wait. */
    private static final int MIN_RATE = 4000;
    /** The share of their rate that callers must keep under poll cycles. */
    private static final double MIN_SHARE = 0.8;
    /** No one trial, which a pause may have spoilt, ends a long run of poll cycles. */
    private static final double TRIAL_WEIGHT = 0.2;

    private static final double MAX_SHARE = 1.2;

    private long windowStartNanos;
    private int requests;
    private int windows;
    private double usualRate;
    private double share = MIN_SHARE - 0.01;
    private boolean chosen;
    private boolean trying;

    public Pacing(long now) {
        windowStartNanos = now;
    }

    /** Counts a request, and says whether the thread is to sleep between its turns. */
    public boolean onRequest(long now) {
        if (now - windowStartNanos >= WINDOW_NANOS) {
            endWindow(requests * 1e9 / (double) (now - windowStartNanos));
            windowStartNanos = now;
            requests = 0;
        }
        requests++;
        return chosen != trying;
    }

    private void endWindow(double rate) {
        if (trying) {
            trying = false;
            double kept = chosen ? usualRate / rate : rate / usualRate;
            share += TRIAL_WEIGHT * (Math.min(kept, MAX_SHARE) - share);
        } else {
            usualRate += (rate - usualRate) / 4;
            trying = usualRate >= MIN_RATE && ++windows % WINDOWS_PER_TRIAL == 0;
        }
        chosen = usualRate >= MIN_RATE && share >= MIN_SHARE;
    }
}
