package io.tidetable.kafka.source;

import io.tidetable.kafka.log.Position;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/** One question for the ends of some partitions. It is on its way from the start, and its answer counts only if it is awaited. */
final class EndsProbe {
    private record Answer(Map<TopicPartition, Position> written, Map<TopicPartition, Position> ends, long askedNanos) {}

    private final Brokers brokers;
    private final Map<TopicPartition, Progress> partitions;
    private final FutureTask<Answer> answer;

    EndsProbe(Brokers brokers, Map<TopicPartition, Progress> partitions, boolean inEventTime) {
        this.brokers = brokers;
        this.partitions = partitions;
        answer = new FutureTask<>(() -> {
            Map<TopicPartition, Position> written = inEventTime ? brokers.writtenEnds(partitions.keySet()) : Map.of();
            long askedNanos = System.nanoTime();
            return new Answer(written, brokers.offsets(partitions.keySet(), OffsetSpec.latest()), askedNanos);
        });
        if (!partitions.isEmpty()) Thread.startVirtualThread(answer);
    }

    /** Whether it asked this very client about this very reading of the partitions. */
    @SuppressWarnings("ReferenceEquality")
    boolean isOf(Brokers client, Map<TopicPartition, Progress> reading) {
        return brokers == client && partitions == reading;
    }

    /** Tells each partition's progress of the answer. */
    void await() throws ExecutionException, InterruptedException {
        if (partitions.isEmpty()) return;
        Answer found;
        try {
            found = answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof ExecutionException kafkas ? kafkas : e;
        }
        found.ends.forEach((partition, end) -> {
            progress(partition).onEnd(end.offset(), found.askedNanos);
            progress(partition).onHeard(System.nanoTime());
        });
        found.written.forEach((partition, end) -> progress(partition).onWritten(end.offset()));
    }

    private Progress progress(TopicPartition partition) {
        return Objects.requireNonNull(partitions.get(partition));
    }
}
