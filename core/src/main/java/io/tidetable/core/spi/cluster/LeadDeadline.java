package io.tidetable.core.spi.cluster;

import java.time.Duration;

/**
 * For how long a voter may yet lead without a word from its controller. It counts only the time that its watcher has seen pass, so
 * a pause of the whole process uses none of it. Any thread.
 */
public final class LeadDeadline {
    /** A new lead has this long for its controller's first word. That takes loading the state, and hearing from the nodes. */
    private static final long FIRST_NANOS = Duration.ofSeconds(10).toNanos();

    /** Where no voter does any better, as in a crowded start, the leads get longer until one of them is enough. */
    private static final int MAX_DOUBLINGS = 4;

    /** A handover that has failed is tried again after this long. */
    private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

    private long leftNanos = FIRST_NANOS;
    private int doublings;
    private boolean proven;
    private boolean lapsed;

    /** As {@link ControlLog#keepLead}. */
    public synchronized void renew(Duration time) {
        leftNanos = time.toNanos();
        proven = true;
        doublings = 0;
    }

    /** Call often while this voter leads. Returns whether it must hand over. */
    public synchronized boolean hasLapsedAfter(long elapsedNanos) {
        leftNanos -= elapsedNanos;
        if (leftNanos > 0) return false;
        leftNanos = RETRY_NANOS;
        lapsed = true;
        return true;
    }

    /** Call while another voter leads, or none. */
    public synchronized void follow() {
        if (lapsed && !proven) doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
        lapsed = false;
        proven = false;
        leftNanos = FIRST_NANOS << doublings;
    }
}
