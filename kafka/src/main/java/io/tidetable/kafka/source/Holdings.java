package io.tidetable.kafka.source;

import io.tidetable.kafka.common.Deal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * This node's share of one reading of a topic, in two lots: its own partitions, and those that it has borrowed. Each lot has an
 * {@link Assignment} of its own, so a new {@link Deal} restarts only the readers of a lot that it changes. Any thread.
 */
final class Holdings {
    private List<Map<TopicPartition, Progress>> lots = List.of();
    private volatile Map<TopicPartition, Progress> partitions = Map.of();

    /** By lot. A lot that has left is here until {@link #read} closes its readers. Only the feed's thread replaces it. */
    private volatile Map<Map<TopicPartition, Progress>, Assignment> assignments = Map.of();

    /** The partitions count for this node's lag at once, though their readers start later. */
    synchronized void take(Deal.Share share, Supplier<Progress> unknown) {
        List<Map<TopicPartition, Progress>> next = new ArrayList<>();
        for (List<TopicPartition> lot : List.of(share.own(), share.borrowed())) {
            if (lot.isEmpty()) continue;
            next.add(lots.stream()
                    .filter(held -> held.keySet().equals(Set.copyOf(lot)))
                    .findFirst()
                    .orElseGet(() -> {
                        Map<TopicPartition, Progress> fresh = new LinkedHashMap<>();
                        lot.forEach(partition -> fresh.put(partition, unknown.get()));
                        return fresh;
                    }));
        }
        if (next.equals(lots)) return;
        lots = next;
        Map<TopicPartition, Progress> all = new LinkedHashMap<>();
        lots.forEach(all::putAll);
        partitions = all;
    }

    /** The same object for as long as it holds. */
    Map<TopicPartition, Progress> partitions() {
        return partitions;
    }

    private synchronized List<Map<TopicPartition, Progress>> lots() {
        return lots;
    }

    /** Whether each lot has its readers, and no other has. */
    boolean isRead() {
        return assignments.keySet().equals(Set.copyOf(lots()));
    }

    /** Stops the readers of the lots that have left, and starts those of new lots. */
    void read(Function<Map<TopicPartition, Progress>, Assignment> start) {
        List<Map<TopicPartition, Progress>> wanted = lots();
        keepOnly(wanted);
        for (Map<TopicPartition, Progress> lot : wanted) {
            Map<Map<TopicPartition, Progress>, Assignment> next = new LinkedHashMap<>(assignments);
            next.computeIfAbsent(lot, start);
            assignments = next;
        }
    }

    void stopReading() {
        keepOnly(List.of());
    }

    private void keepOnly(List<Map<TopicPartition, Progress>> wanted) {
        Map<Map<TopicPartition, Progress>, Assignment> kept = new LinkedHashMap<>();
        assignments.forEach((lot, assignment) -> {
            if (wanted.contains(lot)) kept.put(lot, assignment);
            else assignment.close();
        });
        assignments = kept;
    }

    Stream<Assignment> assignments() {
        return assignments.values().stream();
    }
}
