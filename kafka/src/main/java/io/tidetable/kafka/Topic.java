package io.tidetable.kafka;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic as Kafka describes it now. Its streams are named by its id too, since the offsets of a topic that was deleted and
 * made again have nothing to do with the old ones.
 */
record Topic(String name, String id, int partitions) {
    private static final int NAME_CHARS_IN_STREAM = 200;

    String stream(int partition) {
        return startStream() + ":" + partition;
    }

    /** A stream with no events, at offset 1 once every partition has been moved to its start. */
    String startStream() {
        return "kafka:" + name.substring(0, Math.min(name.length(), NAME_CHARS_IN_STREAM)) + ":" + id;
    }

    List<TopicPartition> all() {
        return IntStream.range(0, partitions)
                .mapToObj(partition -> new TopicPartition(name, partition))
                .toList();
    }

    /** Dealt out in turn, from a node that depends on the name so that small topics do not all land on the first. */
    List<TopicPartition> share(List<String> nodes, String node) {
        int first = Math.floorMod(name.hashCode(), Math.max(1, nodes.size()));
        int place = nodes.indexOf(node);
        return all().stream()
                .filter(each -> place >= 0 && (first + each.partition()) % nodes.size() == place)
                .toList();
    }
}
