package io.tidetable.engine.store;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.api.Timer;
import io.tidetable.api.Tuple;
import io.tidetable.core.spi.engine.Engine;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Varints;
import io.tidetable.engine.store.row.FieldTests;
import io.tidetable.engine.store.row.RowFilling;
import io.tidetable.engine.tuple.FieldIds;
import io.tidetable.engine.tuple.RawTuple;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.engine.tuple.Sums;
import io.tidetable.engine.tuple.Transfer;
import io.tidetable.wire.Packed;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.timer.FailureMark;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The row that user code, updates and imports see, moved from key to key in one table.
 *
 * <p>It keeps a digest of every value written, in order. That depends on neither layout nor placement, and costs the
 * same for a wide row as for a narrow one.
 */
public final class RowEditor extends RowDraft implements RawTuple, Row {
    private static final int DELETION = -1;
    private static final int RENEWAL = -2;

    private final int table;
    private final Shape shape;
    private final long expiryMillis;
    private final boolean everyCallRenews;
    private final Sums sums;
    private final LargeIntegers largeIntegers;
    private final int firstId;
    private final int directLimit;
    private final int[] offsetOfIndex;
    private final int[] sizeOfIndex;
    private final Transfer transfer = new Transfer();
    private @Nullable RowFilling filling;
    private @Nullable Shape filled;
    private @Nullable ProbeBatch ownProbe;
    private final Buffer ownKey = new Buffer();
    private long digest;
    private long committedDigest;
    private boolean lookingUp;
    private @Nullable Consumer<IntegerField> readCheck;

    /** @param shape the table's fields as the job knows them */
    public RowEditor(
            Store store,
            int table,
            Shape shape,
            long expiryMillis,
            boolean everyCallRenews,
            Sums sums,
            WriterSpill spill) {
        super(spill);
        this.everyCallRenews = everyCallRenews;
        this.sums = sums;
        largeIntegers = store.largeIntegers;
        this.table = table;
        this.shape = shape;
        this.expiryMillis = expiryMillis;
        firstId = shape.ids().first;
        sizeOfIndex = shape.sizeOfIndex();
        offsetOfIndex = shape.ids().byIndex(store.layout(table)::offset);
        directLimit = FieldIds.directLimit(offsetOfIndex);
    }

    /** Moves to a partition whose writer this thread is, going on from the digest of its earlier rounds. */
    public void bind(Partition partition, long epoch, long timeMillis, boolean overwrites, long digest) {
        bind(partition, table, epoch, timeMillis, overwrites);
        expireAt(expiryMillis == 0 ? Long.MAX_VALUE : Sums.saturated(timeMillis, expiryMillis));
        this.digest = committedDigest = digest;
    }

    /** Moves to a row that is in no batch. */
    public void open(byte[] key) {
        if (ownProbe == null) ownProbe = new ProbeBatch();
        long at = ownKey.fill(key, 0, key.length);
        open(ownProbe.set(0, table, KeyHash.of(at, key.length)), at, key.length);
    }

    public long digest() {
        return digest;
    }

    @Override
    public void commit() {
        super.commit();
        committedDigest = digest;
    }

    @Override
    public void rollBack() {
        super.rollBack();
        digest = committedDigest;
    }

    /** Gives the row a record's fields, from {@code first} on. */
    @SuppressWarnings("ReferenceEquality") // Each is made once for a catalog.
    public void replace(Slots record, int first) {
        if (filling == null || filling.layout != layout || filled != record.shape()) {
            filling = new RowFilling(layout, record.shape(), first);
            filled = record.shape();
        }
        fill(record, filling);
        largeIntegers.markRow(table, layout, fields);
        table().timers.replaced((int) keyHash, fields);
        note(DELETION, 0);
        for (int i = first; i < record.shape().width(); i++) {
            int slot = record.shape().slot(i);
            note(i, record.shape().isRun(i) ? record.hash(slot) : record.number(slot));
        }
    }

    /** As {@link #replace}, for a key, the deadline that the row had in its backup, and its fields. */
    public void restore(Slots record) {
        long usual = deadline();
        long kept = Deadlines.of(record.number(record.shape().slot(1)));
        if (kept != Deadlines.RENEWED) expireAt(kept == Deadlines.NEVER ? Long.MAX_VALUE : kept);
        replace(record, 2);
        expireAt(usual);
    }

