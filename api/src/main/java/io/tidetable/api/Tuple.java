package io.tidetable.api;

/** The values of a record or a row, valid only during the call that was given it. Only strings and arrays allocate. */
public interface Tuple {
    long get(IntegerField field);

    double get(DoubleField field);

    boolean get(BooleanField field);

    <E extends Enum<E>> E get(ChoiceField<E> field);

    float get(FloatsField field, int index);

    String get(StringField field);

    /**
     * A copy of the bytes. Like reading a string, this allocates. In a busy stage, prefer {@link #length}, {@link #byteAt},
     * {@link #hash}, {@link #crc32c} and the {@code set} that copies from another record, which do not.
     */
    byte[] get(BytesField field);

    /** The value's length in bytes. */
    int length(BinaryField field);

    /** One byte of the value, or 0 past its end. */
    byte byteAt(BinaryField field, int index);

    /** The CRC-32C of the value's bytes, from 0 to 2<sup>32</sup> - 1. */
    long crc32c(BinaryField field);

    /** A well-mixed hash of the value's bytes, for sketches. It is the same in every version. */
    long hash(BinaryField field);
}
