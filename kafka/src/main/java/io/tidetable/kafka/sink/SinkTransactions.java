package io.tidetable.kafka.sink;

import io.tidetable.client.OutputCursor;
import io.tidetable.client.OutputRecord;
import io.tidetable.client.json.JsonText;
import io.tidetable.kafka.common.SinkSettings;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/** Writes each page as one transaction, which also commits the page's cursor as a consumer group's offset. */
record SinkTransactions(
        SinkSettings settings,
        Producer<byte[], byte[]> producer,
        ConsumerGroupMetadata group,
        Optional<PredecessorGroup> predecessor) {
    /**
     * That of the sink that was backed up. Its cursor for this sink's topic moves with the inherited records, so that another restore of the same
     * backup does not write them again.
     *
     * @param restoredFrom as in that sink's {@link SinkProgress}
     * @param firstOwn before this cluster's first record
     */
    record PredecessorGroup(ConsumerGroupMetadata group, long restoredFrom, OutputCursor firstOwn) {
        private OffsetAndMetadata offsetAt(OutputCursor cursor, SinkProgress own) {
            return own.movedTo(cursor, restoredFrom).handedTo(firstOwn.cluster());
        }
    }

    /** A record that failed, and its place among those of its transaction. */
    record Refusal(int index, Exception cause) {}

    private static final Duration MIN_PROOF = Duration.ofMillis(500), MAX_PROOF = Duration.ofSeconds(5);
    private static final String EPOCH_HEADER = "tidetable-epoch";

    /** Commits the records together with the place after them, or else says which of them the brokers refuse. */
    Optional<Refusal> write(List<OutputRecord> records, SinkProgress after) {
        var failure = new AtomicReference<@Nullable Refusal>();
        try {
            producer.beginTransaction();
            send(records, failure);
            if (!records.isEmpty())
                predecessor
                        .filter(_ -> isInherited(after.cursor()))
                        .ifPresent(old -> offer(old.offsetAt(after.cursor(), after), old.group));
            commit(after);
            return Optional.empty();
        } catch (KafkaException e) {
            // The send that spoilt the transaction may not have called back yet.
            if (isRefusal(Objects.requireNonNullElse(e.getCause(), e))) producer.flush();
            Refusal first = failure.get();
            if (first == null || !isRefusal(first.cause())) throw e;
            producer.abortTransaction();
            return Optional.of(first);
        }
    }

    /**
     * If the sink is about to write past the backup's records, says so in the predecessor's group. Another restore of the same backup then sees
     * that the topic has records which it may make again.
     *
     * @return whether there is nothing more to tell that group
     */
    boolean leaveBackup(SinkProgress to) {
        PredecessorGroup old = predecessor.orElse(null);
        if (old == null || isInherited(to.cursor())) return old == null;
        try {
            producer.beginTransaction();
            offer(old.offsetAt(old.firstOwn, to), old.group);
            producer.commitTransaction();
        } catch (GroupAuthorizationException e) {
            // A sink that has begun need not keep the right to that group.
            producer.abortTransaction();
        }
        return true;
    }

    /** Whether the cursor is in a backup's records. */
    boolean isInherited(OutputCursor cursor) {
        return predecessor
                .filter(old -> cursor.cluster() != 0 && cursor.cluster() != old.firstOwn.cluster())
                .isPresent();
    }

    private static boolean isRefusal(Throwable failure) {
        return failure instanceof RecordTooLargeException || failure instanceof InvalidRecordException;
    }

    /** A send that fails makes the commit fail. Only the first failure says which record is at fault. */
    private void send(List<OutputRecord> records, AtomicReference<@Nullable Refusal> failure) {
        long epoch = 0;
        List<Header> headers = List.of();
        for (int i = 0; i < records.size(); i++) {
            OutputRecord record = records.get(i);
            if (record.epoch() != epoch) {
                epoch = record.epoch();
                headers = List.of(
                        new RecordHeader(EPOCH_HEADER, Long.toString(epoch).getBytes(StandardCharsets.US_ASCII)));
            }
            byte[] value = new JsonText(256).record(record).toBytes();
            int index = i;
            var _ = producer.send(
                    new ProducerRecord<>(settings.topic(), null, record.keyBytes(), value, headers), (_, cause) -> {
                        if (cause != null) failure.compareAndSet(null, new Refusal(index, cause));
                    });
        }
    }

    /**
     * A broker that is cut off from Kafka's controller goes on answering as the group's coordinator, with an old cursor. Only the
     * real coordinator learns of an open transaction's offset, and holds back its answers for as long as that is open.
     */
    void requireRealCoordinator(Consumer<?, ?> consumer) {
        Set<TopicPartition> bookmark = Set.of(SinkSettings.bookmark(settings.topic()));
        long beganNanos = System.nanoTime();
        consumer.committed(bookmark);
        // That call also had to find the coordinator and to connect, so an answer takes well under this.
        Duration answerTime =
                Duration.ofNanos(Math.clamp(System.nanoTime() - beganNanos, MIN_PROOF.toNanos(), MAX_PROOF.toNanos()));
        whileCursorIsPending(() -> {
            try {
                consumer.committed(bookmark, answerTime);
            } catch (TimeoutException e) {
                return;
            }
            throw new IllegalStateException(
                    "the broker that keeps the sink's cursor is cut off from the other brokers");
        });
    }

    /** Runs that in a transaction which offers the group an offset, and is then aborted. */
    private void whileCursorIsPending(Runnable action) {
        producer.beginTransaction();
        try {
            offer(SinkProgress.at(OutputCursor.oldest(), 0).toOffset(), group);
        } catch (TimeoutException | ProducerFencedException | InterruptException e) {
            throw e;
        } catch (KafkaException e) {
            // Kafka's client gives no type to a missing right here, and its words suggest the right to write.
            throw new IllegalStateException("its cursor cannot be committed: " + settings.explain(e)
                    + " For that the account needs the rights to read the topic and the group " + group.groupId());
        }
        try {
            action.run();
        } finally {
            producer.abortTransaction();
        }
    }

    /** Saves a place without any records. */
    SinkProgress save(SinkProgress place) {
        producer.beginTransaction();
        return commit(place);
    }

    /** With the producer and the group of a sink that is being stopped. */
    void saveOffset(OffsetAndMetadata offset) {
        producer.beginTransaction();
        offer(offset, group);
        producer.commitTransaction();
    }

    private void offer(OffsetAndMetadata place, ConsumerGroupMetadata to) {
        producer.sendOffsetsToTransaction(Map.of(SinkSettings.bookmark(settings.topic()), place), to);
    }

    private SinkProgress commit(SinkProgress next) {
        offer(next.toOffset(), group);
        producer.commitTransaction();
        return next;
    }
}
