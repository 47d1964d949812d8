package io.tidetable.core.controller;

import java.util.concurrent.TimeUnit;

/** Notices when the controller itself was held up, from the gaps between its regular looks. */
final class OwnPauses {
    /** A longer gap between two looks means that the controller was held up, which is not the members' fault. */
    static final long LONGEST_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long lookedNanos;
    private long heldUpSinceNanos = Long.MAX_VALUE;

    OwnPauses(long now) {
        lookedNanos = now;
    }

    /** Returns for how much of the time since the last look the controller was surely listening. */
    long look(long now) {
        long gap = now - lookedNanos;
        heldUpSinceNanos = gap > LONGEST_LOOK_NANOS ? lookedNanos : Long.MAX_VALUE;
        lookedNanos = now;
        return Math.min(gap, LONGEST_LOOK_NANOS);
    }

    /** The earliest that a message handled now can have arrived: after a hold-up, it may have waited since its start. */
    long earliestArrival(long now) {
        return Math.min(now - lookedNanos > LONGEST_LOOK_NANOS ? lookedNanos : now, heldUpSinceNanos);
    }
}
