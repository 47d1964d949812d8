package io.tidetable.api;

/** See {@link Schema#string}. */
public record StringField(String name, int id) implements BinaryField {}
