package io.tidetable.engine.table;

import io.tidetable.engine.memory.Longs;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.Slots;

/**
 * One record's changes to one row, which take effect together or not at all.
 *
 * <p>An epoch's first write to a row goes to a copy, which {@link #commit} publishes. Later records of that epoch, and
 * all of a replay, write in place and log the bytes that they overwrite.
 */
class RowDraft {
    // Not an enum, since storing a reference for every record would cost a write barrier.
    private static final int READING = 0;
    private static final int ON_COPY = 1;
    private static final int IN_PLACE = 2;

    /** The address of the visible version's fields, and the size of their fixed part: 0 while the row is missing. */
    long fields;

    int fixedBytes;
    boolean exists;
    long keyHash;

    @SuppressWarnings("NullAway.Init") // Set by bind.
    RowLayout layout;

    @SuppressWarnings("NullAway.Init")
    private VersionedTable table;

    private long epoch;
    private long timeMillis;
    private long deadline = Long.MAX_VALUE;
    private boolean overwrites;

    private long key;
    private int keyLength;
    private int hash;
    private int head;
    private int copy;
    private long row;
    private long limit;
    private boolean deleted;
    private int mode;

    /** Pairs of an address and the eight bytes that were there. */
    private final Longs undo = new Longs();

    void bind(Partition partition, int number, long epoch, long timeMillis, boolean overwrites) {
        this.table = partition.table(number);
        this.layout = partition.store.layout(number);
        this.epoch = epoch;
        this.timeMillis = timeMillis;
        this.overwrites = overwrites;
    }

    VersionedTable table() {
        return table;
    }

    boolean overwrites() {
        return overwrites;
    }

    /** The deadline of the rows written from now on; {@link Long#MAX_VALUE} for none. */
    void expireAt(long deadline) {
        this.deadline = deadline;
    }

    /**
     * The key must stay where it is until {@link #commit} or {@link #rollBack}.
     *
     * @param guessedProbe from {@link ProbeBatch#probe}; any other number only costs time
     */
    public void open(long keyHash, long key, int length, int guessedProbe) {
        this.keyHash = keyHash;
        this.key = key;
        hash = (int) keyHash;
        keyLength = length;
        mode = READING;
        deleted = false;
        head = table.index.find(hash, key, length, guessedProbe);
        exists = false;
        fixedBytes = 0;
        if (head == 0) return;
        long newest = table.heap.address(head);
        int form = Version.form(newest);
        if (Version.isLive(newest, form, timeMillis)) show(head, form);
    }

    /** Returns the address of bytes at that offset from the fields, ready to be overwritten. */
    long writable(int offset, int length) {
        if (mode == READING) startWriting();
        if (mode == IN_PLACE) log(fields + offset, length);
        return fields + offset;
    }

    /** Replaces the bytes of a tail field with some that lie outside the row. */
    void setTail(int offset, long from, int length) {
        long lengthAt = writable(offset, Integer.BYTES);
        long to = tail(offset);
        if (length <= Memory.TWO_WORDS && offset == layout.lastTailField && to + Memory.TWO_WORDS <= limit) {
            Memory.putInt(lengthAt, length);
            writable((int) (to - fields), Long.BYTES);
            writable((int) (to - fields) + Long.BYTES, Long.BYTES);
            Memory.spill(from, to, length);
        } else {
            Memory.copy(from, resize(offset, length), length);
        }
    }

    /** The address of the bytes of the tail field whose length lies at that offset. */
    long tail(int offset) {
        return fields + fixedBytes + layout.tailBytesBefore(fields, offset);
    }

    /** Gives a tail field a new length, keeping the bytes that fit, and returns their address, ready to be overwritten. */
    long resize(int offset, int length) {
        int had = Memory.getInt(writable(offset, Integer.BYTES));
        int before = layout.tailBytesBefore(fields, offset);
        int all = layout.tailBytesBefore(fields, fixedBytes);
        int needed = all - had + length;
        if (fields + fixedBytes + needed > limit) startCopy(needed);
        long at = writable(fixedBytes + before, length == had ? length : needed - before);
        int after = all - before - had;
        if (length != had && after > 0) Memory.copy(at + had, at + length, after);
        Memory.putInt(fields + offset, length);
        return at;
    }

