package io.tidetable.engine.tuple;

import io.tidetable.api.BinaryField;
import io.tidetable.api.BytesField;
import io.tidetable.api.ChoiceField;
import io.tidetable.api.DoubleField;
import io.tidetable.api.MutableTuple;
import io.tidetable.api.StringField;
import io.tidetable.api.Tuple;
import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** What records and rows do alike, given a way to find and to replace a binary field's bytes. */
public interface RawTuple extends MutableTuple {
    /** Where the field's bytes lie, if it has any. */
    long address(BinaryField field);

    void setBytes(BinaryField field, long address, int length);

    int choiceIndex(ChoiceField<?> field);

    /** The catalog may list more choices than the running job's enum has. */
    void setChoiceIndex(ChoiceField<?> field, int index);

    Transfer transfer();

    @Override
    default <E extends Enum<E>> E get(ChoiceField<E> field) {
        int index = choiceIndex(field);
        if (index >= field.choices().size())
            throw new IllegalStateException("field '" + field.name() + "' holds a choice that a later job added");
        return field.choices().get(index);
    }

    @Override
    default String get(StringField field) {
        return transfer().string(address(field), length(field));
    }

    @Override
    default byte[] get(BytesField field) {
        return Memory.read(address(field), length(field));
    }

    @Override
    default byte byteAt(BinaryField field, int index) {
        return Objects.checkIndex(index, Integer.MAX_VALUE) < length(field)
                ? Memory.getByte(address(field) + index)
                : 0;
    }

    @Override
    default long crc32c(BinaryField field) {
        return transfer().crc32c(address(field), length(field));
    }

    @Override
    default long hash(BinaryField field) {
        // Remixed, since the keys of one partition share their hash's high bits, which would ruin a sketch.
        return Long.rotateLeft(KeyHash.of(address(field), length(field)), 32) * 0x9e3779b97f4a7c15L;
    }

    @Override
    default void set(StringField field, String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        setBytes(field, transfer().offHeap(bytes), bytes.length);
    }

    @Override
    default void set(BytesField field, byte[] value) {
        setBytes(field, transfer().offHeap(value), value.length);
    }

    /** Copies a row's field. Setting one of a row's fields may move the others, whereas a record's runs stay where they are. */
    default void setFromRow(BinaryField field, Tuple row, BinaryField rowField) {
        int length = row.length(rowField);
        setBytes(field, transfer().aside(((RawTuple) row).address(rowField), length), length);
    }

    @Override
    default void add(DoubleField field, double amount) {
        set(field, get(field) + amount);
    }
}
