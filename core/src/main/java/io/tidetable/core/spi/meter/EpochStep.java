package io.tidetable.core.spi.meter;

/** The steps of an epoch that a trace records, in their order. Some come with an amount. */
public enum EpochStep {
    /** The controller sends the tick. */
    TICKING,
    TICKED,
    /** A member has routed its input, and answers the tick. The amount is its events. */
    REPORTED,
    /** The controller opens the epoch. The amount is its events. */
    OPENING,
    OPENED,
    /** An owner has all blocks of a round, and starts it. The amount is their bytes. */
    HAS_INPUT,
    RAN_ROUND,
    /** Lineage has come for this node's disk. The amount is its bytes. */
    LINEAGE_CAME,
    /** The amount is the bytes, as when they came. */
    LINEAGE_SYNCED,
    /** An owner's lineage is on all three disks. The amount is the number of its partitions. */
    PREPARED,
    /** The controller proposes the commit. */
    COMMITTING,
    /** The controller knows that the commit is in the control log. */
    DECIDED,
    COMMITTED,
    /** A node's standbys have folded all that they were given. */
    STANDBYS_FOLDED
}
