package io.tidetable.consensus.voters;

/**
 * What a process does with its current voter id.
 *
 * <pre>
 * FREE --plan--> PROMISED --start--> VOTING
 * FREE --invitation----------------> VOTING
 * any  --leave, with a new id------> FREE
 * </pre>
 */
public enum Phase {
    /** On offer. The process takes part in no group, and its logs no longer change. */
    FREE,
    PROMISED,
    VOTING
}
