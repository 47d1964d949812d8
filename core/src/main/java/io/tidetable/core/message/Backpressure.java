package io.tidetable.core.message;

import java.util.List;

/**
 * Why new events must wait for checkpoints, if they must.
 *
 * @param lineage the nodes that have used up their budgets for lineage
 * @param disks the nodes whose disks are down to their reserves
 * @param stopsUpdates whether one of them is so far past its limit that updates must wait too
 */
public record Backpressure(List<String> lineage, List<String> disks, boolean stopsUpdates) {
    public static final Backpressure NONE = new Backpressure(List.of(), List.of(), false);

    public boolean stopsEvents() {
        return !lineage.isEmpty() || !disks.isEmpty();
    }

    /** If rows have filled the disks, deletes are the way out. */
    public boolean refuses(boolean isDelete) {
        return stopsUpdates && !(isDelete && lineage.isEmpty());
    }

    public String reason() {
        return disks.isEmpty()
                ? "checkpoints cannot keep up on " + lineage + ". Add nodes, or send less"
                : "the disk is nearly full on " + disks + ". Free disk space, add nodes, or delete rows";
    }
}
