package io.tidetable.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The write may or may not take effect, at most once. It is safe to send again under the same identity. */
public final class OutcomeUnknownException extends TidetableException {
    private final transient @Nullable Update retry;

    public OutcomeUnknownException(String message, @Nullable Update retry) {
        super("outcome unknown: " + message);
        this.retry = retry;
    }

    /** A try of the write is still open, and then that refusal ended the call. */
    public OutcomeUnknownException(RefusedException last) {
        super("outcome unknown: " + last.getMessage(), last.detail());
        retry = null;
    }

    /** The update, under the identity that it was sent with. Empty for events, whose identity is their offset. */
    public Optional<Update> retry() {
        return Optional.ofNullable(retry);
    }
}
