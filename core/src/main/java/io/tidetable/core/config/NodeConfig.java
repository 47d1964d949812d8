package io.tidetable.core.config;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.JobSpec;
import java.util.List;

/**
 * What a node is told at start.
 *
 * @param seeds addresses through which it finds the cluster; a new cluster starts once that many nodes have joined
 * @param founding used only if this node is the first controller of a new cluster
 */
public record NodeConfig(
        Peer self, List<String> seeds, double weight, String domain, Founding founding, Tuning tuning) {
    public record Founding(int partitions, int intervalMillis, JobSpec job) {}
}
