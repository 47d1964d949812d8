package io.tidetable.node.feeds;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Tidetable;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.StreamState;
import io.tidetable.wire.jobs.Feed;
import io.tidetable.wire.jobs.FeedPosition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends a feed's batches, each with the position that it reaches. After any failure, open the stream again and go on from the
 * position that has committed. One thread at a time.
 *
 * <p>Two nodes may both believe that they run a feed. So each batch skips a random number of offsets: a batch can then follow only
 * the one that its own sender sent before it, and of two that compete, the second is refused whole.
 */
public final class FeedStream {
    /** With the largest event after it, a batch still fits its limit. */
    private static final int FULL_BYTES = Limits.BATCH_BYTES - 2 * Limits.EVENT_BYTES;

    private static final int MAX_UNDER_WAY = 4;
    private static final int MAX_SKIP = 1 << 28;

    private final Tidetable follower;
    private final EventBatch batch;
    private final Reply.StreamOffset opened;
    private final Deque<CompletableFuture<Reply.Committed>> underWay = new ArrayDeque<>();
    private long next;

    public FeedStream(Tidetable follower, Feed feed) {
        this.follower = follower;
        // The records can go nowhere else, so event time must not refuse them.
        batch = new EventBatch(follower.source(feed.source())).acceptLate(true).acceptLeap(true);
        opened = Futures.await(follower.stream(feed.source(), Feed.STREAM));
        next = opened.nextOffset();
    }

    /** Where the feed stood when this was opened; empty if it had not started. */
    public Optional<FeedPosition> start() {
        return FeedPosition.of(opened.state().bytes());
    }

    /** The offset after the last batch that was sent. */
    long offset() {
        return next;
    }

    public List<Catalog.Field> fields() {
        return batch.source().fields();
    }

    public void add(byte[] event) {
        batch.addPacked(event, 0, event.length);
    }

    public boolean isFull() {
        return fills(batch.sizeBytes());
    }

    static boolean fills(long bytes) {
        return bytes >= FULL_BYTES;
    }

    /** Sends the events that were added, which commit together. It waits only while too many batches are under way. */
    public void send(FeedPosition reached) {
        while (underWay.size() >= MAX_UNDER_WAY) Futures.await(underWay.remove());
        long from = next;
        next += batch.count() + ThreadLocalRandom.current().nextInt(1, MAX_SKIP);
        underWay.add(follower.send(Feed.STREAM, from, next, batch, new StreamState(reached.encode())));
        batch.clear();
    }

    /** Throws the failure of any batch that has ended. */
    void check() {
        while (!underWay.isEmpty() && underWay.element().isDone()) Futures.await(underWay.remove());
    }

    public void awaitCommits() {
        while (!underWay.isEmpty()) Futures.await(underWay.remove());
    }
}
