package io.tidetable.core.metadata;

import io.tidetable.core.metadata.decision.StreamId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds a stream's number. A copy shares its shards with the original, and either of them copies a shard before it adds to it. */
final class StreamNumbers {
    private static final int SHARD_BITS = 8;

    private final List<Map<StreamId, Integer>> shards = new ArrayList<>(Collections.nCopies(1 << SHARD_BITS, Map.of()));
    private final BitSet unshared = new BitSet();

    /** -1 if it has none. */
    int of(StreamId stream) {
        return shards.get(shard(stream)).getOrDefault(stream, -1);
    }

    void add(StreamId stream, int number) {
        int shard = shard(stream);
        if (!unshared.get(shard)) shards.set(shard, new HashMap<>(shards.get(shard)));
        unshared.set(shard);
        shards.get(shard).put(stream, number);
    }

    /** The copy may be used by another thread. */
    StreamNumbers copy() {
        var copy = new StreamNumbers();
        Collections.copy(copy.shards, shards);
        unshared.clear();
        return copy;
    }

    /** From other bits than those by which a shard places its entries. */
    private static int shard(StreamId stream) {
        return (stream.hashCode() * 0x9e3779b9) >>> (Integer.SIZE - SHARD_BITS);
    }
}
