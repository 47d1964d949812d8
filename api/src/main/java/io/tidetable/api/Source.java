package io.tidetable.api;

/** Events from outside: their fields, and the flow that they start. A field named {@code a.b} reads nested JSON. */
public interface Source extends Schema, Flow {
    /** A string that every event must give, of 1 to 1,024 bytes. */
    StringField key(String name);

    /** An integer that an event must not give a lower value. */
    IntegerField integer(String name, long least);
}
