package io.tidetable.gateway.serve;

/** The kinds of request that are timed apart. */
public enum Operation {
    READ,
    UPDATE,
    INGEST,
    OTHER;

    boolean writes() {
        return this == UPDATE || this == INGEST;
    }
}
