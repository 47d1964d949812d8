package io.tidetable.core.port;

/** Traffic between two nodes runs in lanes, each with its own connection, so that bulk never delays an update. */
public enum Lane {
    /** Control messages and the update log. */
    PROMPT,
    /** Shuffle blocks and lineage. */
    EPOCH,
    /** Checkpoints and fetched pieces. */
    BULK
}
