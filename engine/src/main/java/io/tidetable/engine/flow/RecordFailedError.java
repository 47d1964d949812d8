package io.tidetable.engine.flow;

/** Ends the job's work on a record that must become a dead letter. It is an error, so that a loop which catches exceptions ends too. */
public final class RecordFailedError extends Error {
    private static final long serialVersionUID = 1;

    public RecordFailedError(String message) {
        super(message);
    }

    /** The dead letter's cause, to which the name of this class would add nothing. */
    @Override
    @SuppressWarnings("OverrideThrowableToString")
    public String toString() {
        return String.valueOf(getMessage());
    }
}