    /** Counts the TTL of a row that has just been written from that earlier time, but ends it no sooner than {@code least}. */
    public void backdate(long writtenMillis, long least) {
        expireEarlier(Math.max(least, Sums.saturated(writtenMillis, expiryMillis)));
    }

    /** Counts the TTL of a row that has just been written from that time, which may be earlier or later than the batch time. */
    public void countLifetimeFrom(long timeMillis) {
        expireEarlier(Sums.saturated(timeMillis, expiryMillis));
        expireLater(Sums.saturated(timeMillis, expiryMillis));
    }

    /** @param check gets each integer field that is read from now on, and may throw. Null for none. */
    public void checkReads(@Nullable Consumer<IntegerField> check) {
        readCheck = check;
    }

    /**
     * Applies an update that has passed {@link RowUpdate#check}, perhaps under a newer catalog than the job's.
     * Returns false, having changed nothing, if one of its conditions does not hold.
     *
     * @param copy turns a position among the reader's bytes into an address in a copy of the update
     * @param saturating whether a sum stops at the limits of 64 bits, as it did in earlier releases
     * @throws ArithmeticException if it passes them otherwise; the caller must then roll back
     */
    public boolean apply(RowUpdateReader update, long copy, boolean saturating) {
        for (update.rewind(); update.nextEdit(); )
            if (update.isCondition() && !holds(update, copy + update.valueStart())) return false;
        if (update.delete()) delete();
        for (update.rewind(); update.nextEdit(); )
            if (!update.isCondition()) applyEdit(update, copy + update.valueStart(), saturating);
        return true;
    }

    @Override
    public boolean exists() {
        return exists;
    }

    @Override
    public void delete() {
        drop();
        note(DELETION, 0);
    }

    @Override
    public long timer(Timer timer) {
        long field = timerField(timer);
        long afterRead = FailureMark.afterRead(field);
        if (afterRead != field && !lookingUp) set(((TimerField) timer).field(), afterRead);
        return FailureMark.dueTime(field);
    }

    /** As {@link #timer}, for the engine's own reads, which leave a {@link FailureMark} as it is. */
    public long dueTime(Timer timer) {
        return FailureMark.dueTime(timerField(timer));
    }

    /** While that is so, no read writes the row. */
    public void lookingUp(boolean now) {
        lookingUp = now;
    }

    private long timerField(Timer timer) {
        return get(((TimerField) timer).field());
    }

    /** As {@link #dueTime}, for the timer at that position among the table's fields. */
    public long timerAt(int position) {
        return FailureMark.dueTime(integerAt(position));
    }

    @Override
    public void setTimer(Timer timer, long timeMillis) {
        if (timeMillis <= 0) throw new IllegalArgumentException(timer + " needs a time above 0, not " + timeMillis);
        IntegerField field = ((TimerField) timer).field();
        putTimer(offset(field.id(), field), timeMillis);
    }

    @Override
    public void cancelTimer(Timer timer) {
        if (timerField(timer) != 0) set(((TimerField) timer).field(), 0);
        else renew();
    }

    /** For a call that found nothing to change. It starts the row's TTL again, but makes no row. */
    public void renew() {
        if (!everyCallRenews || !exists) return;
        writable(0, 0);
        note(RENEWAL, 0);
    }

    /** The integer at that position among the table's fields. */
    public long integerAt(int position) {
        return longAt(layout.offset(position));
    }

    /** For a field that is no timer. */
    public void setIntegerAt(int position, long value) {
        putInteger(layout.offset(position), value);
    }

    /** The bytes at that position among the table's fields. */
    public byte[] bytesAt(int position) {
        int offset = layout.offset(position);
        return offset < fixedBytes ? Memory.read(tail(offset), intAt(offset)) : new byte[0];
    }

    /** The caller sees to it that they fit the field. */
    public void setBytesAt(int position, byte[] bytes) {
        putBytes(layout.offset(position), transfer.offHeap(bytes), bytes.length);
    }

