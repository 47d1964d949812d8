package io.tidetable.node.feeds;

import io.tidetable.core.spi.input.Sources;
import io.tidetable.wire.jobs.Feed;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** P6: what the follower may lack of a feed. A record counts from when its upstream epoch could be read. Any thread. */
final class FeedLag {
    private record Batch(long endOffset, long sinceNanos) {}

    private final int source;
    private final long staleNanos;
    private final Deque<Batch> sent = new ArrayDeque<>();

    /** All that the upstream had committed by then has been sent, and the upstream was fresh. */
    private long coveredNanos;

    /** Nothing is known of the time before, so it starts as late as a read may be. */
    FeedLag(int source, Duration interval) {
        this.source = source;
        staleNanos = 2 * interval.toNanos();
        coveredNanos = System.nanoTime() - staleNanos;
    }

    synchronized void covered(long nanos) {
        coveredNanos = nanos;
    }

    synchronized void sent(long endOffset) {
        sent.add(new Batch(endOffset, coveredNanos));
    }

    /** The sender's own batches have committed up to that offset. */
    synchronized void committed(long offset) {
        sent.removeIf(batch -> batch.endOffset <= offset);
    }

    synchronized boolean isBehind() {
        return System.nanoTime() - coveredNanos >= staleNanos;
    }

    /** The batches that were under way may never commit, and their offsets will mean other things. */
    synchronized void interrupted() {
        if (!sent.isEmpty()) coveredNanos = sent.element().sinceNanos;
        sent.clear();
    }

    synchronized Sources.Lag now() {
        long now = System.nanoTime();
        // What has yet to be sent is a step too, so that the controller can tell this feed's lag from the others'.
        List<Sources.Step> steps = Stream.concat(sent.stream(), Stream.of(new Batch(Long.MAX_VALUE, coveredNanos)))
                .map(batch -> new Sources.Step(batch.endOffset, now - batch.sinceNanos))
                .toList();
        return new Sources.Lag(true, now - coveredNanos, List.of(new Sources.Sent(source, Feed.STREAM, steps)));
    }
}
