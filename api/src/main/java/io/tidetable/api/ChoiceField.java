package io.tidetable.api;

import java.util.List;

/** See {@link Schema#choice}. */
public record ChoiceField<E extends Enum<E>>(String name, int id, List<E> choices) implements Field {}
