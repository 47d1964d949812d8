package io.tidetable.engine.plan;

import io.tidetable.wire.frame.Resent;

/** Turns a firing that was sent again into a dead letter, which tells {@code resend} that the firing did nothing. */
public final class OutdatedFiring extends RuntimeException {
    private static final long serialVersionUID = 1;

    OutdatedFiring() {
        super(Resent.OUTDATED_FIRING, null, false, false);
    }

    /** The letter's cause. */
    @Override
    @SuppressWarnings("OverrideThrowableToString")
    public String toString() {
        return Resent.OUTDATED_FIRING;
    }
}
