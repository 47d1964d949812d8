package io.tidetable.core.message;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Small blocks that travel together. To a relay go the blocks of one sender, indexed by their owners' places. From a relay
 * go the blocks for one owner, indexed by their places in the round's input. A block that is not named is empty, which
 * is how a receiver tells an absent block from a late one.
 *
 * @param direct the indexes of large blocks, which go straight to their owners
 */
public record Parcel(List<Block> blocks, List<Integer> direct) {
    public record Block(int index, byte[] records) {}

    /** To be filled before it is sent. */
    public static Parcel empty() {
        return new Parcel(new ArrayList<>(), new ArrayList<>(0));
    }

    /** Shares a sender's parcel out among the parcels for its owners, by their places. In those, its blocks get that index. */
    public void deal(int index, Map<Integer, Parcel> byOwner) {
        for (Block block : blocks)
            byOwner.computeIfAbsent(block.index, _ -> empty()).blocks.add(new Block(index, block.records));
        for (int owner : direct)
            byOwner.computeIfAbsent(owner, _ -> empty()).direct.add(index);
    }

    public long bytes() {
        long bytes = 0;
        for (Block block : blocks) bytes += block.records.length;
        return bytes;
    }
}
