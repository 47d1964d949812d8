package io.tidetable.bench.measure;

/** What is counted for each second. */
public enum Count {
    /** Events that became readable by the end of the run plus two intervals. */
    EVENTS,
    READS,
    STALE_READS,
    FAILED_READS,
    UPDATES,
    /** Refused, or answered "unknown" at least once. */
    FAILED_UPDATES,
    /** Events that were due and not yet readable at the end of the second. */
    BACKLOG
}
