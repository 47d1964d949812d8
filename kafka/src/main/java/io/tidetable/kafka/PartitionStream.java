package io.tidetable.kafka;

import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.wire.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Kafka partition as one stream, whose offsets are {@link Position}s. Whatever goes wrong, the cure is the same: ask the
 * cluster where the stream stands, and read on from there. Used by its reader's thread.
 */
final class PartitionStream {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionStream.class);
    private static final int BATCH_BYTES = 256 << 10;
    private static final Duration RETRY = Duration.ofMillis(100);
    private static final Duration RETRY_CLOSED = Duration.ofMinutes(1);

    final TopicPartition partition;
    final Progress progress;
    final LogCheck check;
    final EpochHistory history = new EpochHistory();

    private final Tidetable cluster;
    private final Function<String, CompletableFuture<Long>> positions;
    private final Bookmarks bookmarks;
    private final ProducerOptions options;

    /** Whether the cluster may refuse this partition until another has caught up, which the same thread may have to read. */
    private final boolean inEventTime;

    private record Stored(long position, Bookmarks.Stored bookmarks) {}

    private record Jump(Position to, String why) {}

    /** A move in the log that waits for room in the producer. */
    private @Nullable Jump jump;

    private @Nullable CompletableFuture<Stored> position;
    private @Nullable Producer producer;
    private long resumeNanos = System.nanoTime();
    private AtomicBoolean broken = new AtomicBoolean();
    private volatile @Nullable String problem;

    PartitionStream(
            TopicPartition partition,
            Progress progress,
            Tidetable cluster,
            Function<String, CompletableFuture<Long>> positions,
            LogCheck check,
            Bookmarks bookmarks,
            ProducerOptions options,
            boolean inEventTime) {
        this.inEventTime = inEventTime;
        this.partition = partition;
        this.progress = progress;
        this.cluster = cluster;
        this.positions = positions;
        this.check = check;
        this.bookmarks = bookmarks;
        this.options = options;
    }

    /** Takes the next step towards reading, without blocking. Whether the partition may be fetched now. */
    boolean prepare(Consumer<Position> seek, RecordDecoder events) {
        bookmarks.store();
        if (producer != null && broken.get()) rewindAfter(RETRY);
        if (producer != null) return finishJump(events) && !(inEventTime && progress.stalled(System.nanoTime()));
        if (System.nanoTime() - resumeNanos < 0) return false;
        if (position == null) position = load();
        if (!position.isDone()) return false;
        Stored stored = position.resultNow();
        long offset = stored.position();
        position = null;
        if (offset == Request.Produce.CLOSED) {
            stop("stream " + options.stream() + " has been closed for good", RETRY_CLOSED);
            return false;
        }
        Position at = Position.of(offset);
        broken = new AtomicBoolean();
        producer = cluster.producer(options.withStream(options.stream(), offset));
        progress.onRewound(offset);
        check.resume(Mark.stored(stored.bookmarks.mark(), at), stored.bookmarks.dates(), at.offset());
        history.startFrom(at, stored.bookmarks.history());
        seek.accept(at);
        return true;
    }

    private CompletableFuture<Stored> load() {
        return positions.apply(options.stream()).thenCombine(bookmarks.load(), Stored::new);
    }

    /** How far records have been handed over, or null while the partition is not being read. */
    @Nullable
    Position handed() {
        return producer == null ? null : Position.of(producer.nextOffset());
    }

    /**
     * Sends the records, and covers every offset before {@code next}. Waits while too much is uncommitted.
     *
     * @return false if it gave up waiting, so that the records from {@link #handed} on must be fetched again
     */
    boolean send(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, OffsetAndMetadata next, RecordDecoder events)
            throws InterruptedException {
        Position from = handed();
        if (from == null) return true;
        for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records) {
            events.add(record);
            check.onRecord(record);
            history.onRecord(record.leaderEpoch().orElse(-1), record.offset());
            if (events.batch().sizeBytes() >= BATCH_BYTES
                    && !handUnlessStalled(events, from.advance(record.offset() + 1, record.leaderEpoch()), record))
                return false;
        }
        return handUnlessStalled(
                events, from.advance(next.offset(), next.leaderEpoch()), records.isEmpty() ? null : records.getLast());
    }

    private boolean handUnlessStalled(
            RecordDecoder events, Position next, @Nullable ConsumerRecord<ByteBuffer, ByteBuffer> last)
            throws InterruptedException {
        Producer sender = Objects.requireNonNull(producer);
        boolean goesOn = !inEventTime || progress.awaitCommits(() -> sender.hasRoomFor(events.batch()));
        if (goesOn && last != null) check.onRead(last);
        if (goesOn) hand(events, next);
        else events.clear();
        return goesOn;
    }

    /** Goes on elsewhere in the log. The dead letter that says why commits with the move, so exactly once. */
    void jump(Position to, String why, RecordDecoder events) {
        LOG.warn("Kafka source '{}': {}", options.source(), why);
        check.startFrom(null);
        jump = new Jump(to, why);
        var _ = finishJump(events);
    }

    /** Whether no move is left to hand over. */
    private boolean finishJump(RecordDecoder events) {
        if (jump == null) return true;
        events.addGap(jump.why);
        if (inEventTime && producer != null && !producer.hasRoomFor(events.batch())) {
            events.clear();
            return false;
        }
        hand(events, jump.to);
        jump = null;
        return true;
    }

    private void hand(RecordDecoder events, Position next) {
        long to = next.streamOffset();
        if (producer != null && to > producer.nextOffset()) {
            AtomicBoolean flag = broken;
            Mark mark = check.mark();
            ReadDates dates = check.dates();
            bookmarks.onHanded(dates);
            long past = history.streamOffset();
            CompletableFuture<Long> committed = producer.send(events.batch(), to);
            progress.onHanded(to, System.nanoTime());
            var _ = committed.whenComplete((epoch, failure) -> {
                if (failure == null && mark != null) bookmarks.onMarkCommitted(mark.streamOffset(next), dates);
                if (failure == null) bookmarks.onHistoryCommitted(past);
                if (failure == null) progress.onCommitted(to, System.nanoTime());
                else if (!flag.getAndSet(true))
                    LOG.debug("Stream {} rewinds: {}", options.stream(), failure.getMessage());
            });
            problem = null;
        }
        events.clear();
    }

    /**
     * As {@link #stop}, while the other partitions go on. In event time what was read may commit only once this thread has read
     * those, so it does not wait: the reader meets the cause again, and stops the partition then.
     */
    void stopAlone(String why, Duration retry) {
        if (inEventTime && producer != null && progress.hasUncommitted()) report(why);
        else stop(why, retry);
    }

    private void report(String why) {
        if (!why.equals(problem)) LOG.warn("Kafka source '{}': {}", options.source(), why);
        problem = why;
    }

    /** Lets what was read commit, which may be the last chance for it, and then tries again now and then. */
    void stop(String why, Duration retry) {
        report(why);
        try {
            if (producer != null) producer.flush();
        } catch (TidetableException e) {
            LOG.debug("Stream {} rewinds: {}", options.stream(), e.getMessage());
        }
        rewindAfter(retry);
    }

    void onCaughtUp() {
        problem = null;
        progress.onCaughtUp(System.nanoTime());
    }

    void rewindAfter(Duration pause) {
        if (producer != null) producer.abort();
        producer = null;
        jump = null;
        position = null;
        resumeNanos = System.nanoTime() + pause.toNanos();
    }

    /** Any thread. */
    @Nullable
    String problem() {
        return problem;
    }
}
