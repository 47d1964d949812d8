package io.tidetable.kafka.common;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Which node reads which partitions of a topic. They are dealt out in turn to the roster. The partitions of a node that is away are
 * lent to the others, so its absence and its return disturb no other partition's reader.
 *
 * @param readers the nodes of the roster that read now
 */
public record Deal(List<String> roster, List<String> readers) {
    public record Share(List<TopicPartition> own, List<TopicPartition> borrowed) {
        public int size() {
            return own.size() + borrowed.size();
        }

        public boolean hasFirstPartition() {
            return startsAtZero(own) || startsAtZero(borrowed);
        }

        private static boolean startsAtZero(List<TopicPartition> partitions) {
            return !partitions.isEmpty() && partitions.getFirst().partition() == 0;
        }
    }

    public Share shareOf(String node, Topic topic) {
        if (!readers.contains(node)) return new Share(List.of(), List.of());
        // Turns start at a node that depends on the name, so that small topics do not all land on the first.
        List<String> turns = new ArrayList<>(roster);
        Collections.rotate(turns, -Math.floorMod(topic.name().hashCode(), turns.size()));
        Map<String, Share> shares = new LinkedHashMap<>();
        for (String each : turns)
            if (readers.contains(each)) shares.put(each, new Share(new ArrayList<>(), new ArrayList<>()));
        List<TopicPartition> lent = new ArrayList<>();
        for (TopicPartition partition : topic.all()) {
            Share home = shares.get(turns.get(partition.partition() % turns.size()));
            (home == null ? lent : home.own).add(partition);
        }
        for (TopicPartition partition : lent)
            Collections.min(shares.values(), Comparator.comparingInt(Share::size))
                    .borrowed
                    .add(partition);
        return shares.getOrDefault(node, new Share(List.of(), List.of()));
    }
}
