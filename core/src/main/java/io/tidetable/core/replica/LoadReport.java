package io.tidetable.core.replica;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds up loads that overlap. When the last has ended it logs them in one line, if epochs waited for any. */
final class LoadReport {

    private static final Logger LOG = LoggerFactory.getLogger(LoadReport.class);

    private long sinceNanos;
    private int partitions;
    private Load.Cost cost = Load.Cost.NONE;

    void began(long now) {
        if (partitions == 0) sinceNanos = now;
    }

    void add(Load.Cost more, boolean owned) {
        if (!owned) return;
        partitions++;
        cost = cost.plus(more);
    }

    void end(long now) {
        if (cost.checkpointBytes() + cost.lineageBytes() > 0)
            LOG.info(
                    "loaded {} partitions in {} ms: {} MB of checkpoints took workers {} ms, and {} MB of lineage {} ms",
                    partitions,
                    TimeUnit.NANOSECONDS.toMillis(now - sinceNanos),
                    cost.checkpointBytes() / 1_000_000,
                    TimeUnit.NANOSECONDS.toMillis(cost.checkpointNanos()),
                    cost.lineageBytes() / 1_000_000,
                    TimeUnit.NANOSECONDS.toMillis(cost.lineageNanos()));
        partitions = 0;
        cost = Load.Cost.NONE;
    }
}
