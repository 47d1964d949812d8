package io.tidetable.core.spi.cluster;

/** Traffic between two nodes is split into traffic classes, each with its own connection, so that bulk never delays an update. */
public enum TrafficClass {
    /** Control messages and the update log. */
    PROMPT,
    /** Shuffle blocks and lineage. */
    EPOCH,
    /** Checkpoints and fetched chunks. */
    BULK
}