    /**
     * Returns the address of some of a field's bytes, which the caller then overwrites, having checked that the field has them.
     *
     * @param written stands for the change in the digest
     */
    public long edit(BytesField field, int index, int length, long written) {
        int offset = offset(field.id(), field);
        writable(offset, 0);
        note(offset + index, written);
        return writable((int) (tail(offset) - fields) + index, length);
    }

    /** Adds bytes to the end of a field, at a cost that does not grow with it if it is the table's last string or bytes field. */
    public void append(BytesField field, byte[] bytes) {
        append(field, transfer.offHeap(bytes), bytes.length);
    }

    /** The same for bytes off the heap, and outside the row. */
    public void append(BytesField field, long address, int length) {
        int offset = offset(field.id(), field);
        int had = intAt(offset);
        Shape.checkFits(field, sizeOfIndex[field.id() - firstId], (long) had + length);
        long to = offset == layout.lastTailField ? lengthen(offset, length) : resize(offset, had + length) + had;
        Memory.copy(address, to, length);
        note(offset, KeyHash.of(to, length));
    }

    @Override
    public long get(IntegerField field) {
        if (readCheck != null) readCheck.accept(field);
        return longAt(offset(field.id(), field));
    }

    @Override
    public double get(DoubleField field) {
        return Double.longBitsToDouble(longAt(offset(field.id(), field)));
    }

    @Override
    public boolean get(BooleanField field) {
        int offset = offset(field.id(), field);
        return offset < fixedBytes && Memory.getByte(fields + offset) != 0;
    }

    @Override
    public float get(FloatsField field, int index) {
        return Float.intBitsToFloat(intAt(element(field, index)));
    }

    @Override
    public int length(BinaryField field) {
        return intAt(offset(field.id(), field));
    }

    @Override
    public long address(BinaryField field) {
        int offset = offset(field.id(), field);
        return offset < fixedBytes ? tail(offset) : 0;
    }

    @Override
    public void set(IntegerField field, long value) {
        putInteger(offset(field.id(), field), value);
    }

    @Override
    public void add(IntegerField field, long amount) {
        int offset = offset(field.id(), field);
        long at = writable(offset, Long.BYTES);
        long value = Memory.getLong(at);
        long sum;
        try {
            sum = Math.addExact(value, amount);
        } catch (ArithmeticException _) {
            sum = sums.overflowed(field, value, amount);
        }
        if (Engine.isLarge(sum)) largeIntegers.mark(table, layout.positionAt(offset));
        Memory.putLong(at, sum);
        note(offset, sum);
    }

    @Override
    public void set(DoubleField field, double value) {
        putLong(offset(field.id(), field), Double.doubleToLongBits(value));
    }

    @Override
    public void set(BooleanField field, boolean value) {
        putByte(offset(field.id(), field), (byte) (value ? 1 : 0));
    }

    @Override
    public <E extends Enum<E>> void set(ChoiceField<E> field, E value) {
        setChoiceIndex(field, value.ordinal());
    }

    @Override
    public void setChoiceIndex(ChoiceField<?> field, int index) {
        putInt(offset(field.id(), field), index);
    }

    @Override
    public void set(FloatsField field, int index, float value) {
        putInt(element(field, index), Float.floatToIntBits(value));
    }

    @Override
    public void setByte(BytesField field, int index, byte value) {
        int offset = offset(field.id(), field);
        Shape.checkFits(field, sizeOfIndex[field.id() - firstId], Objects.checkIndex(index, Integer.MAX_VALUE) + 1L);
        int had = intAt(offset);
        if (index >= had) Memory.zero(resize(offset, index + 1) + had, index + 1 - had);
        writable(offset, 0);
        Memory.putByte(writable((int) (tail(offset) - fields) + index, 1), value);
        note(offset, (long) index << Byte.SIZE | (value & 0xff));
    }

    @Override
    public Transfer transfer() {
        return transfer;
    }

    @Override
    public void set(BinaryField field, Tuple from, BinaryField fromField) {
        if (from instanceof Slots record) setBytes(field, record.address(fromField), record.length(fromField));
        else setFromRow(field, from, fromField);
    }

