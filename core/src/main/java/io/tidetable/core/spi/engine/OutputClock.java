package io.tidetable.core.spi.engine;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The time by which outputs' records are dropped. It is batch time without the stops of the cluster, since nobody could read
 * during those. Once the records from before a stop have gone it jumps by that stop, so later records are kept no longer than
 * usual. It never goes back, so records still go in order. Their deadlines stay in batch time, so lineage knows nothing of it.
 *
 * <p>The clock of an output that has a sink also waits for that sink: see {@link Hold}.
 *
 * @param stops oldest first
 * @param holds those of the outputs that have a sink
 * @param committedMillis the batch time of the newest committed epoch. A later one may turn out to end a stop.
 */
public record OutputClock(List<Stop> stops, List<Hold> holds, long committedMillis) {
    /** For an engine without a cluster. */
    public static final OutputClock BATCH_TIME = new OutputClock(List.of(), List.of(), Long.MAX_VALUE);

    /** Far longer than a scan holds on to an earlier epoch through a stop. */
    private static final long REMEMBERED_MILLIS = Duration.ofHours(1).toMillis();

    /**
     * @param table the number of an output's table
     * @param endMillis the batch time of the first epoch after it
     * @param keptMillis for how long that output was still to keep any record then
     */
    public record Stop(int table, long endMillis, long lengthMillis, long keptMillis) {}

    /**
     * Keeps an output's clock before the deadline of every record that the output's sink has yet to write.
     *
     * @param topic the sink's, or empty during a restore, when no sink runs yet
     * @param keepMillis the output's time
     * @param sinceMillis every epoch after this batch time has had that topic and that time
     * @param limitMillis the clock goes no further
     */
    public record Hold(int table, String topic, long keepMillis, long sinceMillis, long limitMillis) {}

    /** For that output's table, in the epoch with that batch time. */
    public long millis(int table, long batchMillis) {
        long millis = withoutStops(table, batchMillis);
        for (Hold hold : holds) if (hold.table == table) return Math.min(millis, hold.limitMillis);
        return millis;
    }

    /** As {@link #millis}, if the output had no sink. */
    public long withoutStops(int table, long batchMillis) {
        long laterStops = 0;
        long behind = 0;
        for (int i = stops.size() - 1; i >= 0; i--) {
            Stop stop = stops.get(i);
            if (stop.table != table || stop.endMillis > batchMillis) continue;
            if (batchMillis - laterStops - stop.endMillis < stop.keptMillis) behind += stop.lengthMillis;
            laterStops += stop.lengthMillis;
        }
        return batchMillis - behind;
    }

    /** As {@link #millis}, for freeing records in an epoch that may not have committed. */
    public long certainMillis(int table, long batchMillis) {
        return millis(table, Math.min(batchMillis, committedMillis));
    }

    /** The stops with a new one. Its output's earlier ones are forgotten if they have long ceased to count. */
    public List<Stop> with(Stop next) {
        long longAgo = committedMillis - REMEMBERED_MILLIS;
        long settled = millis(next.table, longAgo);
        return Stream.concat(
                        stops.stream()
                                .filter(stop -> stop.table != next.table || stop.endMillis > settled - stop.keptMillis),
                        Stream.of(next))
                .toList();
    }
}
