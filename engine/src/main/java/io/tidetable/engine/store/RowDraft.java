package io.tidetable.engine.store;

import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.store.row.Chains;
import io.tidetable.engine.store.row.Changes;
import io.tidetable.engine.store.row.Patch;
import io.tidetable.engine.store.row.RankHints;
import io.tidetable.engine.store.row.RowFilling;
import io.tidetable.engine.store.row.RowHeap;
import io.tidetable.engine.store.row.RowLayout;
import io.tidetable.engine.store.row.Undo;
import io.tidetable.engine.store.row.Version;
import io.tidetable.engine.store.row.VersionLog;
import io.tidetable.engine.store.timer.UnfiredTimers;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.tuple.Sums;

/**
 * One record's changes to one row, which take effect together or not at all.
 *
 * <p>A row is changed in place. An epoch's first record for it saves the old version, which readers go on with, and
 * which undoes a failure. Later records, and those of a replay, keep a backup just for that. Of a wide row,
 * only what is overwritten is saved: in a {@link Patch} for readers, and word by word for a failure. A row that is new, or
 * changes its form or outgrows its slot, is written to another slot, which {@link #commit} publishes.
 */
public class RowDraft {
    // Not an enum, since storing a reference for every record would cost a write barrier.
    private static final int READING = 0;
    private static final int WRITING = 1;
    private static final int WRITING_WIDE = 2;

    /** A row in a larger slot is wide: saving what is overwritten is cheaper than a copy of it. */
    private static final int MAX_BACKUP_BYTES = 512;

    /** The address of the visible version's fields, and the size of their fixed part: 0 while the row is missing. */
    long fields;

    int fixedBytes;
    boolean exists;
    private boolean made;
    long keyHash;

    @SuppressWarnings("NullAway.Init") // Set by bind.
    RowLayout layout;

    @SuppressWarnings("NullAway.Init")
    private VersionedTable table;

    @SuppressWarnings("NullAway.Init")
    private RowHeap heap;

    @SuppressWarnings("NullAway.Init")
    private VersionLog log;

    @SuppressWarnings("NullAway.Init")
    private Partition partition;

    private int number;
    private boolean maySpill;
    private UnfiredTimers unfired = UnfiredTimers.NONE;
    private long epoch;
    private long batchMillis;
    private long timeMillis;
    private long deadline = Long.MAX_VALUE;
    private boolean overwrites;

    /** The form of the rows written now, but for the key's length. The same goes for the offset of their fields. */
    private int newForm;

    private int newFieldsOffset;
    private int newFixedBytes;

    private long key;
    private int keyLength;
    private int head;
    private int copy;
    /** A saved version that is not in its chain yet. */
    private long saved;
    /** Where a wide row's old sections go, or 0 if no reader needs them. */
    private long patch;

    /** A bit for each value of a hash's low six bits: whether a row with such a hash may have moved since it was probed. */
    private long moved;

    private long row;
    private long limit;
    private boolean deleted;
    /** Whether it has been committed or rolled back since it was opened. */
    private boolean closed = true;
    /** The deadline that the row had before its first write. Only a table with a TTL keeps it. */
    private long formerDeadline;

    private boolean mayBeRanked;
    private int mode;

    /** How far from the fields the row may be overwritten with nothing more to save. */
    private int writableBytes;

    private final Undo undo = new Undo(MAX_BACKUP_BYTES);

    private final WriterSpill spill;

    RowDraft(WriterSpill spill) {
        this.spill = spill;
        spill.serve(this);
    }

    void bind(Partition partition, int number, long epoch, long timeMillis, boolean overwrites) {
        this.partition = partition;
        this.number = number;
        this.table = partition.table(number);
        this.heap = table.heap;
        this.log = table.log;
        this.layout = partition.store.layout(number);
        this.epoch = epoch;
        this.timeMillis = batchMillis = timeMillis;
        this.overwrites = overwrites;
        maySpill = partition.store.maySpill(number);
        mayBeRanked = true;
        moved = -1;
        if (!overwrites) table.startEpoch(epoch);
    }

