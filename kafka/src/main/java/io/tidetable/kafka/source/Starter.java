package io.tidetable.kafka.source;

import io.tidetable.client.ConflictException;
import io.tidetable.client.EventBatch;
import io.tidetable.client.Tidetable;
import io.tidetable.kafka.common.ReadingState;
import io.tidetable.kafka.common.Start;
import io.tidetable.kafka.common.StreamStates;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.log.Position;
import io.tidetable.kafka.upgrade.ReleasedMarks;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.StreamState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Starts and ends the readings of a topic. Each has a {@link ReadingState}:
 *
 * <pre>
 * new -> started      every partition has been moved to its start
 * started -> ended    another reading of this name is started, or Kafka's log has gone back to a point that it cannot name
 * </pre>
 *
 * Only the first reading of a name starts by itself. Any other may hold records that have been applied, as a mirror does, so
 * it waits until {@code start} names it.
 */
record Starter(Feed.Task task, Tidetable cluster) {

    /** The topic's first reading that has not ended, or the one after it if an operator has asked for that. */
    Topic current(Topic described) throws ExecutionException, InterruptedException {
        Topic topic = described;
        while (ReadingState.of(startStream(topic)).filter(ReadingState::ended).isPresent()) topic = topic.next();
        boolean rewound = topic.next().reading().equals(task.settings().startFor())
                && ReadingState.isUnderWay(startStream(topic));
        return rewound ? topic.next() : topic;
    }

    /** Ends the readings whose place another source has taken while this one did not read the topic. Call before the first reading. */
    void endReplaced(Topic named) throws ExecutionException, InterruptedException {
        FormerReadings former = task.formerReadings();
        for (Reply.StreamOffset reading : named.readingsAmong(former.streams()))
            if (reading.source() == task.settings().sourceNumber() && former.isReplaced(named, reading)) {
                end(reading);
                if (ReadingState.isUnderWay(task.position(reading.stream()).get()))
                    throw new IllegalStateException("an earlier reading is being ended");
            }
    }

    /**
     * Whether the reading has started. The node that reads partition 0 starts it.
     *
     * @throws IllegalStateException if it waits for an operator
     */
    boolean start(Topic topic, boolean readsFirstPartition, Brokers brokers)
            throws ExecutionException, InterruptedException {
        Reply.StreamOffset own = startStream(topic);
        if (own.nextOffset() == 0 && readsFirstPartition)
            own = cluster.stream(task.settings().source().name(), topic.startStream())
                    .get();
        if (own.nextOffset() == Request.Produce.CLOSED)
            throw new IllegalStateException("its streams have been closed for good");
        if (own.nextOffset() != 0 || !readsFirstPartition) return ReadingState.isUnderWay(own);
        Map<String, Reply.StreamOffset> streams =
                task.streams(topic.namePrefix()).get();
        streams.remove(topic.startStream());
        List<Reply.StreamOffset> earlier = topic.readingsAmong(streams.values());
        FormerReadings former = task.formerReadings();
        if (!former.of(topic).isEmpty()
                && !topic.reading().equals(task.settings().startFor()))
            throw new IllegalStateException(
                    former.describe(topic) + ". " + task.settings().startAdvice(topic));
        boolean startIsSpent = earlier.isEmpty() && namesAnotherTopicsReading(topic);
        if (!startIsSpent) requireConsent(topic, earlier, streams);
        Map<TopicPartition, Position> starts = brokers.starts(
                topic, startIsSpent ? new Start.Earliest() : task.settings().start());
        // Going back to an earlier topic would apply again what this one has brought meanwhile.
        for (Reply.StreamOffset reading : earlier) end(reading);
        if (topic.attempt() > 1) fence(topic.attempt(topic.attempt() - 1));
        commit(
                topic,
                starts,
                task.settings().backfills(earlier.isEmpty())
                        ? brokers.offsets(topic.all(), OffsetSpec.latest())
                        : Map.of());
        set(
                new Reply.StreamOffset(task.settings().sourceNumber(), topic.startStream(), 0),
                ReadingState.started(topic.name(), former.of(topic)));
        return true;
    }

    /** Moves an ended reading's streams past the batches that are still on their way, which would land among the next reading's. */
    private void fence(Topic ended) throws ExecutionException, InterruptedException {
        List<CompletableFuture<?>> moves = new ArrayList<>();
        task.streams(ended.startStream() + ":").get().forEach((stream, position) -> {
            long offset = position.nextOffset();
            if (offset == Request.Produce.CLOSED) return;
            Position at = Position.of(offset);
            moves.add(move(
                    ended, stream, offset, new Position(at.leaderEpoch() + 1, at.offset()), Backfill.History.NONE));
        });
        // If such a batch comes first, this fails, and the start is tried again.
        for (CompletableFuture<?> move : moves) move.get();
    }

