package io.tidetable.engine.tuple;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.wire.Partitioning;
import java.util.Arrays;
import java.util.Objects;

/**
 * A flyweight over one record: a long for each field. For a number that is its bits. For a run of bytes it is
 *
 * <pre>| own: 1 | offset: 31 | length: 32 |</pre>
 *
 * where the offset is into the array that the record was decoded from or, once the field is written, into its own buffer.
 */
@SuppressWarnings("ReferenceEquality") // Skips the write barrier of a store that would change nothing.
public final class Slots extends BaseTuple {
    private static final long OWN = Long.MIN_VALUE;

    final Shape shape;
    final Bytes own = new Bytes();
    long[] values;
    int base;
    byte[] borrowed = NO_BYTES;

    /** Where the whole record lies in {@link #borrowed}, if the end is above 0. Encoding it is then one copy. */
    int packedFrom;

    int packedEnd;

    private final int[] positionOfId;

    public Slots(Shape shape) {
        this.shape = shape;
        this.positionOfId = shape.positionOfId();
        this.values = new long[shape.width()];
    }

    static long run(int offset, int length) {
        return (long) offset << 32 | length;
    }

    public Shape shape() {
        return shape;
    }

    /** Views values that lie elsewhere. */
    public void point(long[] values, int base, byte[] borrowed) {

        if (this.values != values) this.values = values;
        if (this.borrowed != borrowed) this.borrowed = borrowed;
        this.base = base;
    }

    /** Takes on a packed record, which is then only read. Returns what {@link Records#decode} does. */
    public int decode(byte[] bytes, int from, int end) {
        if (borrowed != bytes) borrowed = bytes;
        packedFrom = from;
        packedEnd = Records.decode(this, from, end);
        return packedEnd;
    }

    public Slots clear() {
        Arrays.fill(values, 0);
        own.truncate(0);
        return this;
    }

    public long number(int position) {
        return values[base + position];
    }

    public void setNumber(int position, long value) {
        values[base + position] = value;
    }

    public byte[] array(int position) {
        return isOwn(position) ? own.array() : borrowed;
    }

    public int offset(int position) {
        return (int) (number(position) >>> 32) & Integer.MAX_VALUE;
    }

    public int length(int position) {
        return (int) number(position);
    }

    public long keyHash(int position) {
        return Partitioning.hash(array(position), offset(position), length(position));
    }

    public void setRun(int position, byte[] bytes, int at, int length) {
        setNumber(position, OWN | run(own.size(), length));
        own.add(bytes, at, length);
    }

    public boolean sameRun(Slots other, int position) {
        return length(position) == other.length(position)
                && Bytes.equal(
                        array(position),
                        offset(position),
                        other.array(position),
                        other.offset(position),
                        length(position));
    }

    boolean isOwn(int position) {
        return number(position) < 0;
    }

    @Override
    public long get(IntegerField field) {
        return number(position(field.id(), field));
    }

    @Override
    public double get(DoubleField field) {
        return Double.longBitsToDouble(number(position(field.id(), field)));
    }

    @Override
    public boolean get(BooleanField field) {
        return number(position(field.id(), field)) != 0;
    }

    @Override
    public float get(FloatsField field, int index) {
        int position = position(field.id(), field);
        int at = Objects.checkIndex(index, field.length()) * Float.BYTES;
        return length(position) == 0 ? 0 : Float.intBitsToFloat(Bytes.getInt(array(position), offset(position) + at));
    }

    @Override
    public int length(BinaryField field) {
        return length(position(field.id(), field));
    }

    @Override
    public byte byteAt(BinaryField field, int index) {
        int position = position(field.id(), field);
        return Objects.checkIndex(index, Integer.MAX_VALUE) < length(position)
                ? array(position)[offset(position) + index]
                : 0;
    }

    @Override
    public void set(IntegerField field, long value) {
        setNumber(position(field.id(), field), value);
    }

    @Override
    public void add(IntegerField field, long amount) {
        values[base + position(field.id(), field)] += amount;
    }

    @Override
    public void set(DoubleField field, double value) {
        setNumber(position(field.id(), field), Double.doubleToLongBits(value));
    }

    @Override
    public void set(BooleanField field, boolean value) {
        setNumber(position(field.id(), field), value ? 1 : 0);
    }

    @Override
    public <E extends Enum<E>> void set(ChoiceField<E> field, E value) {
        setNumber(position(field.id(), field), value.ordinal());
    }

    @Override
    public void set(FloatsField field, int index, float value) {
        int at = Objects.checkIndex(index, field.length()) * Float.BYTES;
        int start = writable(position(field.id(), field), field.length() * Float.BYTES);
        Bytes.putInt(own.array(), start + at, Float.floatToIntBits(value));
    }

    @Override
    public void setByte(BytesField field, int index, byte value) {
        int position = position(field.id(), field);
        checkFits(shape.fields[position], Objects.checkIndex(index, Integer.MAX_VALUE) + 1L);
        int start = writable(position, Math.max(index + 1, length(position)));
        own.array()[start + index] = value;
    }

    @Override
    protected int locate(BinaryField field) {
        int position = position(field.id(), field);
        if (located != array(position)) located = array(position);
        locatedAt = offset(position);
        return length(position);
    }

    @Override
    protected void setBytes(BinaryField field, byte[] bytes, int at, int length) {
        int position = position(field.id(), field);
        checkFits(shape.fields[position], length);
        setRun(position, bytes, at, length);
    }

    @Override
    protected int choiceIndex(Field field) {
        return (int) number(position(field.id(), field));
    }

    /** Brings a run into the own buffer, padded with zeros to that length, and returns where it starts. */
    private int writable(int position, int length) {
        int had = length(position);
        if (isOwn(position) && had == length) return offset(position);
        boolean last = isOwn(position) && offset(position) + had == own.size();
        if (!last) setRun(position, array(position), offset(position), had);
        int padding = own.extend(length - had);
        Arrays.fill(own.array(), padding, own.size(), (byte) 0);
        setNumber(position, OWN | run(offset(position), length));
        return offset(position);
    }

    private int position(int id, Field field) {
        int position = positionOfId[id];
        if (position < 0) throw shape.foreign(field);
        return position;
    }
}
