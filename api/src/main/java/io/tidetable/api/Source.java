package io.tidetable.api;

import java.time.Duration;

/** Events from outside: their fields, and the flow that they start. A field named {@code a.b} reads nested JSON. */
public interface Source extends Schema, Flow {
    /** A string that every event must give, of 1 to 1,024 bytes. */
    StringField key(String name);

    /** An integer that an event must not give a lower value. */
    IntegerField integer(String name, long least);

    /**
     * Declares the source's clock, which the table {@code SOURCE_time} shows.
     *
     * @param time when the event happened, in milliseconds since 1970
     * @param lateness how far an event's time may lie behind that of any earlier event in its stream
     */
    EventTime eventTime(IntegerField time, Duration lateness);
}
