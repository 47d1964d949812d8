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

    /** For how long it has lately held up epochs for lack of processor time; see {@link Starvation}. */
    STARVATION("it is short of processor time", true),
    /** For how long one of its workers has been at one record, though it could have had a core; see {@link StuckWorkers}. */
    STUCK("one of its workers is stuck", true),

    /** For how much of the last check period its process was kept from running. */
    PAUSES("it keeps pausing", false),

    /** The same, for any reason. The cause may be its work, so this is never held against it, but it shows an overload. */
    DELAYS("it is busy", false),

    /** By how much its answers to updates are late, on average; see {@link LateAnswers}. */
    ANSWERS("its answers are late", false),

    /** Its own share of the last epoch's time; see {@link TaskTimes}. */
    TASKS("its tasks are late", false);

    /** Two answers in five then miss the limit for an update, or one in twenty-five has waited for a lost packet. */
    private static final long LATE_ANSWERS_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** Pauses count once they take this share of a node's time, which is enough to show in a 99th percentile. */
    private static final double PAUSED_SHARE = 0.04;

    private static final int MARGIN = 3;

    /** Among disks that are all slow, a single sync can take over ten times as long as most. */
    private static final int DISK_MARGIN = 16;

    /** Only late answers are measured, and their share differs far more between like machines than the mean time does. */
    private static final int ANSWERS_MARGIN = 8;

    final String reason;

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
            case LINK, DISK, STUCK -> tuning.stallAfter().toNanos();
            case STARVATION -> tuning.roundNanos();
            case PAUSES -> (long) (PAUSED_SHARE * tuning.roundNanos());
            case DELAYS -> Long.MAX_VALUE;
            case ANSWERS -> LATE_ANSWERS_NANOS;
            case TASKS -> intervalNanos / 3;
        };
    }

    /** Whether a node that is merely given too much work shows this sign. */
    boolean comesWithOverload() {
        return this == SILENCE || this == PAUSES || this == ANSWERS;
    }

    /** Whether a node that shows this sign would look well once it has no work. */
    public boolean isOfProcessor() {
        return this == STARVATION || this == PAUSES || this == TASKS;
    }

    /** Whether a node that shows this sign is slow but alive, so that epochs commit even if it is not fenced. */
    public boolean isSlowness() {
        return this == STARVATION || !stops;
    }

    /** How many times worse than the others a node must be. */
    int margin() {
        return switch (this) {
            case DISK -> DISK_MARGIN;
            case ANSWERS -> ANSWERS_MARGIN;
            // It is a comparison already.
            case STARVATION -> 0;
            // Fencing tells a sick machine from a job that hangs everywhere.
            case STUCK -> 0;
            default -> MARGIN;
        };
    }
}
