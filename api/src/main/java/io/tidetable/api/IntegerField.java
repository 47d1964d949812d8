package io.tidetable.api;

/** See {@link Schema#integer}. */
public record IntegerField(String name, int id) implements Field {}
