package io.tidetable.core.replica;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Status;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Sums each table's rows and bytes over the partitions that a node serves. */
final class TableSizes {
    /** A count touches every table of every partition, which is too much work for each heartbeat. */
    private static final Duration PERIOD = Duration.ofMillis(500);

    private List<Status.TableSize> sizes = List.of();
    private long countedNanos;

    List<Status.TableSize> of(List<Replica> serving, Catalog catalog, long nowNanos) {
        if (!sizes.isEmpty() && nowNanos - countedNanos < PERIOD.toNanos()) return sizes;
        long[] rows = new long[catalog.tables().size()];
        long[] bytes = new long[rows.length];
        for (Replica replica : serving)
            for (int table = 0; table < rows.length; table++) {
                rows[table] += replica.rows().rowCount(table);
                bytes[table] += replica.rows().rowBytes(table);
            }
        countedNanos = nowNanos;
        sizes = IntStream.range(0, rows.length)
                .mapToObj(table ->
                        new Status.TableSize(catalog.tables().get(table).name(), rows[table], bytes[table]))
                .filter(size -> size.rows() > 0 || !Catalog.isReplaced(size.name()))
                .toList();
        return sizes;
    }
}
