package io.tidetable.engine.store;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.store.row.Chains;
import io.tidetable.engine.store.row.KeyIndex;
import io.tidetable.engine.store.row.RowHeap;
import io.tidetable.engine.store.row.Version;
import java.lang.invoke.VarHandle;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Walks one table's versions as of an epoch, in the order of their hashes, so that its whole state is one number. */
final class TableWalk {
    /** Bounds a step that finds little to add, as in a delta of a quiet table. */
    private static final int MAX_KEYS_PER_STEP = 1 << 16;

    private final long since;

    private final long epoch;
    /** One segment's index entries. While they are visited their top bit is flipped, so that they sort as unsigned. */
    private final Longs entries = new Longs();

    private long position;
    private long keysMet;
    private @Nullable LongPredicate screen;
    private int screenBytes;

    /** @param since versions of this epoch or before are left out; -1 for none */
    TableWalk(long since, long epoch) {
        this.since = since;
        this.epoch = epoch;
    }

    /**
     * Lets the walk leave out rows that fail a test, which it makes where the rows lie and without copying them. The writer may be
     * changing a row meanwhile, so the test may read only the key and fields of a fixed size.
     *
     * @param bytes about how far into a row the test reads
     */
    void screenBy(LongPredicate test, int bytes) {
        screen = test;
        screenBytes = bytes;
    }

    /** How many keys it has come across, shown or not. */
    long keysMet() {
        return keysMet;
    }

    boolean done() {
        return position == KeyIndex.HASH_LIMIT;
    }

    /** The hash that it goes on from. */
    long position() {
        return position;
    }

    void moveTo(long hash) {
        position = hash;
    }

    /** Shows versions, by address, to a visitor that adds to the scratch's output, until that has about {@code bytes}. */
    void step(@Nullable VersionedTable table, Scratch scratch, int bytes, LongConsumer visitor) {
        step(table, scratch, bytes, MAX_KEYS_PER_STEP, visitor);
    }

    /** The same, which also ends after about that many keys. */
    void step(@Nullable VersionedTable table, Scratch scratch, int bytes, int mostKeys, LongConsumer visitor) {
        if (table == null) {
            position = KeyIndex.HASH_LIMIT;
            return;
        }
        int keys = 0;
        do {
            entries.truncate(0);
            long end = table.index.collect(position, KeyIndex.HASH_LIMIT, entries);
            keys += entries.size();
            position = visit(table, end, scratch, bytes, visitor);
        } while (!done() && scratch.out.size() < bytes && keys < mostKeys);
    }

    /** Gets a version by its key's hash and its address. */
    interface VersionVisitor {
        void visit(int hash, long row);
    }

    /** Shows some keys' versions as of the epoch and as of each later one, committed or not. No writer may be at work. */
    void stepWithLaterVersions(VersionedTable table, Scratch scratch, VersionVisitor visitor) {
        entries.truncate(0);
        position = table.index.collect(position, KeyIndex.HASH_LIMIT, entries);
        dropScreenedOut(table.heap, scratch.warmer);
        for (int i = 0; i < entries.size(); i++) {
            if (i % ProbeBatch.SIZE == 0) warmRows(table.heap, scratch.warmer, i);
            for (long asOf = Long.MAX_VALUE; asOf >= epoch; ) {
                long row = Chains.steadyAsOf(table.heap, (int) entries.get(i), asOf, scratch.row);
                if (row == 0) break;
                visitor.visit(KeyIndex.hash(entries.get(i)), row);
                asOf = Version.epoch(row) - 1;
            }
        }
    }

    /** Returns the hash at which it stopped. */
    private long visit(VersionedTable table, long end, Scratch scratch, int bytes, LongConsumer visitor) {
        if (since >= 0) dropUnchanged(table, scratch.warmer);
        dropScreenedOut(table.heap, scratch.warmer);
        long size = 0;
        for (int i = 0; i < entries.size(); i++) {
            size += table.heap.capacity((int) entries.get(i));
            entries.set(i, entries.get(i) ^ Long.MIN_VALUE);
        }
        long room = (long) bytes - scratch.out.size();
        // If only part may fit, stopping half way needs the order. Keys with one hash stay together.
        boolean partly = size > room;
        if (partly) entries.sort();
        for (int i = 0; i < entries.size(); i++) {
            if (i % ProbeBatch.SIZE == 0) warmRows(table.heap, scratch.warmer, i);
            long hash = unsignedHash(entries.get(i));
            if (partly && i > 0 && scratch.out.size() >= bytes && hash != unsignedHash(entries.get(i - 1))) return hash;
            long row = Chains.steadyAsOf(table.heap, (int) entries.get(i), epoch, scratch.row);
            if (row != 0) visitor.accept(row);
        }
        return end;
    }

    /** The writer stamps a version before it changes it, so a test counts if the version has no later stamp afterwards. */
    private void dropScreenedOut(RowHeap heap, Warmer warmer) {
        keysMet += entries.size();
        LongPredicate test = screen;
        if (test == null) return;
        int kept = 0;
        for (int from = 0; from < entries.size(); from += ProbeBatch.SIZE) {
            int to = Math.min(from + ProbeBatch.SIZE, entries.size());
            for (int i = from; i < to; i++) {
                int head = (int) entries.get(i);
                warmer.add(heap.address(head), Math.min(screenBytes, heap.capacity(head)));
            }
            warmer.load();
            for (int i = from; i < to; i++) {
                long row = heap.address((int) entries.get(i));
                boolean passes = test.test(row);
                VarHandle.acquireFence();
                if (passes || Version.epoch(row) > epoch) entries.set(kept++, entries.get(i));
            }
        }
        entries.truncate(kept);
    }

    /** Looks only at each row's first line, since most may be unchanged. */
    private void dropUnchanged(VersionedTable table, Warmer warmer) {
        int kept = 0;
        for (int from = 0; from < entries.size(); from += ProbeBatch.SIZE) {
            int count = Math.min(ProbeBatch.SIZE, entries.size() - from);
            for (int i = 0; i < count; i++) warmer.set(i, table.heap.address((int) entries.get(from + i)));
            warmer.load(count, 1);
            for (int i = from; i < from + count; i++) {
                int version = Chains.asOf(table.heap, (int) entries.get(i), epoch);
                // One that a later epoch has just taken over passes for new, which only makes a delta longer.
                if (version != 0 && Version.epoch(table.heap.address(version)) > since)
                    entries.set(kept++, entries.get(i));
            }
        }
        entries.truncate(kept);
    }

    /** Brings the next batch of rows into the cache. */
    private void warmRows(RowHeap heap, Warmer warmer, int from) {
        int count = Math.min(ProbeBatch.SIZE, entries.size() - from);
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            int head = (int) entries.get(from + i);
            warmer.set(i, heap.address(head));
            least = Math.min(least, heap.capacity(head));
        }
        warmer.load(count, least);
    }

    private static long unsignedHash(long entry) {
        return (entry ^ Long.MIN_VALUE) >>> 32;
    }
}
