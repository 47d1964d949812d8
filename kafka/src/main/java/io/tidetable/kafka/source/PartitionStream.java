package io.tidetable.kafka.source;

import io.tidetable.client.Producer;
import io.tidetable.client.ProducerOptions;
import io.tidetable.client.Tidetable;
import io.tidetable.client.TidetableException;
import io.tidetable.kafka.log.LogCheck;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.record.NameRule;
import io.tidetable.kafka.record.OversizedRecord;
import io.tidetable.kafka.record.RecordDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

    /** A backfill is fetched while its producer has this much room, or half of its window, so that a poll's records seldom lack room. */
    private static final int POLL_ROOM_BYTES = 1 << 20;

    private static final Duration RETRY = Duration.ofMillis(100);

    /** After a stop that only a deploy can end. A deploy starts the reading anew. */
    private static final Duration RETRY_HOPELESS = Duration.ofMinutes(1);

    final TopicPartition partition;
    final Progress progress;
    final LogCheck check;

    private final NameRule names;
    private final Runnable onMisnamed;
    private final Tidetable cluster;
    private final Supplier<CompletableFuture<Optional<PartitionState>>> committed;
    private final ProducerOptions options;

    /** Whether the cluster may refuse this partition until another has caught up, which the same thread may have to read. */
    private final boolean inEventTime;

    private record Jump(PartitionState to, String why) {}

    /** A move in the log that waits for room in the producer. */
    private @Nullable Jump jump;

    private @Nullable CompletableFuture<Optional<PartitionState>> position;
    private @Nullable Producer producer;

    /** Whether the producer sends bulk input. */
    private boolean bulk;

    /** As of the last batch that the producer was given. Null while the partition is not being read. */
    private @Nullable PartitionState handed;

    /** As of the records that wait in the decoder's batch, if that is this partition's. */
    private @Nullable PartitionState decoded;

    private @Nullable ConsumerRecord<?, ?> lastDecoded;

    /** What the producer has been given. */
    private long sentBytes;

    /** The room that a backfill waits for after a batch did not fit, so that the batch is not fetched over and over. */
    private int lackedBytes;

    private long resumeNanos = System.nanoTime();
    private AtomicBoolean broken = new AtomicBoolean();
    private volatile @Nullable String problem;

    /**
     * @param committed asks the cluster where the partition stands. The answer is empty if its stream has been closed.
     * @param onMisnamed runs when a batch has ended that has a record which those names refused
     */
    PartitionStream(
            TopicPartition partition,
            Progress progress,
            Tidetable cluster,
            Supplier<CompletableFuture<Optional<PartitionState>>> committed,
            LogCheck check,
            NameRule names,
            Runnable onMisnamed,
            ProducerOptions options,
            boolean inEventTime) {
        this.inEventTime = inEventTime;
        this.partition = partition;
        this.progress = progress;
        this.cluster = cluster;
        this.committed = committed;
        this.check = check;
        this.names = names;
        this.onMisnamed = onMisnamed;
        this.options = options;
    }

    /** Takes the next step towards reading, without blocking. Whether the partition may be fetched now. */
    boolean prepare(Consumer<Position> seek, RecordDecoder events) {

        if (producer != null && broken.get()) rewindAfter(RETRY);
        if (producer != null && progress.isHandingOver()) {
            if (progress.hasUncommitted()) return false;
            rewindAfter(Duration.ZERO);
        }
        if (producer != null) return finishJump(events) && !isHeldUp(producer);
        if (System.nanoTime() - resumeNanos < 0) return false;
        if (position == null) position = committed.get();
        if (!position.isDone()) return false;
        CompletableFuture<Optional<PartitionState>> answer = position;
        position = null;
        PartitionState stored = answer.join().orElse(null);
        if (stored == null) {
            stop("stream " + options.stream() + " has been closed for good", RETRY_HOPELESS);
            return false;
        }
        long offset = stored.next().streamOffset();
        sentBytes = 0;
        broken = new AtomicBoolean();
        bulk = progress.resume(offset, stored.backfill(), System.nanoTime());
        producer = cluster.producer((bulk ? options.asBulk() : options).withStream(options.stream(), offset));
        handed = stored;
        check.startFrom(stored.tail());
        names.excuse(stored.fields());
        names.resume(stored.optional());
        seek.accept(stored.next());
        return true;
    }

    private boolean isHeldUp(Producer sender) {
        if (!bulk) return inEventTime && progress.stalled(System.nanoTime());
        long pending = sender.counters().pendingBytes();
        // The cluster sizes its first bulk epochs for a few streams. So a partition has no more under way than it has
        // had committed.
        return pending > Math.max(0, sentBytes - pending)
                || options.pendingBytes() - pending
                        < Math.max(lackedBytes, Math.min(POLL_ROOM_BYTES, options.pendingBytes() / 2));
    }

    /** Null while the partition is not being read. */
    @Nullable
    PartitionState state() {
        return handed;
    }

    /** How far records have been handed over, or null while the partition is not being read. */
    @Nullable
    Position handed() {
        return handed == null ? null : handed.next();
    }

    /**
     * Adds the records to the batch, which then covers every offset before {@code next}. A full batch is sent. The caller must
     * {@link #flush} the rest before it uses the decoder for anything else.
     *
     * @return as {@link #flush} does
     */
    boolean add(List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, OffsetAndMetadata next, RecordDecoder events)
            throws InterruptedException {
        names.expect(records);
        try {
            return addExpected(records, next, events);
        } finally {
            names.expect(List.of());
        }
    }

    private boolean addExpected(
            List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, OffsetAndMetadata next, RecordDecoder events)
            throws InterruptedException {
        int first = 0;
        for (int end = 1; end <= records.size(); end++) {
            ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(end - 1);
            try {
                var _ = events.add(record, names);
            } catch (OversizedRecord e) {
                stopAfter(records.subList(first, end - 1), String.valueOf(e.getMessage()), events);
                return false;
            }
            if (events.batch().sizeBytes() < BATCH_BYTES) continue;
            onDecoded(records.subList(first, end), record.offset() + 1, record.leaderEpoch());
            if (!flush(events)) return false;
            first = end;
        }
        onDecoded(records.subList(first, records.size()), next.offset(), next.leaderEpoch());
        return true;
    }

    private void stopAfter(List<ConsumerRecord<ByteBuffer, ByteBuffer>> added, String why, RecordDecoder events)
            throws InterruptedException {
        if (!added.isEmpty())
            onDecoded(added, added.getLast().offset() + 1, added.getLast().leaderEpoch());
        if (flush(events)) stopAlone(why, RETRY_HOPELESS);
    }

    private void onDecoded(
            List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, long next, Optional<Integer> leaderEpoch) {
        PartitionState before = Objects.requireNonNull(decoded != null ? decoded : handed);
        decoded = before.after(records, before.next().advance(next, leaderEpoch));
        if (!records.isEmpty()) lastDecoded = records.getLast();
    }

    /**
     * Sends what has been added. Waits while too much is uncommitted.
     *
     * @return false if it gave up waiting, so that the records from {@link #handed} on must be fetched again
     */
    boolean flush(RecordDecoder events) throws InterruptedException {
        PartitionState after = decoded;
        ConsumerRecord<?, ?> last = lastDecoded;
        decoded = null;
        lastDecoded = null;
        if (after == null) return true;
        Producer sender = Objects.requireNonNull(producer);
        // The thread never waits for a backfill, since it may have live partitions to read too.
        boolean fits = bulk
                ? sender.hasRoomFor(events.batch())
                : !inEventTime || progress.awaitCommits(() -> sender.hasRoomFor(events.batch()));
        lackedBytes = fits ? 0 : Math.min(2 * events.batch().sizeBytes(), options.pendingBytes());
        if (!fits) {
            events.clear();
            return false;
        }
        if (last != null) check.onRead(after.tail(), last);
        hand(events, after);
        return true;
    }

    /** Goes on elsewhere in the log. The dead letter that says why commits with the move, so exactly once. */
    void jump(PartitionState to, String why, RecordDecoder events) {
        LOG.warn("Kafka source '{}': {}", options.source(), why);
        check.startFrom(to.tail());
        jump = new Jump(to, why);
        var _ = finishJump(events);
    }

    /** Whether no move is left to hand over. */
    private boolean finishJump(RecordDecoder events) {
        if (jump == null) return true;
        events.addGap(jump.why);
        if ((inEventTime || bulk) && producer != null && !producer.hasRoomFor(events.batch())) {
            events.clear();
            return false;
        }
        hand(events, jump.to);
        jump = null;
        return true;
    }

    private void hand(RecordDecoder events, PartitionState after) {
        long to = after.next().streamOffset();
        if (producer != null && to > producer.nextOffset()) {
            AtomicBoolean flag = broken;
            boolean misnamed = names.takeRefused();
            CompletableFuture<Long> sent = producer.send(
                    events.batch(),
                    to,
                    after.with(progress.history()).with(names.state()).toStreamState());
            handed = after;
            sentBytes += events.batch().sizeBytes();
            progress.onHanded(to, System.nanoTime());
            var _ = sent.whenComplete((epoch, failure) -> {
                if (misnamed) onMisnamed.run();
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
        if ((inEventTime || bulk) && producer != null && progress.hasUncommitted()) report(why);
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

    /** @param answeredNanos when the leader last answered the consumer, if that is known */
    void onCaughtUp(OptionalLong answeredNanos) {
        problem = null;
        answeredNanos.ifPresent(progress::onCaughtUp);
    }

    void rewindAfter(Duration pause) {
        if (producer != null) producer.abort();
        producer = null;
        handed = null;
        decoded = null;
        lastDecoded = null;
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
