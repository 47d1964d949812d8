package io.tidetable.core.config;

import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.wire.JobSpec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.upgrade.Build;
import java.util.List;

/**
 * What a node is told at start.
 *
 * @param seeds addresses through which it finds the cluster; a new cluster starts once that many nodes have joined
 * @param founding used only if this node is the first controller of a new cluster
 */
public record NodeConfig(
        Peer self, List<String> seeds, double weight, String domain, Founding founding, Tuning tuning, Build build) {
    /** @param format the active one at first. A named job starts with that of the job main. */
    public record Founding(int partitions, int intervalMillis, JobSpec job, Format format) {
        public Founding(int partitions, int intervalMillis, JobSpec job) {
            this(partitions, intervalMillis, job, Format.CURRENT);
        }
    }

    public NodeConfig(Peer self, List<String> seeds, double weight, String domain, Founding founding, Tuning tuning) {
        this(self, seeds, weight, domain, founding, tuning, Build.THIS);
    }
}