    long epoch() {
        return epoch;
    }

    VersionedTable table() {
        return table;
    }

    /** The deadline of the rows written from now on; {@link Long#MAX_VALUE} for none. Call it after {@link #bind}. */
    public final void expireAt(long deadline) {
        this.deadline = deadline;
        newForm = layout.form(deadline, 0);
        newFieldsOffset = Version.fieldsOffset(newForm);
        newFixedBytes = layout.offset(layout.count);
    }

    /** Shows the rows that were live at that earlier batch time, until the next {@link #bind}. */
    public final void showAsOf(long earlierMillis) {
        timeMillis = earlierMillis;
    }

    /** The timers that keep rows past their deadlines, from now on. */
    public final void keepFor(UnfiredTimers timers) {
        unfired = timers;
    }

    /** The row's deadline if that passed between a backup and its restore, so that only a timer has kept it. Otherwise 0. */
    public final long deadlineBeforeRestore() {
        long mark = exists ? shownDeadline() : Long.MAX_VALUE;
        return unfired.gap.holds(mark) ? mark : 0;
    }

    /** Brings forward the deadline of a row that has just been written, unless one of its timers would be lost by that. */
    final void expireEarlier(long earlier) {
        if (mode == READING || deadline == Long.MAX_VALUE || earlier >= deadline) return;
        if (!unfired.anyBetween(row, earlier, deadline)) moveDeadline(earlier);
    }

    /** Puts off the deadline of a row that has just been written. */
    final void expireLater(long later) {
        if (mode != READING && deadline != Long.MAX_VALUE && later != Long.MAX_VALUE && later > Memory.getLong(mark()))
            moveDeadline(later);
    }

    /** Gives a row that has just been written the deadline that it had, if that is later, but by no more than so much past its TTL. */
    public final void keepLaterDeadline(long mostMillis) {
        if (formerDeadline != Long.MAX_VALUE)
            expireLater(Math.min(formerDeadline, Sums.saturated(deadline, mostMillis)));
    }

    private void moveDeadline(long to) {
        long from = Memory.getLong(mark());
        Memory.putLong(writable((int) (mark() - fields), Long.BYTES), to);
        table.sweeper.noteDeadline(to);
        table.timers.deadlineSet((int) keyHash, from, to);
    }

    final long deadline() {
        return deadline;
    }

    /** The probes of a batch say where its rows are, but for those that move. */
    void trustProbes() {
        moved = 0;
    }

    void distrustProbes() {
        moved = -1;
    }

    /** Moves to the row of a {@link ProbeBatch}'s probe. The key must stay where it is until {@link #commit} or {@link #rollBack}. */
    public final void open(long probe, long key, int length) {
        keyHash = ProbeBatch.hash(probe);
        this.key = key;
        keyLength = length;
        enter(READING, Integer.MIN_VALUE);
        deleted = made = closed = false;
        head = ProbeBatch.head(probe);
        long newest = ProbeBatch.row(probe);
        if (head != 0 && ((moved >>> keyHash) & 1) == 0 && isUsual(newest, key, length)) {
            row = newest;
            limit = newest + ProbeBatch.capacity(probe);
            fields = newest + newFieldsOffset + length;
            fixedBytes = newFixedBytes;
            exists = true;
        } else {
            find(probe);
        }
    }

    /** Whether the version has that key, has the form that is written now, and has not expired. */
    private boolean isUsual(long version, long key, int length) {
        return Version.form(version) == (newForm | length)
                && Memory.equal(version + Version.HEADER_BYTES, key, length)
                && Version.isUnexpired(version, newForm | length, timeMillis);
    }

    /** The key of the row at which it is open. */
    public final byte[] key() {
        return Memory.read(key, keyLength);
    }

