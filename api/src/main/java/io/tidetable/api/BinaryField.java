package io.tidetable.api;

/** A field whose value is a run of bytes, and so can be a key. */
public sealed interface BinaryField extends Field permits StringField, BytesField {}
