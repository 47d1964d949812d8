package io.tidetable.core.controller.context;

import io.tidetable.core.message.ToController;
import io.tidetable.wire.Status;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** What has happened while one controller leads. */
public final class Tally {
    private static final int REMEMBERED_EPOCHS = 240;
    private static final int HOT_KEYS = 8;

    long epochs;
    public long abortedEpochs;
    long events;
    long updates;
    long deadLetters;
    long discardedAttempts;

    /** Partitions that a follower took over from a fenced owner, whose tasks may still have been running. */
    public long takeovers;

    public long partitionsMoved;
    public long nodesSetAside;
    public List<Status.HotKey> hotKeys = List.of();
    public final Deque<Status.EpochTiming> timings = new ArrayDeque<>();

    /** Counts what the owners reported of an epoch that has committed. */
    public void count(Manifest manifest, Collection<ToController.Prepared> prepared) {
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

    public void committed(Status.EpochTiming timing) {
        epochs++;
        events += timing.events();
        updates += timing.updates();
        timings.add(timing);
        if (timings.size() > REMEMBERED_EPOCHS) timings.removeFirst();
    }

    public Status.Counters counters() {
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
