package io.tidetable.core.idempotency;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tidetable.core.spi.engine.OffHeap;
import io.tidetable.wire.frame.FingerprintPage;

/**
 * A shard of {@link Fingerprints}. A look-up of a new key reads only the first part of the block.
 *
 * <pre>
 * for each slot, its fingerprint or 0: long | for each slot, its date: unsigned int, and its {@link RowTag}: long
 * </pre>
 */
final class FingerprintShard extends Shard {
    static final int SLOT_BYTES = Long.BYTES + Integer.BYTES + Long.BYTES;

    private static final int DETAIL_BYTES = SLOT_BYTES - Long.BYTES;

    /**
     * Any odd number. A shard's successors inherit it, so a rebuild writes in sequence. A table that is loaded takes another, since
     * growing it in its own slot order would take quadratic time.
     */
    final long salt;

    int earlyCount;
    long oldestEarlySeconds = Long.MAX_VALUE;

    // These leave out early keys, and the marks that stay for good.
    long oldestSeconds = Long.MAX_VALUE;
    long newestSeconds;

    FingerprintShard(OffHeap memory, int depth, long prefix, int slots, long salt) {
        super(memory, depth, prefix, slots, SLOT_BYTES);
        this.salt = salt;
    }

    static boolean staysForGood(long fingerprint, long tag) {
        return tag == RowTag.NONE && ErasureMarks.isOfRow(fingerprint);
    }

    private int home(long fingerprint) {
        return (int) Math.unsignedMultiplyHigh(fingerprint * salt, slots);
    }

    /** The fingerprint's slot, or the free one where it would go. One slot must always be free. */
    int slotOf(long fingerprint) {
        int slot = home(fingerprint);
        for (long held; (held = fingerprint(slot)) != 0 && held != fingerprint; ) slot = after(slot);
        return slot;
    }

    long load(long fingerprint) {
        return fingerprint(home(fingerprint));
    }

    long fingerprint(int slot) {
        return bytes.getAtIndex(JAVA_LONG, slot);
    }

    long seconds(int slot) {
        return Integer.toUnsignedLong(bytes.get(JAVA_INT_UNALIGNED, details(slot)));
    }

    long tag(int slot) {
        return bytes.get(JAVA_LONG_UNALIGNED, details(slot) + Integer.BYTES);
    }

    private long details(int slot) {
        return (long) slots * Long.BYTES + (long) slot * DETAIL_BYTES;
    }

    /** The slot comes from {@link #slotOf}. An early key that is there stays as it is. */
    void put(int slot, long fingerprint, long seconds, long tag) {
        if (fingerprint(slot) == 0) count++;
        else if (RowTag.isEarly(tag(slot))) return;
        bytes.setAtIndex(JAVA_LONG, slot, fingerprint);
        bytes.set(JAVA_INT_UNALIGNED, details(slot), (int) seconds);
        bytes.set(JAVA_LONG_UNALIGNED, details(slot) + Integer.BYTES, tag);
        if (RowTag.isEarly(tag)) {
            earlyCount++;
            oldestEarlySeconds = Math.min(oldestEarlySeconds, seconds);
        } else if (!staysForGood(fingerprint, tag)) {
            oldestSeconds = Math.min(oldestSeconds, seconds);
            newestSeconds = Math.max(newestSeconds, seconds);
        }
    }

    /** The date of the oldest key that may go, if early keys may go up to that date. It is the largest long if there is none. */
    long oldestDroppable(long passedSeconds) {
        return oldestEarlySeconds > passedSeconds ? oldestSeconds : Math.min(oldestSeconds, oldestEarlySeconds);
    }

    void forEach(FingerprintPage.Visitor visitor) {
        for (int slot = 0; slot < slots; slot++) {
            long fingerprint = fingerprint(slot);
            if (fingerprint != 0) visitor.visit(fingerprint, seconds(slot), tag(slot));
        }
    }
}
