package io.tidetable.core.idempotency;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the {@link Shard} of a hash by the hash's first bits, as in extendible hashing. It counts the shards' memory, and frees it. */
final class Directory<S extends Shard> {
    private static final Shard[] EMPTY = {};

    /** Its length is a power of two, or 0. */
    private Shard[] places = EMPTY;

    private long bytes;

    boolean isEmpty() {
        return places.length == 0;
    }

    long bytes() {
        return bytes;
    }

    @SuppressWarnings("unchecked") // Only shards of that type are put in.
    S shardOf(long hash) {
        return (S) places[placeOf(hash)];
    }

    /** In the order of their prefixes. */
    @SuppressWarnings("unchecked")
    List<S> shards() {
        List<S> shards = new ArrayList<>();
        for (int place = 0; place < places.length; place += places.length >>> places[place].depth)
            shards.add((S) places[place]);
        return shards;
    }

    void begin(S first) {
        places = new Shard[1];
        put(first);
    }

    /** @param successors one shard with the old one's prefix, or its two halves */
    void replace(S old, List<S> successors) {
        successors.forEach(this::put);
        free(old);
    }

    void clear() {
        shards().forEach(this::free);
        places = EMPTY;
    }

    private void put(S shard) {
        if (1 << shard.depth > places.length) {
            Shard[] halves = places;
            places = new Shard[2 * halves.length];
            Arrays.setAll(places, place -> halves[place / 2]);
        }
        int first = placeOf(shard.prefix);
        Arrays.fill(places, first, first + (places.length >>> shard.depth), shard);
        bytes += shard.bytes.byteSize();
    }

    private void free(S shard) {
        bytes -= shard.bytes.byteSize();
        shard.free();
    }

    private int placeOf(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, places.length);
    }
}
