package io.tidetable.engine.table;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Warmer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Walks one table's versions as of an epoch, in the order of their hashes, so that its whole state is one number. */
final class TableWalk {
    /** Bounds a step that finds little to add, as in a delta of a quiet table. */
    private static final int MOST_KEYS_PER_STEP = 1 << 16;

    private final long since;

    private final long epoch;
    private final Longs entries = new Longs();

    /** Entries for the versions to show, with the top bit flipped so that they sort as unsigned. */
    private final Longs versions = new Longs();

    private long position;

    /** @param since versions of this epoch or before are left out; -1 for none */
    TableWalk(long since, long epoch) {
        this.since = since;
        this.epoch = epoch;
    }

    boolean done() {
        return position == KeyIndex.HASH_LIMIT;
    }

    void restart() {
        position = 0;
    }

    /** Shows versions, by address, to a visitor that adds to the scratch's output, until that has about {@code bytes}. */
    void step(@Nullable VersionedTable table, Scratch scratch, int bytes, LongConsumer visitor) {
        if (table == null) {
            position = KeyIndex.HASH_LIMIT;
            return;
        }
        int keys = 0;
        do {
            entries.truncate(0);
            long end = table.index.collect(position, KeyIndex.HASH_LIMIT, entries);
            position = visit(table, end, scratch, bytes, visitor);
            keys += entries.size();
        } while (!done() && scratch.out.size() < bytes && keys < MOST_KEYS_PER_STEP);
    }

    /** Returns the hash at which it stopped. */
    private long visit(VersionedTable table, long end, Scratch scratch, int bytes, LongConsumer visitor) {
        long size = findVersions(table, scratch);
        long room = (long) bytes - scratch.out.size();
        // If only part may fit, stopping half way needs the order. Keys with one hash stay together.
        boolean partly = size > room;
        if (partly) versions.sort();
        for (int i = 0; i < versions.size(); i++) {
            if (i % ProbeBatch.SIZE == 0) warm(scratch.warmer, table, versions, i, Integer.MAX_VALUE);
            long hash = unsignedHash(versions.get(i));
            if (partly && i > 0 && scratch.out.size() >= bytes && hash != unsignedHash(versions.get(i - 1)))
                return hash;
            long row = Chains.steadyAsOf(table.heap, (int) versions.get(i), epoch, scratch.row);
            // None, only if the epoch has just been let go of.
            if (row != 0) visitor.accept(row);
        }
        return end;
    }

    /** Picks each entry's version, if it is new enough, and returns their size in memory. */
    private long findVersions(VersionedTable table, Scratch scratch) {
        versions.truncate(0);
        long size = 0;
        for (int i = 0; i < entries.size(); i++) {
            if (i % ProbeBatch.SIZE == 0) warm(scratch.warmer, table, entries, i, 1);
            int version = Chains.asOf(table.heap, (int) entries.get(i), epoch);
            // One that a later epoch has just taken over passes for new, which only makes a delta longer.
            if (version == 0 || Version.epoch(table.heap.address(version)) <= since) continue;
            // A patch is read through the versions before it.
            if (Version.isPatch(table.heap.address(version))) version = (int) entries.get(i);
            versions.add(KeyIndex.entry(KeyIndex.hash(entries.get(i)), version) ^ Long.MIN_VALUE);
            size += table.heap.capacity((int) entries.get(i));
        }
        return size;
    }

    /** Warms the first bytes of the next entries' versions. */
    private static void warm(Warmer warmer, VersionedTable table, Longs list, int from, int bytes) {
        int count = Math.min(ProbeBatch.SIZE, list.size() - from);
        int largest = 1;
        for (int i = 0; i < count; i++) {
            int version = (int) list.get(from + i);
            warmer.set(i, table.heap.address(version));
            largest = Math.max(largest, table.heap.capacity(version));
        }
        // The log does not know its versions' sizes. Loading past a row's end stays within its slab's slack.
        warmer.load(count, Math.min(bytes, largest));
    }

    private static long unsignedHash(long version) {
        return (version ^ Long.MIN_VALUE) >>> 32;
    }
}
