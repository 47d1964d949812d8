package io.tidetable.core.controller.epoch;

import io.tidetable.core.metadata.decision.Decision;
import java.util.Optional;

/** R7: request ids age only by epochs that clients can read, and by one such epoch in an interval at most, however many commit in it. */
final class RequestIdAging {
    /** When the beat of the last tick ends. */
    private long beatEndNanos;

    /** When the beat of the last epoch that counted ended. */
    private long countedEndNanos;

    RequestIdAging(long nowNanos) {
        countedEndNanos = nowNanos;
    }

    void ticked(long beatEndNanos) {
        this.beatEndNanos = beatEndNanos;
    }

    /** What goes before the commit of that epoch, if some epoch after the last commit must not count. */
    Optional<Decision> discount(long committed, long epoch, long intervalNanos) {
        boolean counts = beatEndNanos - countedEndNanos >= intervalNanos;
        if (counts) countedEndNanos = beatEndNanos;
        long through = counts ? epoch - 1 : epoch;
        return through > committed ? Optional.of(new Decision.Discount(through)) : Optional.empty();
    }
}
