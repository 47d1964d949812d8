package io.tidetable.engine.heap;

/** A job's code has passed its {@link HeapBudget}. */
public final class JobHeapError extends OutOfMemoryError {
    private static final long serialVersionUID = 1;

    private final boolean crowdedOut;

    JobHeapError(String message, boolean crowdedOut) {
        super(message);
        this.crowdedOut = crowdedOut;
    }

    /** Whether other records held much of the heap, so that this one may fit when it has its turn. */
    boolean isCrowdedOut() {
        return crowdedOut;
    }
}
