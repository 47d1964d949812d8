package io.tidetable.engine.table;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BooleanField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.FloatsField;
import io.tidetable.api.IntegerField;
import io.tidetable.api.Row;
import io.tidetable.engine.memory.Bytes;
import io.tidetable.engine.memory.Memory;
import io.tidetable.engine.tuple.BaseTuple;
import io.tidetable.engine.tuple.Shape;
import io.tidetable.engine.tuple.Slots;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.RowUpdate;
import java.util.Arrays;
import java.util.Objects;

/**
 * The row that user code, updates and imports see, moved from key to key in one table.
 *
 * <p>It keeps a digest of every value written, in order. That depends on neither layout nor placement, and costs the
 * same for a wide row as for a narrow one.
 */
public final class RowEditor extends BaseTuple implements Row {
    private static final int FOREIGN = Integer.MAX_VALUE;
    private static final int DELETION = -1;

    final RowDraft draft = new RowDraft();

    private final int table;
    private final Shape shape;
    private final long expiryMillis;
    private final int[] offsetOfId;
    private long keyHash;
    private long digest;
    private long committedDigest;

    /** @param shape the table's fields as the job knows them */
    public RowEditor(Store store, int table, Shape shape, long expiryMillis) {
        this.table = table;
        this.shape = shape;
        this.expiryMillis = expiryMillis;
        RowLayout layout = store.layout(table);
        offsetOfId = Arrays.stream(shape.positionOfId())
                .map(position -> position < 0 ? FOREIGN : layout.offset(position))
                .toArray();
    }

    /** Moves to a partition whose writer this thread is, going on from the digest of its earlier rounds. */
    public void bind(Partition partition, long epoch, long timeMillis, boolean replaying, long digest) {
        draft.bind(partition, table, epoch, timeMillis, replaying);
        draft.expireAt(expiryMillis == 0 ? Long.MAX_VALUE : saturatedSum(timeMillis, expiryMillis));
        this.digest = committedDigest = digest;
    }

    public long digest() {
        return digest;
    }

    /**
     * The key must stay where it is until {@link #commit} or {@link #rollBack}.
     *
     * @param guessedProbe from {@link ProbeBatch#probe}; any other number only costs time
     */
    public void open(long hash, byte[] key, int at, int length, int guessedProbe) {
        keyHash = hash;
        draft.open((int) hash, key, at, length, guessedProbe);
    }

    public void commit() {
        draft.commit();
        committedDigest = digest;
    }

    public void rollBack() {
        draft.rollBack();
        digest = committedDigest;
    }

    /** Gives the row a record's fields, from {@code first} on. */
    public void replace(Slots record, int first) {
        draft.replace(record, first);
        note(DELETION, 0);
        for (int i = first; i < record.shape().width(); i++)
            note(i, Shape.isRun(record.shape().type(i)) ? record.keyHash(i) : record.number(i));
    }

    /** Applies an update that has passed {@link RowUpdate#check}, perhaps under a newer catalog than the job's. */
    public void apply(RowUpdate update) {
        if (update.delete()) delete();
        for (RowUpdate.Edit edit : update.edits()) apply(edit);
    }

    @Override
    public boolean exists() {
        return draft.exists;
    }

    @Override
    public void delete() {
        draft.delete();
        note(DELETION, 0);
    }

    @Override
    public long get(IntegerField field) {
        return longAt(offset(field.id(), field));
    }

    @Override
    public double get(DoubleField field) {
        return Double.longBitsToDouble(longAt(offset(field.id(), field)));
    }

