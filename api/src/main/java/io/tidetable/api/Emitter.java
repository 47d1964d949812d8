package io.tidetable.api;

/** Passes records on. */
public interface Emitter {
    /** A record of the output's schema with every field at its default. Each call clears and returns the same one. */
    MutableTuple blank();

    /**
     * Passes on a record of the output's schema, as it is now. It may throw an {@link Error} once the input record is bound to become a
     * dead letter, as when too much has been emitted for it. Do not catch that.
     */
    void emit(Tuple record);
}
