package io.tidetable.wire;

/** What a program may want to know of a refusal beyond its {@link Refusal}. A refusal's message is for people alone. */
public enum RefusalDetail {
    NONE,
    /** A {@link Refusal#BUSY} that lasts until the source's other streams have caught up in event time. */
    RUNS_AHEAD,
    /** A {@link Refusal#INVALID} for a batch whose source has more fields than its {@code sourceWidth}. */
    SOURCE_GREW,
    /** A {@link Refusal#BUSY} that lasts until an operator resumes the job. */
    JOB_PAUSED,
    /** A {@link Refusal#INVALID} for a batch that a port has checked by the rules of an earlier job. Only ports get it. */
    JOB_CHANGED
}
