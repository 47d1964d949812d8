package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Memory;
import java.lang.invoke.VarHandle;

/**
 * A wide row's saved version, kept as its difference from the next newer one, since an epoch mostly changes little of such
 * a row. The row's slot is cut into at most 128 sections. Before the epoch first writes to one, it adds an excerpt with that
 * section's old bytes. Patches and excerpts lie in the {@link VersionLog}.
 *
 * <pre>
 * patch:    a {@link Version}'s header and key | the sections that have excerpts, as bits: 16 | reference to the last excerpt: 4
 * excerpt:  offset in the slot: 4 | length: 4 | reference to the excerpt before, or 0: 4 | a form that says EXCERPT: 4 | bytes
 * </pre>
 */
public final class Patch {
    private static final int MIN_SECTION_BYTES = 64;
    private static final int MAX_SECTIONS = 2 * Long.SIZE;
    private static final int LAST_EXCERPT = MAX_SECTIONS / Byte.SIZE;
    private static final int LENGTH = Integer.BYTES;

    private Patch() {}

    /** Returns the address of an empty patch for the row as it is now. */
    public static long start(VersionLog log, long row) {
        int form = Version.form(row);
        int bytes = patchBytes(form);
        long patch = log.reserve(bytes);
        Memory.copyShort(row, patch, Version.markOffset(form));
        Version.setForm(patch, form | Version.SAVED | Version.PATCH);
        Memory.putLong(body(patch), 0);
        Memory.putLong(body(patch) + Long.BYTES, 0);
        Memory.putInt(body(patch) + LAST_EXCERPT, 0);
        log.keep(bytes);
        return patch;
    }

    /** The address of the patch that follows a version of the running epoch in its chain, or 0. */
    public static long behind(RowHeap heap, long row) {
        int previous = Version.previous(row);
        return previous != 0 && Version.isPatch(heap.address(previous)) ? heap.address(previous) : 0;
    }

    /** Saves what is about to be overwritten: that many bytes from an offset in the row, whose slot has that capacity. */
    public static void cover(VersionLog log, long patch, long row, int capacity, int offset, int length) {
        int shift = Integer.numberOfTrailingZeros(
                Math.max(MIN_SECTION_BYTES, Integer.highestOneBit(capacity - 1) * 2 / MAX_SECTIONS));
        long body = body(patch);
        for (int section = offset >> shift; section <= (offset + length - 1) >> shift; section++) {
            long word = body + (long) (section / Long.SIZE) * Long.BYTES;
            if (((Memory.getLong(word) >>> section) & 1) != 0) continue;
            int from = section << shift;
            addExcerpt(log, body, row, from, Math.min(1 << shift, capacity - from));
            Memory.putLong(word, Memory.getLong(word) | (1L << section));
        }
    }

    /** Turns a copy of the next newer version's slot into the version that the patch stands for. */
    static void apply(RowHeap heap, long patch, long copy) {
        for (int next = Memory.getInt(body(patch) + LAST_EXCERPT); next != 0; ) {
            VarHandle.acquireFence();
            long excerpt = heap.address(next);
            Memory.copy(excerpt + Version.HEADER_BYTES, copy + Memory.getInt(excerpt), Memory.getInt(excerpt + LENGTH));
            next = Version.previous(excerpt);
        }
        Version.setEpoch(copy, Version.epoch(patch));
        Version.setPrevious(copy, Version.previous(patch));
    }

    /** The size of a patch or an excerpt. */
    static int bytes(long entry) {
        return Version.isPatch(entry)
                ? patchBytes(Version.form(entry))
                : Version.HEADER_BYTES + Memory.getInt(entry + LENGTH);
    }

    /** A reader that has copied any new byte of the section must find this excerpt, and find it whole. */
    private static void addExcerpt(VersionLog log, long body, long row, int from, int length) {
        long excerpt = log.reserve(Version.HEADER_BYTES + length);
        Memory.putInt(excerpt, from);
        Memory.putInt(excerpt + LENGTH, length);
        Version.setPrevious(excerpt, Memory.getInt(body + LAST_EXCERPT));
        Version.setForm(excerpt, Version.EXCERPT);
        Memory.copyShort(row + from, excerpt + Version.HEADER_BYTES, length);
        log.keep(Version.HEADER_BYTES + length);
        VarHandle.storeStoreFence();
        Memory.putInt(body + LAST_EXCERPT, log.reference(excerpt));
        VarHandle.storeStoreFence();
    }

    private static int patchBytes(int form) {
        return bodyOffset(form) + LAST_EXCERPT + Integer.BYTES;
    }

    private static long body(long patch) {
        return patch + bodyOffset(Version.form(patch));
    }

    /** Aligned, so that a reader never sees half of a reference. */
    private static int bodyOffset(int form) {
        return (Version.markOffset(form) + Long.BYTES - 1) & -Long.BYTES;
    }
}
