package io.tidetable.core.message;

/**
 * How much of one stream a node may route for one epoch. Zero leaves a share as it was, which a new controller needs.
 *
 * @param liveBytes a live stream's share while the cluster is behind, or has just had an outage
 * @param calmTicks for how many ticks in a row it has kept up. Each doubles the live share, so that it soon limits nothing.
 * @param bulkBytes a bulk stream's share
 * @param bulkAlone whether there has long been no live input and no update, so that bulk input need not give way
 */
public record StreamQuotas(long liveBytes, int calmTicks, long bulkBytes, boolean bulkAlone) {
    /** After this many doublings even a share of one byte holds a gigabyte. */
    public static final int MAX_CALM_TICKS = 30;

    /** What a stream gets while nothing is known of what the cluster can manage. */
    public static StreamQuotas first(int rangeBytes) {
        return new StreamQuotas(Math.ceilDiv(rangeBytes, 16), 0, Math.ceilDiv(rangeBytes, 4), false);
    }

    public StreamQuotas or(StreamQuotas earlier) {
        return new StreamQuotas(
                liveBytes > 0 ? liveBytes : earlier.liveBytes,
                calmTicks,
                bulkBytes > 0 ? bulkBytes : earlier.bulkBytes,
                bulkAlone);
    }

    public StreamQuotas afterOutage() {
        return new StreamQuotas(liveBytes, 0, bulkBytes, bulkAlone);
    }

    public long bytes(boolean bulk) {
        return bulk ? bulkBytes : Math.min(liveBytes, Integer.MAX_VALUE) << calmTicks;
    }
}
