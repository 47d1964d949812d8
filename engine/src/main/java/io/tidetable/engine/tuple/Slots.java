package io.tidetable.engine.tuple;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.Buffer;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.memory.Space;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/**
 * A flyweight over one record off the heap, which has a slot for each field. A number's is a word with its bits. A run
 * of bytes has two:
 *
 * <pre>| length: 32 | owned: 32 | address: 64 |</pre>
 *
 * A run lies where the record was decoded from or, once the field is written, in space that this flyweight owns.
 */
public final class Slots implements RawTuple {
    public static final int ADDRESS = Long.BYTES;
    private static final long OWNED = 1L << 32;

    final Shape shape;
    public final int slotBytes;
    public final int mostPackedBytes;

    private final int firstId;
    private final int directLimit;
    private final int[] sizeOfIndex;
    private final Space own;
    private final Transfer transfer = new Transfer();
    private final Sums sums;
    private final MemorySegment home;
    private final long homeAddress;
    private long at;
    private boolean ownsRuns;

    /** Where the whole record lies in packed form, if the length is above 0. Encoding it is then one copy. */
    private long packedAt;

    private int packedLength;

    public Slots(Shape shape) {
        this(shape, new Sums());
    }

    public Slots(Shape shape, Sums sums) {
        this(shape, sums, new Space());
    }

    Slots(Shape shape, Sums sums, Space own) {
        this.own = own;
        this.shape = shape;
        this.sums = sums;
        firstId = shape.ids().first;
        directLimit = FieldIds.directLimit(shape.slotOfIndex);
        sizeOfIndex = shape.sizeOfIndex();
        slotBytes = shape.slotBytes();
        mostPackedBytes = shape.mostPackedBytes();
        home = Memory.allocate(shape.slotBytes());
        at = homeAddress = home.address();
    }

    public Shape shape() {
        return shape;
    }

    public long slots() {
        return at;
    }

    /** Views slots that lie elsewhere. */
    public Slots point(long slots) {
        at = slots;
        return this;
    }

    /** Views its own slots again. */
    public Slots home() {
        return point(homeAddress);
    }

    /**
     * Takes on a {@link Packed} record, which is then only read, up to its last field or to {@code end}.
     *
     * @return the address after the last field, or above {@code end} if fields were missing
     * @throws MalformedException if a value is cut short
     */
    public long decode(long from, long end) {
        return shape.decoding().run(from, end, at);
    }

    /** @throws MalformedException naming the first field that breaks its declaration */
    public long decodeChecked(long from, long end) {
        long after = shape.checkedDecoding().run(from, end, at);
        if (after < 0) throw Decoding.broken(shape.fieldAt((int) ~after), number((int) ~after));
        packedAt = from;
        packedLength = after > end ? 0 : (int) (after - from);
        return after;
    }

    public void encode(Buffer out) {
        out.endAt(encode(out.reserve(mostPackedBytes)));
    }

    /** Packs the record at the end of a buffer that has room for {@link #mostPackedBytes}, and returns the address after it. */
    public long encode(long to) {
        if (packedLength == 0) return shape.packing().run(to, at, 0);
        Memory.appendLong(packedAt, to, packedLength);
        return to + packedLength;
    }

    /** Copies the slots, and the runs to just behind them, and returns where those end. */
    long copyTo(long slots) {
        return shape.copying().run(slots + slotBytes, at, slots);
    }

    public Slots clear() {
        dropRuns();
        return zero();
    }

    /** May spoil the {@link Memory#SLACK} behind the slots. */
    Slots zero() {
        Memory.zeroWords(at, slotBytes);
        return this;
    }

    boolean ownsRuns() {
        return ownsRuns;
    }

    /** Once no slot points at the runs that were written. */
    void dropRuns() {
        own.clear();
        ownsRuns = false;
    }

    public long number(int slot) {
        return Memory.getLong(at + slot);
    }

    public void setNumber(int slot, long value) {
        Memory.putLong(at + slot, value);
    }

    public long address(int slot) {
        return Memory.getLong(at + slot + ADDRESS);
    }

    public int length(int slot) {
        return Memory.getInt(at + slot);
    }

    public long hash(int slot) {
        return KeyHash.of(address(slot), length(slot));
    }

    public void setRun(int slot, byte[] bytes, int from, int length) {
        setOwned(slot, own.keep(bytes, from, length), length);
    }

