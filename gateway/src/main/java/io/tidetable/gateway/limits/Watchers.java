package io.tidetable.gateway.limits;

import io.tidetable.client.ReadSet;
import io.tidetable.client.Tidetable;
import io.tidetable.gateway.request.Failure;

/** Bounds the rows that a node reads again and again for its watchers. Each {@code admit} returns what ends the share, to be run once. */
public final class Watchers {
    /** A row counts once for each so many bytes that it may take. */
    private static final int BYTES_PER_ROW = 4 << 10;

    /** An output's pages come from all its shards, and may be large. */
    private static final int ROWS_PER_OUTPUT = 200;

    private final Budget rows = new Budget(GatewayLimits.WATCHED_ROWS);

    /**
     * @param job the one that has the first table
     * @throws Failure if the rows are too wide for one watch, or the node has no room for them
     */
    public Runnable admit(Tidetable job, ReadSet reads) {
        long count = 0;
        for (int place = 0; place < reads.size(); place++) {
            String table = reads.selection(place).table();
            // The read refuses any other table, with a better message.
            long bytes = job.hasTable(table)
                    ? reads.selection(place).in(job.table(table)).declaredBytes()
                    : 0;
            count += Math.max(1, Math.ceilDiv(bytes, BYTES_PER_ROW));
        }
        if (count > GatewayLimits.ROWS_BYTES / BYTES_PER_ROW && reads.size() > 1)
            throw Failure.Kind.TOO_LARGE.because("these rows may take over " + GatewayLimits.ROWS_BYTES
                    + " bytes together: watch fewer rows, or choose fields");
        return take(count);
    }

    /** @throws Failure if the node has no room */
    public Runnable admitOutput() {
        return take(ROWS_PER_OUTPUT);
    }

    private Runnable take(long count) {
        if (!rows.tryTake(count))
            throw Failure.Kind.BUSY.because(
                    "this node watches at most " + GatewayLimits.WATCHED_ROWS + " rows: try another node");
        return () -> rows.giveBack(count);
    }
}
