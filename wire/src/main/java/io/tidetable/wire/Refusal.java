package io.tidetable.wire;

/** Why a request was refused. */
public enum Refusal {
    /** The request is wrong in itself. */
    INVALID,
    /** The request id was used before with another body. */
    ID_REUSED,
    /** The request or session belongs to another cluster. */
    OTHER_CLUSTER,
    /** Credentials are missing or wrong. */
    UNAUTHENTICATED,
    /** The account lacks the right. */
    FORBIDDEN,
    /** Another node owns the partition: fetch the map and try again. */
    NOT_OWNER,
    /** The node is starting, recovering, behind or cut off: fetch the map and try again. */
    UNAVAILABLE,
    /** A queue or memory is full: try again later. */
    BUSY,
    /** That epoch is not readable here: start again at a newer one. */
    EPOCH_GONE,
    /** The key is so old that its answer is gone, or that nobody knows whether it was used. It is not applied now. */
    KEY_EXPIRED,
    /** A conditional update was judged, and did not apply. Nodes say so by {@link Reply.Judged}. */
    UNMET_CONDITION,
    /** The watermark has passed the batch's stream, and some of its events. The sender may accept dead letters, and send it again. */
    LATE,
    /** The batch ends in a leap of its event times. The sender may say that the leap is real, and send it again. */
    LEAP
}
