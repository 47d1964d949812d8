package io.tidetable.gateway.request;

/** The kinds of request that are timed apart. */
public enum Operation {
    READ,
    UPDATE,
    INGEST,
    OTHER;

    public boolean writes() {
        return this == UPDATE || this == INGEST;
    }
}
