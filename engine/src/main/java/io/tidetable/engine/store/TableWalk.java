package io.tidetable.engine.store;

import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Warmer;
import io.tidetable.engine.spill.Fetch;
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

    /** Reading a cold row takes about as long as looking at this many keys. */
    private static final int KEYS_PER_COLD_ROW = 32;

    /** So many of its bytes count as one more key, or a search of wide rows would read gigabytes for one reply. */
    private static final int COLD_BYTES_PER_KEY = 4;

    private static final int MAX_COLD_BYTES_PER_STEP = 2 << 20;

    private static final int SCREENED_TOGETHER = 64;

    private final long since;

    private final long epoch;
    /** One segment's index entries, in the list of the thread that takes the step. While they are visited their top bit is flipped, so that they sort as unsigned. */
    private Longs entries = new Longs();

    private long position;
    private long keysMet;
    private int coldRowsMet;
    private long coldBytesMet;
    private @Nullable LongPredicate screen;
    private int screenBytes;
    private LongPredicate stubSuffices = _ -> false;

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

    /** Has the walk show the stubs that pass this test as they are, since the visitor will not look at their fields. */
    void showStubsIf(LongPredicate test) {
        stubSuffices = test;
    }

    /** How many keys it has come across, shown or not. A cold row counts as many. */
    long keysMet() {
        return keysMet + coldBytesMet / COLD_BYTES_PER_KEY;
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
        long mostColdBytes = coldBytesMet + MAX_COLD_BYTES_PER_STEP;
        do {
            entries = scratch.noEntries();
            long end = table.index.collect(position, reach(table), entries);
            keys += entries.size();
            position = visit(table, end, scratch, bytes, false, (_, row) -> visitor.accept(row));
            keys += coldRowsMet * KEYS_PER_COLD_ROW;
        } while (!done() && scratch.out.size() < bytes && keys < mostKeys && coldBytesMet < mostColdBytes);
    }

    /** Gets a version by its key's hash and its address. */
    interface VersionVisitor {
        void visit(int hash, long row);
    }

    /** Shows some keys' versions as of the epoch and as of each later one, committed or not. No writer may be at work. */
    void stepWithLaterVersions(VersionedTable table, Scratch scratch, VersionVisitor visitor) {
        Longs all = new Longs();
        position = table.index.collect(position, reach(table), all);
        // In batches, since the screen may let fewer rows through as the visitor sees more.
        while (!all.isEmpty()) {
            entries = scratch.noEntries();
            while (!all.isEmpty() && entries.size() < SCREENED_TOGETHER) entries.add(all.removeLast());
            visit(table, position, scratch, Integer.MAX_VALUE, true, visitor);
        }
    }

    /** The hash up to which one visit goes at most. It holds about as many cold rows as one fetch reads. */
    private long reach(VersionedTable table) {
        long fetches = since >= 0 ? 0 : table.stubs.coldBytes() / Fetch.FULL_BYTES;
        return Math.min(KeyIndex.HASH_LIMIT, position + KeyIndex.HASH_LIMIT / (fetches + 1));
    }

    /** Returns the hash at which it stopped. */
    private long visit(
            VersionedTable table, long end, Scratch scratch, int bytes, boolean withLater, VersionVisitor visitor) {
        if (since >= 0) dropUnchanged(table, scratch.warmer);
        dropScreenedOut(table.heap, scratch.warmer);
        long size = 0;
        for (int i = 0; i < entries.size(); i++) {
            size += table.heap.capacity((int) entries.get(i));
            entries.set(i, entries.get(i) ^ Long.MIN_VALUE);
        }
        long room = (long) bytes - scratch.out.size();
        // If only part may fit, stopping half way needs the order. Keys with one hash stay together.
        boolean partly = size + table.stubs.coldBytes() > room;
        if (partly) entries.sort();
        Fetch cold = Fetch.begin(table.stubs.records);
        coldRowsMet = 0;
        int next = 0;
        for (; next < entries.size(); next++) {
            if (next % ProbeBatch.SIZE == 0) warmRows(table.heap, scratch.warmer, next);
            long hash = unsignedHash(entries.get(next));
            boolean full = partly && next > 0 && (long) scratch.out.size() + cold.bytes() >= bytes;
            if (full && hash != unsignedHash(entries.get(next - 1))) break;
            for (long asOf = withLater ? Long.MAX_VALUE : epoch; asOf >= epoch; ) {
                long row = Chains.steadyAsOf(table.heap, (int) entries.get(next), asOf, scratch.row);
                // A patch of a cold version is rare, and is read alone.
                if (row != 0 && Version.epoch(row) > asOf) {
                    visitCold(cold, visitor);
                    row = table.stubs.whole(row, asOf, scratch.row);
                    cold.clear();
                }
                if (row == 0) break;
                asOf = Version.epoch(row) - 1;
                if (Version.isStub(Version.form(row)) && !stubSuffices.test(row)) addCold(row, cold, visitor);
                else visitor.visit((int) hash, row);
            }
        }
        visitCold(cold, visitor);
        return next < entries.size() ? unsignedHash(entries.get(next)) : end;
    }

    private void addCold(long stub, Fetch cold, VersionVisitor visitor) {
        cold.add(stub);
        if (cold.isFull()) visitCold(cold, visitor);
    }

    private void visitCold(Fetch cold, VersionVisitor visitor) {
        cold.run();
        for (int i = 0; i < cold.size(); i++) {
            long row = cold.version(i);
            visitor.visit((int) KeyHash.of(row + Version.HEADER_BYTES, Version.keyLength(Version.form(row))), row);
        }
        coldRowsMet += cold.size();
        coldBytesMet += cold.bytes();
        keysMet += (long) cold.size() * KEYS_PER_COLD_ROW;
        cold.clear();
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
                boolean passes = Version.isStub(Version.form(row)) || test.test(row);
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

    /** Brings the next batch of rows into the cache, and the versions before those that are too new. */
    private void warmRows(RowHeap heap, Warmer warmer, int from) {
        int count = Math.min(ProbeBatch.SIZE, entries.size() - from);
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            int head = (int) entries.get(from + i);
            warmer.set(i, heap.address(head));
            least = Math.min(least, heap.capacity(head));
        }
        warmer.load(count, least);
        for (int i = 0; i < count; i++) {
            if (Version.epoch(warmer.get(i)) <= epoch) continue;
            int earlier = Chains.before(warmer.get(i));
            if (earlier != 0) warmer.add(heap.address(earlier), Memory.SLACK);
        }
        warmer.load();
    }

    private static long unsignedHash(long entry) {
        return (entry ^ Long.MIN_VALUE) >>> 32;
    }
}
