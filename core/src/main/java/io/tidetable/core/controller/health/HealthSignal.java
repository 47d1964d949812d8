package io.tidetable.core.controller.health;

import io.tidetable.core.config.Tuning;
import java.util.concurrent.TimeUnit;

/** The ways in which a node can keep the others waiting. Each is measured in nanoseconds. */
public enum HealthSignal {
    /** Since its last heartbeat. */
    SILENCE("it is silent", true),

    /** For how long the messages on one of its links have not got through. */
    LINK("its links have stalled", true),

    /** For how long its disk has had writes to do, and has finished none. */
    DISK("its disk has stalled", true),

    /** For how much of the last check period its process was kept from running. */
    PAUSES("it keeps pausing", false),

    /** The same, for any reason. The cause may be its work, so this is never held against it, but it shows an overload. */
    DELAYS("it is busy", false),

    /** The quickest of its last few trial syncs. */
    SYNCS("its disk is slow", false),

    /** Its own share of the last epoch's time; see {@link TaskTimes}. */
    TASKS("its tasks are late", false);

    /** An update is to be answered within this time, and waits for a sync on each of three disks. */
    private static final long SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Pauses count once they take this share of a node's time, which is enough to show in a 99th percentile. */
    private static final double PAUSED_SHARE = 0.04;

    private static final int MARGIN = 3;

    /** Among disks that are all slow, a single sync can take over ten times as long as most. */
    private static final int DISK_MARGIN = 16;

    /** Syncs that outlast a check period are judged several times each, so three unlucky ones would make a node late for good. */
    private static final int SYNCS_MARGIN = 8;

    public final String reason;

    /** Whether the others wait for as long as it lasts. The other signs only make them slower. */
    final boolean stops;

    HealthSignal(String reason, boolean stops) {
        this.reason = reason;
        this.stops = stops;
    }

    /** What a node is allowed, however well the others do. */
    long allowedNanos(Tuning tuning, long intervalNanos) {
        return switch (this) {
            case SILENCE -> tuning.suspectAfter().toNanos();
            case LINK, DISK -> tuning.stallAfter().toNanos();
            case PAUSES -> (long) (PAUSED_SHARE * tuning.roundNanos());
            case DELAYS -> Long.MAX_VALUE;
            case SYNCS -> SLOW_SYNC_NANOS;
            case TASKS -> intervalNanos / 3;
        };
    }

    /** Whether a node that is merely given too much work shows this sign. */
    boolean comesWithOverload() {
        return this == SILENCE || this == PAUSES || this == SYNCS;
    }

    /** How many times worse than the others a node must be. */
    int margin() {
        return switch (this) {
            case DISK -> DISK_MARGIN;
            case SYNCS -> SYNCS_MARGIN;
            default -> MARGIN;
        };
    }
}
