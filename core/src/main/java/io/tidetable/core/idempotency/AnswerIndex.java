package io.tidetable.core.idempotency;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidetable.core.spi.engine.OffHeap;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * Leads from the hash of a request id to the addresses at which its answer may lie, with one probe. Nothing is deleted when an answer
 * expires: its slot stays until its shard is full, and the rebuilt shard leaves it out.
 *
 * <pre>
 * each slot:  the hash's first 32 bits | an address, which is never 0: 32 bits
 * </pre>
 */
final class AnswerIndex {
    private static final long HASH_BITS = -1L << Integer.SIZE;

    // How full a shard is when it has been rebuilt, and when it must be.
    private static final double REBUILT_LOAD = 0.5;
    private static final double FULL_LOAD = 0.8;

    /** With more slots than this for each answer, the index shrinks. */
    private static final int MOST_SLOTS_PER_ANSWER = 4;

    private static final class Slots extends Shard {
        Slots(OffHeap memory, int depth, long prefix, int entries) {
            super(memory, depth, prefix, slotsFor(entries, REBUILT_LOAD), Long.BYTES);
        }

        /** Slots follow the order of the hashes, so a rebuild reads and writes in sequence. */
        int home(long hash) {
            return (int) Math.unsignedMultiplyHigh((hash & HASH_BITS) << depth, slots);
        }

        long get(int slot) {
            return bytes.getAtIndex(JAVA_LONG, slot);
        }

        void put(long link) {
            int slot = home(link);
            while (get(slot) != 0) slot = after(slot);
            bytes.setAtIndex(JAVA_LONG, slot, link);
            count++;
        }
    }

    private final Directory<Slots> directory = new Directory<>();
    private final OffHeap memory;
    private final IntPredicate isInUse;

    /** A hash in the shard that is the next to shrink. */
    private long shrinkAt;

    /** @param isInUse whether an address still holds an answer */
    AnswerIndex(OffHeap memory, IntPredicate isInUse) {
        this.memory = memory;
        this.isInUse = isInUse;
    }

    void add(long hash, int address) {
        if (directory.isEmpty()) directory.begin(new Slots(memory, 0, 0, 0));
        Slots shard = directory.shardOf(hash);
        shard.put((hash & HASH_BITS) | Integer.toUnsignedLong(address));
        if (shard.count >= FULL_LOAD * shard.slots) rebuild(shard);
    }

    /** Gives every address that was added under that hash, and hardly any other. Some may no longer be in use. */
    void forEachAddress(long hash, IntConsumer visitor) {
        if (directory.isEmpty()) return;
        Slots shard = directory.shardOf(hash);
        long link;
        for (int slot = shard.home(hash); (link = shard.get(slot)) != 0; slot = shard.after(slot))
            if (((link ^ hash) & HASH_BITS) == 0) visitor.accept((int) link);
    }

    /** Brings the hash's first slot into the cache. The caller must make some use of the result. */
    long load(long hash) {
        if (directory.isEmpty()) return 0;
        Slots shard = directory.shardOf(hash);
        return shard.get(shard.home(hash));
    }

    /** Call when a page of answers has expired, with the number that are left. It rebuilds one shard at most. */
    void shrinkTo(long answers) {
        if (answers == 0) {
            directory.clear();
        } else if (bytes() / Long.BYTES > MOST_SLOTS_PER_ANSWER * answers + Shard.MIN_SLOTS) {
            Slots shard = directory.shardOf(shrinkAt);
            shrinkAt = shard.prefix + 2 * shard.nextBit();
            rebuild(shard);
        }
    }

    long bytes() {
        return directory.bytes();
    }

    private void rebuild(Slots old) {
        long[] kept = new long[old.count];
        int count = 0;
        int upper = 0;
        for (int slot = 0; slot < old.slots; slot++) {
            long link = old.get(slot);
            if (link == 0 || !isInUse.test((int) link)) continue;
            kept[count++] = link;
            upper += Long.bitCount(link & old.nextBit());
        }
        directory.replace(
                old,
                old.splitsAt(count)
                        ? List.of(
                                new Slots(memory, old.depth + 1, old.prefix, count - upper),
                                new Slots(memory, old.depth + 1, old.prefix | old.nextBit(), upper))
                        : List.of(new Slots(memory, old.depth, old.prefix, count)));
        for (int i = 0; i < count; i++) directory.shardOf(kept[i]).put(kept[i]);
    }
}
