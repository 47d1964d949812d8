package io.tidetable.engine.memory;

/** There is no more memory for rows. That is the node's failure, even while a job's code runs. */
public final class RowMemoryError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;

    public RowMemoryError(String message) {
        super(message);
    }
}
