package io.tidetable.core.controller;

import io.tidetable.core.message.ToController;
import io.tidetable.wire.Status;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** What has happened while one controller leads. */
final class Tally {
    private static final int REMEMBERED_EPOCHS = 120;
    private static final int HOT_KEYS = 8;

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

    /** Counts what the owners reported of an epoch that has committed. */
    void count(Manifest manifest, Collection<ToController.Prepared> prepared) {
        discardedAttempts += manifest.discarded();
        deadLetters +=
                prepared.stream().mapToLong(ToController.Prepared::deadLetters).sum();
        hotKeys = prepared.stream()
                .flatMap(report -> report.hotKeys().stream())
                .sorted(Comparator.comparingLong(Status.HotKey::records).reversed())
                .limit(HOT_KEYS)
                .map(hot -> new Status.HotKey(
                        hot.table(),
                        hot.key(),
                        hot.records(),
                        Math.min(1, (double) hot.records() / Math.max(1, manifest.events()))))
                .toList();
    }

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