    /** Gives the row all of a record's fields from {@code first} on, and defaults for the rest. */
    void fill(Slots record, int first) {
        drop();
        startBlank(layout.tailBytes(record, first));
        layout.unpack(record, first, fields);
    }

    void drop() {
        dropCopy();
        mode = READING;
        deleted = true;
        exists = false;
        fixedBytes = 0;
    }

    void commit() {
        undo.truncate(0);
        if (copy != 0) table.publish(hash, head, copy, epoch, overwrites);
        else if (deleted && head != 0 && !Version.isTombstone(Version.form(table.heap.address(head))))
            table.publishTombstone(hash, head, epoch, epoch, overwrites);
        copy = 0;
    }

    void rollBack() {
        dropCopy();
        while (!undo.isEmpty()) {
            long bytes = undo.removeLast();
            Memory.putLong(undo.removeLast(), bytes);
        }
    }

    private void startWriting() {
        if (!exists) {
            startBlank(0);
            Memory.zero(fields, fixedBytes);
        } else if (Version.form(row) != newForm() || (Version.epoch(row) != epoch && !overwrites)) {
            startCopy(0);
        } else {
            mode = IN_PLACE;
            if (Version.epoch(row) == epoch) return;
            log(row, Long.BYTES);
            Version.setEpoch(row, epoch);
            if (deadline != Long.MAX_VALUE) log(fields - Long.BYTES, Long.BYTES);
            setDeadline();
        }
    }

    /** Moves on to a copy of the visible version, in the newest layout, with room for at least that long a tail. */
    private void startCopy(int tailRoom) {
        long oldRow = row;
        long oldFields = fields;
        int oldFixed = fixedBytes;
        int oldCopy = copy;
        int tailBytes = layout.tailBytesBefore(oldFields, oldFixed);
        if (Version.form(oldRow) == newForm()) {
            allocate(Math.max(tailBytes, tailRoom));
            Memory.copy(oldRow, row, (int) (fields - row) + fixedBytes + tailBytes);
            setDeadline();
        } else {
            startBlank(Math.max(tailBytes, tailRoom));
            Memory.copy(oldFields, fields, oldFixed);
            Memory.zero(fields + oldFixed, fixedBytes - oldFixed);
            Memory.copy(oldFields + oldFixed, fields + fixedBytes, tailBytes);
        }
        if (oldCopy != 0) table.heap.free(oldCopy);
    }

    private void startBlank(int tailRoom) {
        allocate(tailRoom);
        Version.setForm(row, newForm());
        Memory.copy(key, row + Version.HEADER_BYTES, keyLength);
        setDeadline();
    }

    private void allocate(int tailRoom) {
        int form = newForm();
        copy = table.heap.allocate(
                Version.fieldsOffset(form) + layout.fixedBytes + Math.max(tailRoom, layout.leastTailBytes));
        mode = ON_COPY;
        show(copy, form);
    }

    private void show(int version, int form) {
        row = table.heap.address(version);
        limit = row + table.heap.capacity(version);
        fields = row + Version.fieldsOffset(form);
        fixedBytes = layout.offset(Version.fieldCount(form));
        exists = true;
    }

    private int newForm() {
        return layout.count << Version.FIELDS_SHIFT | (deadline == Long.MAX_VALUE ? 0 : Version.MARKED) | keyLength;
    }

    private void setDeadline() {
        if (deadline == Long.MAX_VALUE) return;
        Memory.putLong(fields - Long.BYTES, deadline);
        table.sweeper.noteDeadline(deadline);
    }

    private void dropCopy() {
        if (copy != 0) table.heap.free(copy);
        copy = 0;
    }

    private void log(long from, int length) {
        if (length <= Long.BYTES && from + Long.BYTES <= limit) undo.addPair(from, Memory.getLong(from));
        else logWords(from, length);
    }

    /** Whole aligned words never reach outside the slot. */
    private void logWords(long from, int length) {
        for (long at = from & -Long.BYTES; at < from + length; at += Long.BYTES) undo.addPair(at, Memory.getLong(at));
    }
}
