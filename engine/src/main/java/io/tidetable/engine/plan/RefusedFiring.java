package io.tidetable.engine.plan;

/** Turns a firing that was sent again into a dead letter, which tells {@code resend} why the firing did nothing. */
public final class RefusedFiring extends RuntimeException {
    private static final long serialVersionUID = 1;

    public RefusedFiring(String cause) {
        super(cause, null, false, false);
    }

    /** The letter's cause. */
    @Override
    @SuppressWarnings("OverrideThrowableToString")
    public String toString() {
        return String.valueOf(getMessage());
    }
}
