package io.tidetable.engine.tuple;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.Field;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.StringField;
import io.tidetable.api.Tuple;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** What records and rows do alike, given a way to find and to replace a binary field's bytes. */
public abstract class BaseTuple implements MutableTuple {
    protected static final byte[] NO_BYTES = {};

    /** Where {@link #locate} found the bytes. */
    protected byte[] located = NO_BYTES;

    protected int locatedAt;

    private final CRC32C crc = new CRC32C();

    /** Points {@link #located} at the field's bytes, and returns their length. */
    protected abstract int locate(BinaryField field);

    protected abstract void setBytes(BinaryField field, byte[] bytes, int at, int length);

    protected abstract int choiceIndex(Field field);

    protected static void checkFits(Catalog.Field field, long length) {
        if (length > field.size())
            throw new IllegalArgumentException(
                    "field '" + field.name() + "' holds at most " + field.size() + " bytes, not " + length);
    }

    @Override
    public final <E extends Enum<E>> E get(ChoiceField<E> field) {
        int index = choiceIndex(field);
        if (index >= field.choices().size())
            throw new IllegalStateException("field '" + field.name() + "' holds a choice that a later job added");
        return field.choices().get(index);
    }

    @Override
    public final String get(StringField field) {
        int length = locate(field);
        return new String(located, locatedAt, length, StandardCharsets.UTF_8);
    }

    @Override
    public final byte[] get(BytesField field) {
        int length = locate(field);
        return Arrays.copyOfRange(located, locatedAt, locatedAt + length);
    }

    @Override
    public final long crc32c(BinaryField field) {
        int length = locate(field);
        crc.reset();
        crc.update(located, locatedAt, length);
        return crc.getValue();
    }

    @Override
    public final long hash(BinaryField field) {
        int length = locate(field);
        // Remixed, since the keys of one partition share their hash's high bits, which would ruin a sketch.
        return Long.rotateLeft(Partitioning.hash(located, locatedAt, length), 32) * 0x9e3779b97f4a7c15L;
    }

    @Override
    public final void set(StringField field, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        setBytes(field, bytes, 0, bytes.length);
    }

    @Override
    public final void set(BytesField field, byte[] value) {
        setBytes(field, value, 0, value.length);
    }

    @Override
    public final void set(BinaryField field, Tuple from, BinaryField fromField) {
        BaseTuple source = (BaseTuple) from;
        int length = source.locate(fromField);
        setBytes(field, source.located, source.locatedAt, length);
    }

    @Override
    public final void add(DoubleField field, double amount) {
        set(field, get(field) + amount);
    }
}
