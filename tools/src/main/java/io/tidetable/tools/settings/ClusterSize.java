package io.tidetable.tools.settings;

/** How few nodes a cluster may have. */
public final class ClusterSize {
    public static final int MIN_NODES = 5;

    private ClusterSize() {}

    public static void checkClusterSize(int nodes, String setting) {
        if (nodes < MIN_NODES)
            throw new IllegalArgumentException(setting + ": a cluster needs at least " + MIN_NODES
                    + " nodes to survive the loss of two, not " + nodes);
    }
}
