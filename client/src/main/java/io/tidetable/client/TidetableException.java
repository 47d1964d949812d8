package io.tidetable.client;

/** A call failed: it was refused, its outcome is unknown, or some of its events came too late for their offsets. */
public abstract sealed class TidetableException extends RuntimeException
        permits RefusedException, OutcomeUnknownException, OverlapException {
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