    /** Whether the slots at two addresses have the same run, which is not empty. */
    public static boolean haveSameRun(long slot, long other) {
        int length = Memory.getInt(slot);
        return length == Memory.getInt(other)
                && Memory.equal(Memory.getLong(slot + ADDRESS), Memory.getLong(other + ADDRESS), length);
    }

    boolean isOwned(int slot) {
        return number(slot) >= OWNED;
    }

    @Override
    public long get(IntegerField field) {
        return number(slot(field.id(), field));
    }

    @Override
    public double get(DoubleField field) {
        return Double.longBitsToDouble(number(slot(field.id(), field)));
    }

    @Override
    public boolean get(BooleanField field) {
        return number(slot(field.id(), field)) != 0;
    }

    @Override
    public float get(FloatsField field, int index) {
        int slot = slot(field.id(), field);
        int element = Objects.checkIndex(index, field.length()) * Float.BYTES;
        return element < length(slot) ? Float.intBitsToFloat(Memory.getInt(address(slot) + element)) : 0;
    }

    @Override
    public int length(BinaryField field) {
        return length(slot(field.id(), field));
    }

    @Override
    public long address(BinaryField field) {
        return address(slot(field.id(), field));
    }

    @Override
    public int choiceIndex(ChoiceField<?> field) {
        return (int) number(slot(field.id(), field));
    }

    @Override
    public void set(IntegerField field, long value) {
        setNumber(slot(field.id(), field), value);
    }

    @Override
    public void add(IntegerField field, long amount) {
        long number = at + slot(field.id(), field);
        long value = Memory.getLong(number);
        long sum;
        try {
            sum = Math.addExact(value, amount);
        } catch (ArithmeticException _) {
            sum = sums.overflowed(field, value, amount);
        }
        Memory.putLong(number, sum);
    }

    @Override
    public void set(DoubleField field, double value) {
        setNumber(slot(field.id(), field), Double.doubleToLongBits(value));
    }

    @Override
    public void set(BooleanField field, boolean value) {
        setNumber(slot(field.id(), field), value ? 1 : 0);
    }

    @Override
    public <E extends Enum<E>> void set(ChoiceField<E> field, E value) {
        setChoiceIndex(field, value.ordinal());
    }

    @Override
    public void setChoiceIndex(ChoiceField<?> field, int index) {
        setNumber(slot(field.id(), field), index);
    }

    @Override
    public void set(FloatsField field, int index, float value) {
        int element = Objects.checkIndex(index, field.length()) * Float.BYTES;
        long floats = writable(slot(field.id(), field), field.length() * Float.BYTES);
        Memory.putInt(floats + element, Float.floatToIntBits(value));
    }

    @Override
    public void setByte(BytesField field, int index, byte value) {
        int slot = slot(field.id(), field);
        Shape.checkFits(field, sizeOfIndex[field.id() - firstId], Objects.checkIndex(index, Integer.MAX_VALUE) + 1L);
        Memory.putByte(writable(slot, Math.max(index + 1, length(slot))) + index, value);
    }

    @Override
    public void set(BinaryField field, Tuple from, BinaryField fromField) {
        // Not in the interface, where it would be compiled for records and rows together, and be too large to inline.
        if (from instanceof Slots record) setBytes(field, record.address(fromField), record.length(fromField));
        else setFromRow(field, from, fromField);
    }

    @Override
    public void setBytes(BinaryField field, long address, int length) {
        int id = field.id();
        int slot = slot(id, field);
        Shape.checkFits(field, sizeOfIndex[id - firstId], length);
        setOwned(slot, own.keep(address, length), length);
    }

    @Override
    public Transfer transfer() {
        return transfer;
    }

    private void setOwned(int slot, long address, int length) {
        ownsRuns = true;
        setNumber(slot + ADDRESS, address);
        setNumber(slot, OWNED | length);
    }

    /** Brings a run into the own space, padded with zeros to that length, and returns where it starts. */
    private long writable(int slot, int length) {
        int had = length(slot);
        long start = address(slot);
        if (isOwned(slot) && had == length) return start;
        boolean growsInPlace = isOwned(slot) && start + had == own.end() && own.fits(length - had);
        if (!growsInPlace) {
            start = own.reserve(length);
            Memory.copy(address(slot), start, had);
        }
        Memory.zero(start + had, length - had);
        own.endAt(start + length);
        setOwned(slot, start, length);
        return start;
    }

    private int slot(int id, Field field) {
        int index = id - firstId;
        return FieldIds.isBelow(index, directLimit) ? index : shape.lookUp(shape.slotOfIndex, index, field);
    }
}