    /** Shows the row although it has expired, if it did so after that time and has not been swept away. The draft must then be opened again. */
    public final boolean showExpired(long afterMillis) {
        if (exists || head == 0) return false;
        long newest = heap.address(head);
        int form = Version.form(newest);
        if (Version.isUnexpired(newest, form, afterMillis)) show(newest, heap.capacity(head), form);
        return exists;
    }

    /** When the row that it shows expires or has expired, or {@link Long#MAX_VALUE}. */
    public final long shownDeadline() {
        return Version.mark(row, Version.form(row));
    }

    /** No epoch after this one has written the row that it shows. A load from disk counts as a write. */
    public final long writtenEpoch() {
        return Version.epoch(row);
    }

    /** Whether the row has been written or deleted since it was opened. */
    public final boolean isWritten() {
        return mode != READING || deleted;
    }

    /** Whether a commit or a roll-back is still to come, which relies on the row's old version staying where it is. */
    final boolean isHalfWritten() {
        return !closed && isWritten();
    }

    /** Whether a write since it was opened has made the row from nothing, as after a delete or an expiry. */
    public final boolean isMadeAnew() {
        return made && exists;
    }

    /** Whether the row is still in the slot where it was found. Committing it and opening it again would then show the same. */
    public final boolean isInPlace() {
        return copy == 0 && !deleted;
    }

    /** Returns the address of bytes at that offset from the fields, ready to be overwritten. */
    final long writable(int offset, int length) {
        if (offset + length > writableBytes) prepareWrite(offset, length);
        return fields + offset;
    }

    /** {@code bin/node.options} names this method, to keep it from being inlined. */
    private void prepareWrite(int offset, int length) {
        if (mode == READING) startWriting();
        if (mode != WRITING_WIDE) return;
        saveWide(fields + offset, length);
        if (Version.hasChanges(Version.form(row))) Changes.note(fields, offset, length);
    }

    /** Replaces the bytes of a tail field with some that lie outside the row. */
    final void setTail(int offset, long from, int length) {
        long lengthAt = writable(offset, Integer.BYTES);
        long to = tail(offset);
        int spoilt = Math.max(length, Memory.TWO_WORDS);
        if (offset == layout.lastTailField && to + spoilt <= limit) {
            Memory.putInt(lengthAt, length);
            Memory.spill(from, writable((int) (to - fields), spoilt), length);
        } else {
            Memory.copy(from, resize(offset, length), length);
        }
    }

    /** The address of the bytes of the tail field whose length lies at that offset. */
    final long tail(int offset) {
        return fields + fixedBytes + (offset <= layout.firstTailField ? 0 : layout.tailBytesBefore(fields, offset));
    }

