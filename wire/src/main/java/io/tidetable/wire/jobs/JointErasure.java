package io.tidetable.wire.jobs;

import java.util.List;

/**
 * An erasure of rows in named jobs. Each job that has some of the rows runs an erasure of its own, under its own number.
 *
 * @param number what the caller is given. It is random, and above any epoch.
 */
public record JointErasure(long number, List<Part> parts) {
    public static final long FIRST_NUMBER = 1_000_000_000_000_000L;

    /** @param job a {@link NamedJob#number}, or that of main */
    public record Part(long job, long erasure) {}
}
