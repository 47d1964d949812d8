package io.tidetable.core.controller;

import java.util.concurrent.TimeUnit;

/**
 * P4: whether hearing a majority still means that this controller leads. After a silence it does not: the voters may have
 * elected another, and what arrives now may have waited in the links since before that. Only a commit of the control log,
 * proposed after the silence, shows that they have not.
 */
final class ProvenLead {
    /** Voters back no election until 500 ms after they last heard the leader. This is that, less the time between heartbeats. */
    private static final long LONGEST_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private long provenNanos;
    private long heardNanos;
    private long unbrokenSinceNanos;
    private long trustedNanos;

    /** @param now a moment at which this controller led */
    ProvenLead(long now) {
        provenNanos = now;
        heardNanos = now;
        unbrokenSinceNanos = now;
        trustedNanos = now;
    }

    /** Call with each new time by which a majority of the voters had been heard. */
    void majorityHeard(long nanos) {
        if (nanos - heardNanos > LONGEST_SILENCE_NANOS) unbrokenSinceNanos = nanos;
        heardNanos = Math.max(heardNanos, nanos);
        if (!inDoubt()) trustedNanos = heardNanos;
    }

    void committed(long proposedNanos) {
        provenNanos = proposedNanos;
        if (!inDoubt()) trustedNanos = heardNanos;
    }

    boolean inDoubt() {
        return provenNanos < unbrokenSinceNanos;
    }

    /** The last time at which a majority was heard while the lead was not in doubt. */
    long trustedNanos() {
        return trustedNanos;
    }
}
