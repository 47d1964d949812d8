package io.tidetable.core.shuffle;

import io.tidetable.core.metadata.Layout;
import io.tidetable.core.spi.cluster.Peer;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.core.spi.engine.Routing;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * One read task's blocks as its node first sent them, so that a change of owners need not void them. The owners that got large
 * blocks keep those in their {@link LargeBlocks}. What each owner lacks is always worked out against that first sending, so it does
 * not matter which routing versions either side has seen in between.
 */
public final class SentBlocks {
    /**
     * What one owner needs under the new routing.
     *
     * @param keptBytes the size of the block that it has already, or 0
     * @param gave whether that block has records of partitions that it no longer owns
     * @param lacked the rest of its records
     */
    public record Part(int keptBytes, boolean gave, byte[] lacked) {
        public boolean isKept() {
            return keptBytes > 0;
        }

        public long heldBytes() {
            return (long) keptBytes + lacked.length;
        }
    }

    private final Layout first;
    private final List<byte[]> blocks;

    /** The owners that still keep their blocks, by their places in the first layout. */
    private final BitSet keepers;

    /** @param keepers the places of the owners whose blocks were large */
    public SentBlocks(Layout first, List<byte[]> blocks, BitSet keepers) {
        this.first = first;
        this.blocks = blocks;
        this.keepers = keepers;
    }

    public long bytes() {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }

    /** The owners of that layout that keep their blocks. Any other node no longer counts as one, and must be told to drop its block. */
    public List<Peer> keepersIn(Layout now) {
        List<Peer> staying = new ArrayList<>();
        for (int owner = 0; owner < blocks.size(); owner++) {
            if (!keepers.get(owner)) continue;
            if (now.owners().contains(first.owners().get(owner)))
                staying.add(first.owners().get(owner));
            else keepers.clear(owner);
        }
        return staying;
    }

    /**
     * A part for each owner of that layout. On a worker, after {@link #keepersIn}.
     *
     * @param splitter as {@link Engine#split}
     */
    public List<Part> reroute(Layout now, BiFunction<byte[], Routing, List<byte[]>> splitter) {
        int[] places = first.owners().stream().mapToInt(now.owners()::indexOf).toArray();
        BitSet givers = givers(places, now);
        List<ByteArrayOutputStream> lacked = new ArrayList<>();
        for (Peer _ : now.owners()) lacked.add(new ByteArrayOutputStream(0));
        int[] keptBytes = new int[lacked.size()];
        var gave = new BitSet();
        for (int owner = 0; owner < places.length; owner++) {
            int place = places[owner];
            byte[] block = blocks.get(owner);
            boolean kept = keepers.get(owner);
            if (kept) {
                keptBytes[place] = block.length;
                gave.set(place, givers.get(owner));
            }
            if (!givers.get(owner)) {
                if (!kept) lacked.get(place).writeBytes(block);
            } else if (block.length > 0) {
                List<byte[]> pieces = splitter.apply(block, now.routing());
                for (int heir = 0; heir < pieces.size(); heir++)
                    if (!kept || heir != place) lacked.get(heir).writeBytes(pieces.get(heir));
            }
        }
        return IntStream.range(0, lacked.size())
                .mapToObj(place -> new Part(
                        keptBytes[place], gave.get(place), lacked.get(place).toByteArray()))
                .toList();
    }

    /** The first owners that have lost a partition since. */
    private BitSet givers(int[] places, Layout now) {
        int[] before = first.routing().nodeOfPartition();
        int[] after = now.routing().nodeOfPartition();
        var givers = new BitSet();
        for (int partition = 0; partition < before.length; partition++)
            if (places[before[partition]] != after[partition]) givers.set(before[partition]);
        return givers;
    }
}
