package io.tidetable.api;

import java.time.Duration;

/** Events from outside: their fields, and the flow that they start. A field named {@code a.b} reads nested JSON. */
public interface Source extends Schema, Flow {
    /** A string that every event must give, of 1 to 1,024 bytes. */
    StringField key(String name);

    /** An integer that an event must not give a lower value. */
    IntegerField integer(String name, long least);

    /**
     * Declares other names of a field. An event may have any of them, also if it was sent or stored before the deploy. If it has
     * several, the field's own name counts, and former names must agree. The cluster remembers
     * these names for later versions of the job.
     *
     * @return that field
     */
    default <F extends Field> F formerly(F field, String... names) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks formerly");
    }

    /**
     * Declares that a field has taken the place of others, whose values it cannot take because its type or meaning differs. An event
     * that has one of those names and lacks the field is refused.
     *
     * <p>Any value of the field will do, also 0, but not null or an empty CSV cell. Like {@code formerly} and
     * {@code ignores}, this takes names that no version of the job has declared.
     *
     * @return that field
     */
    default <F extends Field> F replaces(F field, String... names) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks replaces");
    }

    /**
     * Declares that a Kafka record or a file may lack the field although it has names that the job does not know. The field then has its
     * default. Without this, such input is taken for misnamed, and is not applied. Input that shows signs of a rename is not applied either
     * way, such as an unknown name that differs from the field's only in case or punctuation.
     *
     * @return that field
     */
    default <F extends Field> F optional(F field) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks optional");
    }

    /** Declares names that events may have and that the job does not need, such as those of fields that it has dropped. */
    default void ignores(String... names) {
        throw new UnsupportedOperationException(getClass().getName() + " lacks ignores");
    }

    /**
     * Declares the source's clock, which the table {@code SOURCE_time} shows.
     *
     * @param time when the event happened, in milliseconds since 1970
     * @param lateness how far an event's time may lie behind that of any earlier event in its stream
     */
    EventTime eventTime(IntegerField time, Duration lateness);
}
