package io.tidetable.api;

/** See {@link Schema#bytes}. */
public record BytesField(String name, int id) implements BinaryField {}
