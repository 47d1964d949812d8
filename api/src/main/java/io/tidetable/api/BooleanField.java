package io.tidetable.api;

/** See {@link Schema#bool}. */
public record BooleanField(String name, int id) implements Field {}