    /** Gives a tail field a new length, keeping the bytes that fit, and returns their address, ready to be overwritten. */
    final long resize(int offset, int length) {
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

    /** Lengthens the last tail field, and returns the address of the added bytes. Unlike {@link #resize}, it saves only those. */
    final long lengthen(int offset, int added) {
        if (!exists) startMissing(added);
        int had = Memory.getInt(writable(offset, Integer.BYTES));
        int all = layout.tailBytesBefore(fields, fixedBytes);
        if (fields + fixedBytes + all + added > limit) startCopy(all + added + all / 2);
        Memory.putInt(fields + offset, had + added);
        return writable(fixedBytes + all, added);
    }

    /** Makes the row writable, with room for that long a tail. */
    final void reserveTail(int bytes) {
        writable(0, 0);
        if (fields + fixedBytes + bytes > limit) startCopy(bytes);
    }

    /** Gives the row a record's fields, and defaults for the rest. */
    final void fill(Slots record, RowFilling filling) {
        noteFormerDeadline();
        drop();
        made = true;
        startBlank(filling.tailBytes(record));
        filling.fill(record, fields);
    }

    final void drop() {
        dropCopy();
        enter(READING, Integer.MIN_VALUE);
        deleted = true;
        exists = false;
        fixedBytes = 0;
    }

    public void commit() {
        closed = true;
        undo.forget();
        if (mayBeRanked) noteRank();
        if (copy != 0 || deleted) publish();
    }

    /**
     * The first commit after each {@link #bind} comes here, in any table. If the compiler had never seen this call, it would leave the
     * call out, and a table's first query would make every node compile its folds again. For the same reason
     * {@code bin/node.options} keeps this method from being inlined.
     */
    private void noteRank() {
        RankHints ranks = table.ranks;
        mayBeRanked = ranks != null;
        if (ranks != null && mode != READING && !ranks.note(layout, (int) keyHash, row)) table.ranks = null;
    }

    /** A version that the epoch has taken over stays taken over, with the values that it had. */
    public void rollBack() {
        closed = true;
        dropCopy();
        // The stack may have overflowed half way through.
        if (saved != 0) takeOver(heap.address(head));
        undo.apply();
    }

    private void publish() {
        if (head != 0) moved |= 1L << keyHash;
        if (copy != 0) table.publish((int) keyHash, head, copy, epoch, overwrites);
        else if (head != 0 && !Version.isTombstone(Version.form(heap.address(head))))
            table.publishTombstone((int) keyHash, head, epoch, epoch, overwrites);
        copy = 0;
    }

    private void find(long probe) {
        if (maySpill && spill.isDue()) spill.relieve(partition, overwrites);
        head = table.index.find((int) keyHash, key, keyLength);
        if (head != 0 && Version.isStub(Version.form(heap.address(head))))
            head = spill.warm(table, number, (int) keyHash, head, epoch, overwrites);
        long newest = ProbeBatch.found(probe, head, heap.place(head));
        if (head != 0 && unfired.isLive(newest, Version.form(newest), timeMillis)) {
            show(newest, ProbeBatch.capacity(probe), Version.form(newest));
        } else {
            exists = false;
            fixedBytes = 0;
        }
    }

    private void noteFormerDeadline() {
        formerDeadline = exists ? shownDeadline() : 0;
    }

    private void startWriting() {
        if (deadline != Long.MAX_VALUE) noteFormerDeadline();
        if (!exists) {
            startMissing(0);
        } else if ((Version.form(row) | Version.HAS_CHANGES) != (newForm | keyLength | Version.HAS_CHANGES)) {
            startCopy(0);
        } else if (limit - row > MAX_BACKUP_BYTES || Version.hasChanges(Version.form(row))) {
            startWide();
        } else {
            startInPlace();
        }
    }

    private void startMissing(int tailRoom) {
        made = true;
        startBlank(tailRoom);
        Memory.zero(fields, fixedBytes);
    }

    private void startInPlace() {
        // In whole units of a slot, for which copying is quickest.
        int bytes =
                (int) (fields - row) + fixedBytes + layout.tailBytesBefore(fields, fixedBytes) + Memory.TWO_WORDS - 1
                        & -Memory.TWO_WORDS;
        if (!overwrites && Version.epoch(row) != epoch) {
            saved = log.save(row, bytes);
            undo.relyOn(row, saved, bytes);
            takeOver(row);
        } else {
            undo.backUp(row, bytes);
            Version.setEpoch(row, epoch);
        }
        if (deadline != Long.MAX_VALUE) renewDeadline();
        enter(WRITING, Integer.MAX_VALUE);
    }

    private void startWide() {
        long writtenIn = Version.epoch(row);
        if (overwrites) {
            Version.setEpoch(row, epoch);
        } else if (writtenIn != epoch) {
            noteGrowth((int) (limit - row));
            saved = Patch.start(log, row);
            takeOver(row);
        }
        patch = overwrites ? 0 : Patch.behind(heap, row);
        // A fold mostly writes several of the small fields at the start, so those are saved together.
        int start = Math.min(
                MAX_BACKUP_BYTES,
                (int) (fields - row) + layout.leadingBytes + Memory.TWO_WORDS - 1 & -Memory.TWO_WORDS);
        if (patch != 0) Patch.cover(log, patch, row, (int) (limit - row), 0, start);
        undo.backUp(row, start);
        int leadingBytes = start - (int) (fields - row);
        if (Version.hasChanges(Version.form(row))) startNoting(writtenIn, leadingBytes);
        if (deadline != Long.MAX_VALUE) {
            saveWide(mark(), Long.BYTES);
            renewDeadline();
        }
        enter(WRITING_WIDE, leadingBytes);
    }

    /** @param leadingBytes how far the fields have been saved, and so will be overwritten unannounced. Negative behind a long key. */
    private void startNoting(long writtenIn, int leadingBytes) {
        if (leadingBytes < 0) saveWide(fields - Changes.BYTES, Changes.BYTES);
        // A base may have left out a row whose deadline had passed, so the next delta must have all of it.
        if (Version.mark(row, Version.form(row)) <= batchMillis) Changes.restart(fields, epoch);
        else table.forgetSavedChanges(fields, writtenIn);
        Changes.note(fields, 0, leadingBytes);
    }

    private void enter(int next, int writable) {
        mode = next;
        writableBytes = writable;
    }

    private void saveWide(long from, int length) {
        if (patch != 0) Patch.cover(log, patch, row, (int) (limit - row), (int) (from - row), length);
        undo.note(from, length);
    }

    private void takeOver(long newest) {
        Chains.takeOver(newest, log.reference(saved), epoch);
        saved = 0;
    }

    /** Moves on to a copy of the visible version, in the newest layout, with room for at least that long a tail. */
    private void startCopy(int tailRoom) {
        long oldFields = fields;
        int oldFixed = fixedBytes;
        int oldCopy = copy;
        int tailBytes = layout.tailBytesBefore(oldFields, oldFixed);
        startBlank(Math.max(tailBytes, tailRoom));
        Memory.copy(oldFields, fields, oldFixed);
        Memory.zero(fields + oldFixed, fixedBytes - oldFixed);
        Memory.copy(oldFields + oldFixed, fields + fixedBytes, tailBytes);
        if (oldCopy != 0) heap.free(oldCopy);
    }

    private void startBlank(int tailRoom) {
        int form = layout.form(deadline, tailRoom) | keyLength;
        int bytes = layout.slotBytes(form, tailRoom);
        if (table.stubs.usualGain(bytes) > 0) noteGrowth(bytes);
        copy = heap.allocate(bytes);
        enter(WRITING, Integer.MAX_VALUE);
        show(heap.address(copy), heap.capacity(copy), form);
        Version.setForm(row, form);
        Memory.copy(key, row + Version.HEADER_BYTES, keyLength);
        if (Version.hasChanges(form)) Changes.start(fields, (int) (limit - fields), epoch);
        if (deadline != Long.MAX_VALUE) setDeadline(0);
    }

    /** Rows can be spilled only between two records. So if that is due, the next record is sent through {@link #find}. */
    private void noteGrowth(int bytes) {
        if (maySpill && spill.note(number, (int) keyHash, bytes, overwrites)) distrustProbes();
    }

    private void show(long version, int capacity, int form) {
        row = version;
        limit = version + capacity;
        fields = version + Version.fieldsOffset(form);
        fixedBytes = layout.offset(Version.fieldCount(form));
        exists = true;
    }

    private void renewDeadline() {
        setDeadline(Memory.getLong(mark()));
    }

    private long mark() {
        return row + Version.HEADER_BYTES + keyLength;
    }

    private void setDeadline(long before) {
        if (before != deadline) table.timers.deadlineSet((int) keyHash, before, deadline);
        Memory.putLong(mark(), deadline);
        table.sweeper.noteDeadline(deadline);
    }

    private void dropCopy() {
        if (copy != 0) heap.free(copy);
        copy = 0;
    }
}
