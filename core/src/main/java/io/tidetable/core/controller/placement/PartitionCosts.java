package io.tidetable.core.controller.placement;

import io.tidetable.core.message.ToController;
import io.tidetable.core.metadata.ClusterState;
import java.util.Arrays;
import java.util.Collection;

/** What each partition costs its owner, from a running mean of its records. The balancer levels the sums. */
public final class PartitionCosts {
    /** Heat that moves on within seconds is gone before a partition could follow it, so only lasting heat counts. */
    private static final double SMOOTHING = 0.01;

    private final ClusterState state;
    private double[] records = {};

    public PartitionCosts(ClusterState state) {
        this.state = state;
    }

    public void committed(Collection<ToController.Prepared> prepared) {
        double[] means = records();
        for (int partition = 0; partition < means.length; partition++) means[partition] *= 1 - SMOOTHING;
        for (ToController.Prepared report : prepared)
            report.touched().forEach(touched -> means[touched.partition()] += SMOOTHING * touched.records());
    }

    /** By partition: 1 for its rows, and 1 on average for its records. */
    double[] costs() {
        double mean = Arrays.stream(records()).average().orElse(0);
        // Under a few records an epoch, counts are noise and cost nothing.
        return Arrays.stream(records()).map(count -> 1 + count / (mean + 10)).toArray();
    }

    /** A new cluster's controller starts before the number of partitions is decided. */
    private double[] records() {
        if (records.length == 0) records = new double[state.partitions()];
        return records;
    }
}
