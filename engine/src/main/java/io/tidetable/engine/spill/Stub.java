package io.tidetable.engine.spill;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.Version;

/**
 * What stays in memory of a cold {@link Version}: its header, key and mark, and in place of its fields
 *
 * <pre>
 *  0  where its record starts in the file
 *  8  the key that encrypts the record: 16
 * 24  the version's length: 4
 * 28  how many timers follow: 2
 * 30  for each timer, its field's position: 2, and its time: 8
 * </pre>
 *
 * Only its reference to the version before ever changes.
 */
public final class Stub {
    /** That of a stub with a short key. */
    public static final int USUAL_BYTES = 64;

    private static final int SECRET = 8;
    private static final int LENGTH = SECRET + RecordCipher.SECRET_BYTES;
    private static final int TIMER_COUNT = LENGTH + Integer.BYTES;
    private static final int TIMERS = TIMER_COUNT + Character.BYTES;
    private static final int TIMER_BYTES = Character.BYTES + Long.BYTES;

    private Stub() {}

    /** The size of the stub of a version of that form. */
    public static int bytes(int form, int timers) {
        return Version.fieldsOffset(form & ~Version.HAS_CHANGES) + TIMERS + timers * TIMER_BYTES;
    }

    public static int bytes(long stub) {
        return bytes(Version.form(stub), (char) Memory.getInt(body(stub) + TIMER_COUNT));
    }

    /**
     * Writes a version's stub, but for the position and the secret. Two bytes after the stub may be spoilt.
     *
     * @param timers the positions of the table's timers
     */
    static void write(long stub, long row, int length, RowLayout layout, int[] timers) {
        int form = Version.form(row);
        int stubForm = (form & ~Version.HAS_CHANGES) | Version.STUB;
        Memory.copy(row, stub, Version.fieldsOffset(stubForm));
        Version.setForm(stub, stubForm);
        Memory.putInt(body(stub) + LENGTH, length);
        Memory.putInt(body(stub) + TIMER_COUNT, timers.length);
        long at = body(stub) + TIMERS;
        for (int field : timers) {
            Memory.putInt(at, field);
            Memory.putLong(at + Character.BYTES, Version.integer(row, form, field, layout.offset(field)));
            at += TIMER_BYTES;
        }
    }

    public static long position(long stub) {
        return Memory.getLong(body(stub));
    }

    static void setPosition(long stub, long position) {
        Memory.putLong(body(stub), position);
    }

    /** That of the whole version, or of its slot if patches rely on that. */
    public static int length(long stub) {
        return Memory.getInt(body(stub) + LENGTH);
    }

    static int recordBytes(long stub) {
        return length(stub) + RecordCipher.CHECK_BYTES;
    }

    /** The address of the record's key. */
    static long secret(long stub) {
        return body(stub) + SECRET;
    }

    /** Whether an integer field's value is only in the file, as when a deploy has made it a timer since the row was spilled. */
    public static boolean lacks(long stub, int field) {
        return field < Version.fieldCount(Version.form(stub)) && timerAddress(stub, field) == 0;
    }

    /** For a field that the stub does not {@linkplain #lacks lack}. */
    static long timer(long stub, int field) {
        long address = timerAddress(stub, field);
        return address == 0 ? 0 : Memory.getLong(address);
    }

    private static long timerAddress(long stub, int field) {
        for (long at = body(stub) + TIMERS, end = stub + bytes(stub); at < end; at += TIMER_BYTES)
            if ((char) Memory.getInt(at) == field) return at + Character.BYTES;
        return 0;
    }

    private static long body(long stub) {
        return stub + Version.fieldsOffset(Version.form(stub));
    }
}
