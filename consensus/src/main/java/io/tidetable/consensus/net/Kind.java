package io.tidetable.consensus.net;

/** What a request on the control port is. */
public enum Kind {
    VOTERS,
    VOTE,
    APPEND,
    SNAPSHOT,
    TAKE_OVER,
    /** From the command that founds a cluster: asks for the node's report. */
    REPORT,
    /** The same, and lets the node found a new cluster for a few seconds. */
    FOUND,
    /** Comes before that, and asks what the node has against a new cluster. The answer is text, and mostly empty. */
    OBJECTION,
    /** From the leader: asks the voter that it names for its Raft term. */
    TERM
}
