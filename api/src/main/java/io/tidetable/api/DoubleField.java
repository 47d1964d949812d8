package io.tidetable.api;

/** See {@link Schema#real}. */
public record DoubleField(String name, int id) implements Field {}
