package io.tidetable.engine.heap;

/** A job's code has passed its {@link HeapBudget}. */
public final class JobHeapError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;

    JobHeapError(String message) {
        super(message);
    }
}
