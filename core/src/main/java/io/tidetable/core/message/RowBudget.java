package io.tidetable.core.message;

/**
 * How much more a node can own, as the balancer needs to know it.
 *
 * @param bytes the rows that it could take on, in place of its standbys if need be; negative if it should hand some on
 * @param partitionBytes the mean size of the partitions that it has in memory
 * @param leftBytes the rows that it could load before it passed its memory limit, although input would stop well before
 * @param loadsWait whether it has none left for partitions that it owns
 * @param buildsStandbys whether it is loading standbys, one after another
 */
public record RowBudget(long bytes, long partitionBytes, long leftBytes, boolean loadsWait, boolean buildsStandbys) {
    public static final RowBudget NONE = new RowBudget(0, 0, 0, false, false);
}
