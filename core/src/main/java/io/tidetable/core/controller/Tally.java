package io.tidetable.core.controller;

import io.tidetable.wire.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** What has happened while one controller leads. */
final class Tally {
    private static final int REMEMBERED_EPOCHS = 120;

    long epochs;
    long abortedEpochs;
    long events;
    long updates;
    long deadLetters;
    long discardedAttempts;

    /** Partitions that an heir took over from a sidelined owner, whose tasks may still have been running. */
    long takeovers;

    long partitionsMoved;
    long nodesSetAside;
    List<Status.HotKey> hotKeys = List.of();
    final Deque<Status.EpochTiming> timings = new ArrayDeque<>();

    void committed(Status.EpochTiming timing) {
        epochs++;
        events += timing.events();
        updates += timing.updates();
        timings.add(timing);
        if (timings.size() > REMEMBERED_EPOCHS) timings.removeFirst();
    }

    Status.Counters counters() {
        return new Status.Counters(
                epochs,
                abortedEpochs,
                events,
                updates,
                deadLetters,
                discardedAttempts,
                takeovers,
                takeovers,
                partitionsMoved,
                nodesSetAside);
    }
}
