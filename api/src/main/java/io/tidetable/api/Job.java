package io.tidetable.api;

/**
 * A user's program: its sources, its tables, and the stages between them. A jar holds one job, and names its class in
 * {@code META-INF/services/io.tidetable.api.Job}.
 *
 * <p>A lost partition is rebuilt by running its folds again, so they must be deterministic: they keep nothing outside
 * the row, and take time and randomness from their {@link Context}. Functions run on many threads at once, and must not
 * keep the tuples and rows that they are given.
 */
public interface Job {
    /** Declares the job. It is called on every node, and must declare the same for the same parameters. */
    void define(JobBuilder job);
}
