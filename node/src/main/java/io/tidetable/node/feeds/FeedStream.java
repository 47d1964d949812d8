package io.tidetable.node.feeds;

import io.tidetable.client.EventBatch;
import io.tidetable.client.Futures;
import io.tidetable.client.Schema;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Reply;
import io.tidetable.wire.batch.StreamState;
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
    private static final int MAX_TRIES = 3;

    private record Sent(
            long from, long to, EventBatch events, StreamState state, int tries, CompletableFuture<?> answer) {}

    private final Tidetable follower;
    private final Feed feed;
    private final Reply.StreamOffset opened;
    private final Deque<Sent> underWay = new ArrayDeque<>();
    private EventBatch batch;
    private long next;

    public FeedStream(Tidetable follower, Feed feed) {
        this.follower = follower;
        this.feed = feed;
        batch = newBatch(follower.source(feed.source()));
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

    /** The offset up to which this sender's batches are known to have committed. */
    long committedOffset() {
        return underWay.isEmpty() ? next : underWay.element().from;
    }

    public Schema source() {
        return batch.source();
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
        while (underWay.size() >= MAX_UNDER_WAY) settleOldest();
        long from = next;
        next += batch.count() + ThreadLocalRandom.current().nextInt(1, MAX_SKIP);
        start(from, next, batch, new StreamState(reached.encode()), 1);
        batch = newBatch(batch.source());
        // A predecessor's batch may still take these offsets, and would pass for this sender's while lag is worked out.
        if (from == opened.nextOffset()) awaitCommits();
    }

    /**
     * Stops the follower's other work before the first part of a snapshot or of a large epoch. The batches under way commit first,
     * so the gate has been open for an epoch at least, and a run of large epochs cannot starve that work.
     */
    public void closeGate(FeedPosition partial) {
        awaitCommits();
        send(partial);
        awaitCommits();
        awaitUpdates();
    }

    /** An update that was taken just before the gate closed may look the copy up, so it must be applied before the first part is. */
    void awaitUpdates() {
        if (feed.fillsCopy() && !follower.map().catalog().watchedOwnTables().isEmpty())
            follower.session().sync();
    }

    /** Throws the failure of any batch that has ended. */
    void check() {
        while (!underWay.isEmpty() && underWay.element().answer.isDone()) settleOldest();
    }

    public void awaitCommits() {
        while (!underWay.isEmpty()) settleOldest();
    }

    /** A slow epoch makes batches try other nodes and overtake one another. That must not cost a whole snapshot, so they go again in order. */
    private void settleOldest() {
        Sent oldest = underWay.element();
        try {
            Futures.await(oldest.answer);
            underWay.remove();
        } catch (TidetableException e) {
            long committed = Futures.await(follower.position(feed.source(), Feed.STREAM));
            List<Sent> left =
                    underWay.stream().filter(sent -> sent.to > committed).toList();
            boolean isOwn = committed == (left.isEmpty() ? next : left.getFirst().from);
            if (!isOwn || (committed == oldest.from && oldest.tries >= MAX_TRIES)) throw e;
            underWay.clear();
            for (Sent sent : left)
                start(sent.from, sent.to, sent.events, sent.state, committed == oldest.from ? sent.tries + 1 : 1);
        }
    }

    private void start(long from, long to, EventBatch events, StreamState state, int tries) {
        underWay.add(new Sent(from, to, events, state, tries, follower.send(Feed.STREAM, from, to, events, state)));
    }

    /** The records can go nowhere else, so event time must not refuse them. */
    private static EventBatch newBatch(Schema source) {
        return new EventBatch(source).acceptLate(true).acceptLeap(true);
    }
}
