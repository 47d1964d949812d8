package io.tidetable.api;

/** A typed handle to a field. Only those that a {@link Schema} gave out are valid, and only for its tuples. */
public sealed interface Field permits IntegerField, DoubleField, BooleanField, ChoiceField, FloatsField, BinaryField {
    String name();

    /** A number that no other field of the job has. */
    int id();
}
