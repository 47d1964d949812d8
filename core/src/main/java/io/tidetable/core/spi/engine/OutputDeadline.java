package io.tidetable.core.spi.engine;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Outputs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** When the newest record in one shard of an output is dropped. The {@code OutputFloors} are made of these. */
public record OutputDeadline(int table, long millis) {
    /**
     * Those of the shards that have had records, as an epoch leaves them.
     *
     * @param owned gives a partition's rows, or null if it is another node's
     */
    public static List<OutputDeadline> read(
            Catalog catalog, int partitions, IntFunction<@Nullable Rows> owned, long epoch, long timeMillis) {
        List<OutputDeadline> found = new ArrayList<>();
        for (int table = 0; table < catalog.tables().size(); table++) {
            if (!Outputs.isLog(catalog.tables().get(table).name())) continue;
            for (int shard = 0; shard < Outputs.SHARDS; shard++) {
                Rows rows = owned.apply(Outputs.partitionOf(shard, partitions));
                byte[] head = rows == null ? null : rows.read(table, Outputs.headKey(shard), epoch, timeMillis);
                if (head != null) found.add(new OutputDeadline(table, Outputs.Chunk.lastDeadline(head)));
            }
        }
        return found;
    }

    /** 0 if that output has had no record. */
    public static long last(Collection<OutputDeadline> all, int table) {
        return all.stream()
                .filter(each -> each.table == table)
                .mapToLong(OutputDeadline::millis)
                .max()
                .orElse(0);
    }
}
