package io.tidetable.client;

import io.tidetable.wire.RefusalDetail;

/** A call failed: it was refused, its outcome is unknown, or some of its events came too late for their offsets. */
public abstract sealed class TidetableException extends RuntimeException implements Cloneable
        permits RefusedException, OutcomeUnknownException, OverlapException {
    private final RefusalDetail detail;

    TidetableException(String message) {
        this(message, RefusalDetail.NONE);
    }

    TidetableException(String message, RefusalDetail detail) {
        super(message, null);
        this.detail = detail;
    }

    /** What the refusal that ended the call said for programs. The message is for people, and may change. */
    public final RefusalDetail detail() {
        return detail;
    }

    /** Takes no stack trace: these arise on a network thread, and by the thousand in an outage. */
    @Override
    public final synchronized Throwable fillInStackTrace() {
        return this;
    }

    /** For a {@code close} that reports a failure again. Java fails if a try's body and its resource throw the same object. */
    public final TidetableException copy() {
        try {
            return (TidetableException) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    /** Gives it the stack trace of the thread that waited for the call. */
    final TidetableException seenFromHere() {
        super.fillInStackTrace();
        return this;
    }
}
