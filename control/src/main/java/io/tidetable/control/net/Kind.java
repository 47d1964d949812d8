package io.tidetable.control.net;

/** What a request on the control port is. */
public enum Kind {
    SEATS,
    VOTE,
    APPEND,
    SNAPSHOT,
    TAKE_OVER
}
