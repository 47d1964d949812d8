package io.tidetable.kafka;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Partitioning;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic as Kafka describes it now. Its streams are named by its id too, since the offsets of a topic that was deleted and
 * made again have nothing to do with the old ones.
 *
 * @param attempt which reading of this id it is, from 1; see {@link Starter}
 */
record Topic(String name, String id, int partitions, int attempt) {
    private static final int NAME_CHARS_IN_STREAM = 200;
    private static final String NAME_TAG = "#name:";

    Topic(String name, String id, int partitions) {
        this(name, id, partitions, 1);
    }

    Topic attempt(int number) {
        return new Topic(name, id, partitions, number);
    }

    Topic next() {
        return attempt(attempt + 1);
    }

    Topic withReading(String reading) {
        String[] parts = reading.split("\\.", 2);
        return new Topic(name, parts[0], partitions, parts.length == 1 ? 1 : Integer.parseInt(parts[1]));
    }

    /** What an operator calls this reading. Kafka's ids have no dots. */
    String reading() {
        return attempt == 1 ? id : id + "." + attempt;
    }

    String stream(int partition) {
        return startStream() + ":" + partition;
    }

    /** See {@link MarkStream}. */
    String markStream(int partition) {
        return startStream() + "#" + partition + ":mark";
    }

    /** See {@link EpochHistory}. */
    String historyStream(int partition) {
        return startStream() + "#" + partition + ":past";
    }

    /** See {@link ReadDates}. */
    String datedFromStream(int partition) {
        return startStream() + "#" + partition + ":from";
    }

    /** See {@link ReadDates}. */
    String newestSecondStream(int partition) {
        return startStream() + "#" + partition + ":date";
    }

    /** A stream with no events, whose offset is the reading's state. */
    String startStream() {
        return namePrefix() + reading();
    }

    /** Of the streams of every topic that has had this name. */
    String namePrefix() {
        return Catalog.KAFKA_STREAM_PREFIX + name.substring(0, Math.min(name.length(), NAME_CHARS_IN_STREAM)) + ":";
    }

    /** Whether other topics may have the same {@link #namePrefix}. */
    boolean sharesPrefix() {
        return name.length() >= NAME_CHARS_IN_STREAM;
    }

    /** A stream with no events, which says whose id this is among the topics that {@link #sharesPrefix share a prefix}. */
    String nameStream() {
        return namePrefix() + id + NAME_TAG + nameHash();
    }

    /** Those of the streams that are of a topic with this whole name. */
    List<String> ofThisName(Collection<String> streams) {
        List<String> others = streams.stream()
                .filter(stream -> stream.contains(NAME_TAG) && !stream.endsWith(NAME_TAG + nameHash()))
                .map(stream -> stream.substring(0, stream.indexOf(NAME_TAG)))
                .toList();
        return streams.stream()
                .filter(stream ->
                        stream.startsWith(namePrefix()) && others.stream().noneMatch(stream::startsWith))
                .toList();
    }

    private String nameHash() {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return Long.toHexString(Partitioning.hash(bytes, 0, bytes.length));
    }

    /** For a stream under {@link #namePrefix}. */
    boolean isStartStream(String stream) {
        return stream.indexOf(':', namePrefix().length()) < 0;
    }

    boolean owns(String stream) {
        return stream.equals(startStream())
                || stream.startsWith(startStream() + ":")
                || stream.startsWith(startStream() + "#");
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
