package io.tidetable.client;

import org.jspecify.annotations.Nullable;

/**
 * A row at a committed epoch.
 *
 * @param stale whether the epoch may be older than two intervals (P6)
 * @param overlaid whether the session's own later updates were laid over it
 * @param row null if there is none
 */
public record ReadResult(
        long epoch,
        boolean stale,
        boolean overlaid,
        @Nullable Row row) {}
