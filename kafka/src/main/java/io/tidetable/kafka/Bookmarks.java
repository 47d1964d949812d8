package io.tidetable.kafka;

import io.tidetable.client.Tidetable;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Keeps what a partition's next reader needs to recognise the log, in {@link MarkStream}s. Used by its reader's thread. */
final class Bookmarks {
    /** @param mark as {@link Mark#stored} takes it */
    record Stored(long mark, ReadDates dates, long history) {}

    private record Committed(long mark, ReadDates dates) {}

    private final MarkStream marks;
    private final MarkStream histories;
    private final MarkStream datedFrom;
    private final MarkStream newestSeconds;

    /** A mark waits here until dates are stored that cover it, or a sound log could seem to have newer records. */
    private final Queue<Committed> waiting = new ConcurrentLinkedQueue<>();

    Bookmarks(Feed.Task task, Tidetable cluster, Topic topic, int partition) {
        marks = new MarkStream(task, cluster, topic.markStream(partition));
        histories = new MarkStream(task, cluster, topic.historyStream(partition));
        datedFrom = new MarkStream(task, cluster, topic.datedFromStream(partition));
        newestSeconds = new MarkStream(task, cluster, topic.newestSecondStream(partition));
    }

    /** The mark is asked for first, so that the dates are no older. */
    CompletableFuture<Stored> load() {
        CompletableFuture<Long> mark = marks.load();
        CompletableFuture<Long> past = histories.load();
        CompletableFuture<Long> from = datedFrom.loadAfter(mark);
        CompletableFuture<Long> newest = newestSeconds.loadAfter(mark);
        return CompletableFuture.allOf(past, from, newest)
                .thenApply(_ -> new Stored(mark.join(), ReadDates.stored(from.join(), newest.join()), past.join()));
    }

    /** Dates do no harm ahead of their records, and so need not wait for those to commit. */
    void onHanded(ReadDates dates) {
        if (dates.fromOffset() == ReadDates.UNKNOWN.fromOffset()) return;
        datedFrom.want(dates.fromOffset() + 1);
        newestSeconds.want(dates.newestSecond());
    }

    /** Any thread. */
    void onMarkCommitted(long mark, ReadDates dates) {
        waiting.add(new Committed(mark, dates));
    }

    /** Any thread. */
    void onHistoryCommitted(long history) {
        histories.want(history);
    }

    /** Does not block. */
    void store() {
        while (!waiting.isEmpty() && holds(waiting.element().dates)) marks.want(waiting.remove().mark);
        Stream.of(marks, histories, datedFrom, newestSeconds).forEach(MarkStream::store);
    }

    private boolean holds(ReadDates dates) {
        return dates.fromOffset() == ReadDates.UNKNOWN.fromOffset()
                || (datedFrom.holds(dates.fromOffset() + 1) && newestSeconds.holds(dates.newestSecond()));
    }
}
