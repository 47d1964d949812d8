package io.tidetable.client;

/** A call failed: either it was refused, or its outcome is unknown. */
public abstract sealed class TidetableException extends RuntimeException
        permits RefusedException, OutcomeUnknownException {
    TidetableException(String message) {
        super(message, null);
    }

    /** Takes no stack trace: these arise on a network thread, and by the thousand in an outage. */
    @Override
    public final synchronized Throwable fillInStackTrace() {
        return this;
    }

    /** Gives it the stack trace of the thread that waited for the call. */
    final TidetableException seenFromHere() {
        super.fillInStackTrace();
        return this;
    }
}