    @Override
    public boolean get(BooleanField field) {
        int offset = offset(field.id(), field);
        return offset < draft.fixedBytes && Memory.getByte(draft.fields + offset) != 0;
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
    public byte byteAt(BinaryField field, int index) {
        int offset = offset(field.id(), field);
        return Objects.checkIndex(index, Integer.MAX_VALUE) < intAt(offset)
                ? Memory.getByte(draft.tail(offset) + index)
                : 0;
    }

    @Override
    public void set(IntegerField field, long value) {
        putLong(offset(field.id(), field), value);
    }

    @Override
    public void add(IntegerField field, long amount) {
        int offset = offset(field.id(), field);
        long at = draft.writable(offset, Long.BYTES);
        long sum = Memory.getLong(at) + amount;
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
        putInt(offset(field.id(), field), value.ordinal());
    }

    @Override
    public void set(FloatsField field, int index, float value) {
        putInt(element(field, index), Float.floatToIntBits(value));
    }

    @Override
    public void setByte(BytesField field, int index, byte value) {
        int offset = offset(field.id(), field);
        checkFits(declared(field), Objects.checkIndex(index, Integer.MAX_VALUE) + 1L);
        int had = intAt(offset);
        if (index >= had) Memory.zero(draft.resize(offset, index + 1) + had, index + 1 - had);
        draft.writable(offset, 0);
        Memory.putByte(draft.writable((int) (draft.tail(offset) - draft.fields) + index, 1), value);
        note(offset, (long) index << Byte.SIZE | (value & 0xff));
    }

    @Override
    protected int locate(BinaryField field) {
        int offset = offset(field.id(), field);
        int length = intAt(offset);
        if (located.length < length) located = new byte[2 * length];
        if (length > 0) Memory.read(draft.tail(offset), located, 0, length);
        return length;
    }

    @Override
    protected void setBytes(BinaryField field, byte[] bytes, int at, int length) {
        int offset = offset(field.id(), field);
        checkFits(declared(field), length);
        putBytes(offset, bytes, at, length);
    }

    @Override
    protected int choiceIndex(Field field) {
        return intAt(offset(field.id(), field));
    }

    private void apply(RowUpdate.Edit edit) {
        RowLayout layout = draft.layout;
        if (edit.field() >= layout.count)
            throw new IllegalStateException(
                    "field " + edit.field() + " of '" + shape.name() + "' is in no catalog loaded here");
        int offset = layout.offset(edit.field());
        byte[] value = edit.value();
        PackedReader in = new PackedReader(value, 0, value.length);
        switch (layout.shape.type(edit.field())) {
            case INTEGER ->
                putLong(offset, saturatedSum(edit.add() ? longAt(offset) : 0, Packed.unzigzag(in.varint())));
            case DOUBLE -> {
                double given = Double.longBitsToDouble(Bytes.getLong(value, 0));
                putLong(
                        offset,
                        Double.doubleToLongBits(edit.add() ? Double.longBitsToDouble(longAt(offset)) + given : given));
            }
            case BOOLEAN -> putByte(offset, value[0]);
            case CHOICE -> putInt(offset, (int) in.varint());
            case STRING, BYTES -> {
                int length = in.length();
                putBytes(offset, value, in.position(), length);
            }
            case FLOATS -> {
                boolean zeros = in.varint() == 0;
                for (int at = 0; offset + at < layout.offset(edit.field() + 1); at += Float.BYTES)
                    putInt(offset + at, zeros ? 0 : Bytes.getInt(value, in.position() + at));
            }
        }
    }

    private long longAt(int offset) {
        return offset < draft.fixedBytes ? Memory.getLong(draft.fields + offset) : 0;
    }

    private int intAt(int offset) {
        return offset < draft.fixedBytes ? Memory.getInt(draft.fields + offset) : 0;
    }

    private void putLong(int offset, long value) {
        Memory.putLong(draft.writable(offset, Long.BYTES), value);
        note(offset, value);
    }

    private void putInt(int offset, int value) {
        Memory.putInt(draft.writable(offset, Integer.BYTES), value);
        note(offset, value);
    }

    private void putByte(int offset, byte value) {
        Memory.putByte(draft.writable(offset, 1), value);
        note(offset, value);
    }

    private void putBytes(int offset, byte[] bytes, int at, int length) {
        Memory.write(bytes, at, draft.resize(offset, length), length);
        if (Bytes.isTwoWords(length)) {
            note(length, Bytes.getLong(bytes, at));
            note(offset, Bytes.getLong(bytes, at + length - Long.BYTES));
        } else {
            note(offset, Partitioning.hash(bytes, at, length));
        }
    }

    private void note(int what, long value) {
        digest = Long.rotateLeft((digest + keyHash + what ^ value) * 0x9e3779b97f4a7c15L, 29);
    }

    private int offset(int id, Field field) {
        int offset = offsetOfId[id];
        if (offset == FOREIGN) throw shape.foreign(field);
        return offset;
    }

    private int element(FloatsField field, int index) {
        return offset(field.id(), field) + Objects.checkIndex(index, field.length()) * Float.BYTES;
    }

    private Catalog.Field declared(Field field) {
        return shape.field(shape.positionOfId()[field.id()]);
    }

    private static long saturatedSum(long a, long b) {
        long sum = a + b;
        return ((a ^ sum) & (b ^ sum)) >= 0 ? sum : a < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
}
