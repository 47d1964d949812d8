package io.tidetable.node.threads;

/** How workers share the cores with a node's other threads. Any thread. */
public interface CoreSharing {
    CoreSharing NONE = new CoreSharing() {};

    /** Whether the workers should yield. */
    default boolean yieldingPays() {
        return false;
    }

    /** Whether the calling thread is on one of the cores that the node keeps for its requests. */
    default boolean onRequestCore() {
        return false;
    }
}
