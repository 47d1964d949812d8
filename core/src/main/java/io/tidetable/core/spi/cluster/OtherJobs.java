package io.tidetable.core.spi.cluster;

/** Each job runs the protocol by itself, but a machine is drained and retired for all jobs. No call may block. */
public interface OtherJobs {
    OtherJobs NONE = new OtherJobs() {};

    /** For a named job: whether an operator has drained this machine, which the job main records. */
    default boolean drainsThisNode() {
        return false;
    }

    /** For the job main, whose retirement of a node ends all its processes: whether a named job needs that node, or has yet to say. */
    default boolean mayNeed(String node) {
        return false;
    }
}