    @Override
    public void setBytes(BinaryField field, long address, int length) {
        int offset = offset(field.id(), field);
        Shape.checkFits(field, sizeOfIndex[field.id() - firstId], length);
        putBytes(offset, address, length);
    }

    @Override
    public int choiceIndex(ChoiceField<?> field) {
        return intAt(offset(field.id(), field));
    }

    private boolean holds(RowUpdateReader condition, long value) {
        return FieldTests.holds(layout, fields, fixedBytes, subjectOf(condition), condition.comparison(), value);
    }

    private int subjectOf(RowUpdateReader edit) {
        if (edit.subject() >= layout.count)
            throw new IllegalStateException(
                    "field " + edit.subject() + " of '" + shape.name() + "' is in no catalog loaded here");
        return edit.subject();
    }

    private void applyEdit(RowUpdateReader edit, long value, boolean saturating) {
        int offset = layout.offset(subjectOf(edit));

        switch (layout.shape.type(edit.subject())) {
            case INTEGER -> {
                long had = edit.add() ? longAt(offset) : 0;
                long given = Packed.unzigzag(Varints.get(value));
                if (Sums.overflows(had, given) && !saturating)
                    throw Sums.overflow(
                            layout.shape
                                    .fieldAt(layout.shape.slot(edit.subject()))
                                    .name(),
                            had,
                            given);
                putTimer(offset, Sums.saturated(had, given));
            }
            case DOUBLE -> {
                double given = Double.longBitsToDouble(Memory.getLong(value));
                putLong(
                        offset,
                        Double.doubleToLongBits(edit.add() ? Double.longBitsToDouble(longAt(offset)) + given : given));
            }
            case BOOLEAN -> putByte(offset, Memory.getByte(value));
            case CHOICE -> putInt(offset, (int) Varints.get(value));
            case STRING, BYTES -> putBytes(offset, Varints.after(value), (int) Varints.get(value));
            case FLOATS -> {
                boolean zeros = Varints.get(value) == 0;
                for (int at = 0; offset + at < layout.offset(edit.subject() + 1); at += Float.BYTES)
                    putInt(offset + at, zeros ? 0 : Memory.getInt(Varints.after(value) + at));
            }
        }
    }

    private long longAt(int offset) {
        return offset < fixedBytes ? Memory.getLong(fields + offset) : 0;
    }

    private int intAt(int offset) {
        return offset < fixedBytes ? Memory.getInt(fields + offset) : 0;
    }

    private void putLong(int offset, long value) {
        Memory.putLong(writable(offset, Long.BYTES), value);
        note(offset, value);
    }

    private void putInteger(int offset, long value) {
        if (Engine.isLarge(value)) largeIntegers.mark(table, layout.positionAt(offset));
        putLong(offset, value);
    }

    /** Writes an integer that is or may be a timer. */
    private void putTimer(int offset, long value) {
        table().timers.changed(offset, (int) keyHash, longAt(offset), value);
        putInteger(offset, value);
    }

    private void putInt(int offset, int value) {
        Memory.putInt(writable(offset, Integer.BYTES), value);
        note(offset, value);
    }

    private void putByte(int offset, byte value) {
        Memory.putByte(writable(offset, 1), value);
        note(offset, value);
    }

    private void putBytes(int offset, long bytes, int length) {
        setTail(offset, bytes, length);
        if (length >= Long.BYTES && length <= Memory.TWO_WORDS) {
            note(length, Memory.getLong(bytes));
            note(offset, Memory.getLong(bytes + length - Long.BYTES));
        } else {
            note(offset, KeyHash.of(bytes, length));
        }
    }

    private void note(int what, long value) {
        digest = Long.rotateLeft((digest + keyHash + what ^ value) * 0x9e3779b97f4a7c15L, 29);
    }

    private int offset(int id, Field field) {
        int index = id - firstId;
        return FieldIds.isBelow(index, directLimit) ? index : shape.lookUp(offsetOfIndex, index, field);
    }

    private int element(FloatsField field, int index) {
        return offset(field.id(), field) + Objects.checkIndex(index, field.length()) * Float.BYTES;
    }
}
