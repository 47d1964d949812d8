package io.tidetable.client;

import io.tidetable.wire.Refusal;

/** The call changed nothing, and never will. A read that misses its deadline is refused too. */
public sealed class RefusedException extends TidetableException
        permits ConflictException, UnknownNameException, UnmetConditionException {
    private final Refusal reason;

    public RefusedException(Refusal reason, String message) {
        super(message);
        this.reason = reason;
    }

    public static RefusedException invalid(String message) {
        return new RefusedException(Refusal.INVALID, message);
    }

    public Refusal reason() {
        return reason;
    }
}
