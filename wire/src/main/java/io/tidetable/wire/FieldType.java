package io.tidetable.wire;

/** The types of fields, with their {@link Packed} forms. A field never written is 0, false, empty or its first choice. */
public enum FieldType {
    /** A zigzag varint of 64 bits. */
    INTEGER,
    /** Eight bytes, little-endian. */
    DOUBLE,
    /** One byte, 0 or 1. */
    BOOLEAN,
    /** A varint length, then UTF-8. */
    STRING,
    /** A varint length, then the bytes. */
    BYTES,
    /** A varint count, then little-endian 32-bit floats. The count is the field's size, or 0 for all zeros. */
    FLOATS,
    /** A varint index into the field's choices. Users see the choice's name. */
    CHOICE
}
