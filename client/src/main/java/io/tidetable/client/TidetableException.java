package io.tidetable.client;

/** A call failed: either it was refused, or its outcome is unknown. */
public abstract sealed class TidetableException extends RuntimeException
        permits RefusedException, OutcomeUnknownException {
    /** Has no stack trace: these arise on a network thread, and by the thousand in an outage. */
    TidetableException(String message) {
        super(message, null, true, false);
    }
}
