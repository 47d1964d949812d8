package io.tidetable.api;

/** See {@link Schema#floats}. */
public record FloatsField(String name, int id, int length) implements Field {}