    /** A rewind leaves such a start behind. It says nothing about a topic that is added later. */
    private boolean namesAnotherTopicsReading(Topic topic) throws ExecutionException, InterruptedException {
        String meantFor = task.settings().startFor();
        if (meantFor == null) return false;
        String id = meantFor.split("\\.", 2)[0];
        return !id.equals(topic.id())
                && task.streams(Catalog.KAFKA_STREAM_PREFIX).get().keySet().stream()
                        .anyMatch(stream -> stream.endsWith(":" + id));
    }

    /** Parameters carry over, so a start that does not name this reading was meant for another. */
    private void requireConsent(
            Topic topic, List<Reply.StreamOffset> earlier, Map<String, Reply.StreamOffset> streams) {
        boolean nameIsKnown = !earlier.isEmpty();
        String meantFor = task.settings().startFor();
        if (meantFor == null ? !nameIsKnown : meantFor.equals(topic.reading())) return;
        String why = !nameIsKnown
                ? "start names another topic's id"
                : topic.attempt() > 1
                        ? "Kafka has lost records, or another topic of this name was read since, so the committed offsets no longer hold"
                        : "it has a new id, as a mirror or a topic that was made again has, and its records may have been applied";
        throw new IllegalStateException(
                why + ". " + task.settings().startAdvice(topic) + lastOffsets(topic, earlier, streams));
    }

    /** Where the reading before this one stands, in the form that {@code start} takes. */
    private static String lastOffsets(
            Topic topic, List<Reply.StreamOffset> earlier, Map<String, Reply.StreamOffset> streams) {
        String last = earlier.stream()
                .filter(ReadingState::isUnderWay)
                .map(Reply.StreamOffset::stream)
                .findFirst()
                .orElse(topic.attempt(topic.attempt() - 1).startStream());
        String offsets = FormerReadings.offsetsOf(last, streams.values());
        return offsets.isEmpty() ? "" : ". The last reading stands at " + offsets;
    }

    /**
     * Done once for a reading, so that a restart never skips to a later "latest", and a later partition is read whole.
     *
     * @param ends where the history ends, in the partitions that are backfilled
     */
    private void commit(Topic topic, Map<TopicPartition, Position> starts, Map<TopicPartition, Position> ends)
            throws ExecutionException, InterruptedException {
        List<CompletableFuture<?>> sends = new ArrayList<>();
        starts.forEach((partition, at) -> sends.add(move(
                topic,
                topic.stream(partition.partition()),
                0,
                at,
                new Backfill.History(
                        at.offset(), ends.getOrDefault(partition, at).offset()))));
        for (CompletableFuture<?> send : sends) {
            try {
                send.get();
            } catch (ExecutionException e) {
                // A conflict means that an earlier try got this far, and its choice stands.
                if (!(e.getCause() instanceof ConflictException)) throw e;
            }
        }
    }

    /** Stops the reading on every node, and through restarts. */
    void end(Topic topic) throws ExecutionException, InterruptedException {
        end(startStream(topic));
    }

    private void end(Reply.StreamOffset reading) throws ExecutionException, InterruptedException {
        if (ReadingState.isUnderWay(reading))
            set(reading, ReadingState.of(reading).orElseThrow().afterItsEnd());
    }

    private void set(Reply.StreamOffset reading, StreamState state) throws ExecutionException, InterruptedException {
        if (!StreamStates.replace(
                        cluster,
                        reading,
                        state,
                        new EventBatch(task.settings().format().schema()))
                .get()) throw new IllegalStateException("another node has just started or ended the reading");
    }

    private Reply.StreamOffset startStream(Topic topic) throws ExecutionException, InterruptedException {
        return task.position(topic.startStream()).get();
    }

    /** Puts a partition's stream at that place, with nothing read yet. */
    private CompletableFuture<?> move(Topic topic, String stream, long from, Position to, Backfill.History history) {
        if (to.streamOffset() == from) return CompletableFuture.completedFuture(from);
        StreamState state = PartitionState.begin(topic.id(), to, false, ReleasedMarks.NONE)
                .with(history)
                .toStreamState();
        return cluster.send(
                stream,
                from,
                to.streamOffset(),
                new EventBatch(task.settings().format().schema()),
                state);
    }
}
