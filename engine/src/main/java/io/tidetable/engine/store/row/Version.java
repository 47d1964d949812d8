package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Memory;

/**
 * One version of a row, off the heap.
 *
 * <pre>
 *  0  epoch that wrote it
 *  8  reference to the version before, or 0
 * 12  form: | fields: 15 | has changes: 1 | excerpt or stub: 1 | patch: 1 | saved: 1 | tombstone: 1 | marked: 1 | key length: 11 |
 * 16  key
 *     mark, if marked: when the row expires; for a tombstone, the last epoch that changed the row
 *     {@link Changes}, if it has them
 *     fields, as {@link RowLayout} places them
 * </pre>
 *
 * A version changes only while it bears the running epoch, when readers pass it by. They then read just its first 16
 * bytes and key. A saved one lies in the {@link VersionLog}, and only its reference ever changes, unless it is
 * a {@link Patch}.
 */
public final class Version {
    public static final int HEADER_BYTES = 16;
    public static final int MARKED = 1 << 11;
    public static final int TOMBSTONE = 1 << 12;
    public static final int SAVED = 1 << 13;
    static final int PATCH = 1 << 14;
    static final int EXCERPT = 1 << 15;
    /** Marks a version whose fields are in the spill file. Excerpts are in no chain, so the two can share a bit. */
    public static final int STUB = EXCERPT;

    public static final int HAS_CHANGES = 1 << 16;
    static final int FIELDS_SHIFT = 17;

    private static final int PREVIOUS = 8;
    private static final int FORM = 12;

    private Version() {}

    public static long epoch(long row) {
        return Memory.getLong(row);
    }

    public static void setEpoch(long row, long epoch) {
        Memory.putLong(row, epoch);
    }

    public static int previous(long row) {
        return Memory.getInt(row + PREVIOUS);
    }

    public static void setPrevious(long row, int reference) {
        Memory.putInt(row + PREVIOUS, reference);
    }

    public static int form(long row) {
        return Memory.getInt(row + FORM);
    }

    public static void setForm(long row, int form) {
        Memory.putInt(row + FORM, form);
    }

    public static int keyLength(int form) {
        return form & MARKED - 1;
    }

    public static int fieldCount(int form) {
        return form >>> FIELDS_SHIFT;
    }

    public static boolean isTombstone(int form) {
        return (form & TOMBSTONE) != 0;
    }

    public static boolean isStub(int form) {
        return (form & STUB) != 0;
    }

    public static boolean hasChanges(int form) {
        return (form & HAS_CHANGES) != 0;
    }

    public static boolean isSaved(long row) {
        return (form(row) & SAVED) != 0;
    }

    public static boolean isPatch(long row) {
        return (form(row) & PATCH) != 0;
    }

    public static boolean hasKey(long row, long key, int length) {
        return keyLength(form(row)) == length && Memory.equal(row + HEADER_BYTES, key, length);
    }

    public static int markOffset(int form) {
        return HEADER_BYTES + keyLength(form);
    }

    public static int fieldsOffset(int form) {
        return markOffset(form) + ((form & MARKED) == 0 ? 0 : Long.BYTES) + (hasChanges(form) ? Changes.BYTES : 0);
    }

    /** The mark, or {@link Long#MAX_VALUE} for a row that never expires. */
    public static long mark(long row, int form) {
        return (form & MARKED) == 0 ? Long.MAX_VALUE : Memory.getLong(row + markOffset(form));
    }

    /** An integer field, or 0 if the version lacks it: a tombstone has no fields, and an earlier job's row may have fewer. */
    public static long integer(long row, int form, int position, int offset) {
        return position < fieldCount(form) ? Memory.getLong(row + fieldsOffset(form) + offset) : 0;
    }

    /** Whether it is a row whose deadline has not come. {@code UnfiredTimers} may keep it for longer. */
    public static boolean isUnexpired(long row, int form, long timeMillis) {
        return (form & (MARKED | TOMBSTONE)) == 0 || (!isTombstone(form) && mark(row, form) > timeMillis);
    }
}
