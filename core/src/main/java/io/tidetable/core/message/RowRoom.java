package io.tidetable.core.message;

/**
 * How much more a node can own, as the balancer needs to know it.
 *
 * @param bytes the rows that it could take on, in place of its standbys if need be; negative if it should hand some on
 * @param partitionBytes the mean size of the partitions that it has in memory
 */
public record RowRoom(long bytes, long partitionBytes) {
    public static final RowRoom NONE = new RowRoom(0, 0);
}
