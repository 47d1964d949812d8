package io.tidetable.api;

/** A record or a row that can be written. A value over its field's size is an {@link IllegalArgumentException}. */
public interface MutableTuple extends Tuple {
    void set(IntegerField field, long value);

    void set(DoubleField field, double value);

    void set(BooleanField field, boolean value);

    <E extends Enum<E>> void set(ChoiceField<E> field, E value);

    void set(FloatsField field, int index, float value);

    void set(StringField field, String value);

    void set(BytesField field, byte[] value);

    /** Sets one byte, first lengthening the value with zeros if it is too short. */
    void setByte(BytesField field, int index, byte value);

    /** Copies another tuple's string or bytes, without allocating. */
    void set(BinaryField field, Tuple from, BinaryField fromField);

    /**
     * A sum past 64 bits throws {@link ArithmeticException}, and makes a fold's record a dead letter even if the fold
     * catches it. To wrap around, as a hash does, use {@code set(field, get(field) + amount)}.
     */
    void add(IntegerField field, long amount);

    void add(DoubleField field, double amount);
}
