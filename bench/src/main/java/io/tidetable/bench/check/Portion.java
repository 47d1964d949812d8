package io.tidetable.bench.check;

import io.tidetable.bench.load.Target;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;

/** The rows that one share checks. They are whole partitions, so that each row is exported to one machine only. */
public record Portion(int share, int shares, int partitions) {
    public boolean hasPartition(int partition) {
        return partition % shares == share;
    }

    boolean has(Target target) {
        if (shares == 1) return true;
        byte[] key = target.key().getBytes(StandardCharsets.UTF_8);
        return hasPartition(Partitioning.ofHash(Partitioning.hash(key, 0, key.length), partitions));
    }
}
