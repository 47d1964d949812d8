package io.tidetable.api;

/**
 * A user's program: its sources, its tables, and the stages between them. A jar holds one job, and names its class in
 * {@code META-INF/services/io.tidetable.api.Job}.
 *
 * <p>A lost partition is rebuilt by running its folds again, so they must be deterministic: they keep nothing outside
 * the row, and take time and randomness from their {@link Context}. Functions run on many threads at once, and must not
 * keep the tuples and rows that they are given.
 *
 * <p>A function has 1 MiB of stack. It must leave as much of the heap free as it has allocated for the record: at least
 * a sixteenth of the heap, and at most a quarter. Garbage counts as free. If it passes that limit, or calls
 * {@code System.exit} or {@code Runtime.halt}, the record becomes a dead letter even if the function catches the error.
 */
public interface Job {
    /** Declares the job. It is called on every node, and must declare the same for the same parameters. */
    void define(JobBuilder job);
}
