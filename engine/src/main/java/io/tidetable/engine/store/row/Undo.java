package io.tidetable.engine.store.row;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import java.lang.foreign.MemorySegment;

/** What it takes to put back the values of a version that one record is changing: a copy of it or of its start, and the other words overwritten. */
public final class Undo {
    private final MemorySegment backup;
    private final long backupAddress;

    /** Pairs of an address and the eight bytes that were there. */
    private final Longs words = new Longs();

    private long row;
    private long copy;
    private int bytes;
    private boolean hasWords;

    public Undo(int mostBackupBytes) {
        backup = Memory.allocate(mostBackupBytes);
        backupAddress = backup.address();
    }

    public void backUp(long row, int bytes) {
        Memory.copyUnits(row, backupAddress, bytes);
        relyOn(row, backupAddress, bytes);
    }

    public void relyOn(long row, long copy, int bytes) {
        this.row = row;
        this.copy = copy;
        this.bytes = bytes;
    }

    /** Whole aligned words never reach outside the slot. */
    public void note(long from, int length) {
        hasWords = true;
        for (long at = from & -Long.BYTES; at < from + length; at += Long.BYTES) words.addPair(at, Memory.getLong(at));
    }

    public void apply() {
        while (!words.isEmpty()) {
            long word = words.removeLast();
            Memory.putLong(words.removeLast(), word);
        }
        // Last, since the copy is older than any of the words.
        if (bytes > 0)
            Memory.copy(copy + Version.HEADER_BYTES, row + Version.HEADER_BYTES, bytes - Version.HEADER_BYTES);
        forget();
    }

    public void forget() {
        bytes = 0;
        if (hasWords) words.truncate(0);
        hasWords = false;
    }
}
