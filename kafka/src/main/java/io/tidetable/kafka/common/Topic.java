package io.tidetable.kafka.common;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * A topic as Kafka describes it now. Its streams are named by its id too, since the offsets of a topic that was deleted and
 * made again have nothing to do with the old ones.
 *
 * @param attempt which reading of this id it is, from 1; see {@code Starter}
 */
public record Topic(String name, String id, int partitions, int attempt) {
    private static final int NAME_CHARS_IN_STREAM = 200;
    private static final Pattern START_STREAM = Pattern.compile(Catalog.KAFKA_STREAM_PREFIX + "[^:/]+:[^:]*");

    public Topic(String name, String id, int partitions) {
        this(name, id, partitions, 1);
    }

    public Topic attempt(int number) {
        return new Topic(name, id, partitions, number);
    }

    public Topic next() {
        return attempt(attempt + 1);
    }

    public Topic withReading(String reading) {
        String[] parts = reading.split("\\.", 2);
        return new Topic(name, parts[0], partitions, parts.length == 1 ? 1 : Integer.parseInt(parts[1]));
    }

    /** What an operator calls this reading. Kafka's ids have no dots. */
    public String reading() {
        return attempt == 1 ? id : id + "." + attempt;
    }

    public String stream(int partition) {
        return startStream() + ":" + partition;
    }

    /** A stream with no events, which has the {@link ReadingState}. */
    public String startStream() {
        return namePrefix() + reading();
    }

    /** Whether that is the {@link #startStream} of any topic. */
    static boolean isStartStream(String stream) {
        return START_STREAM.matcher(stream).matches();
    }

    /** Of the streams of every topic that has had this name. Topics with long names may share it. */
    public String namePrefix() {
        return Catalog.KAFKA_STREAM_PREFIX + name.substring(0, Math.min(name.length(), NAME_CHARS_IN_STREAM)) + ":";
    }

    /** The start streams, among those, of the readings that topics with this name have had. */
    public List<Reply.StreamOffset> readingsAmong(Collection<Reply.StreamOffset> streams) {
        return streams.stream()
                .filter(at -> at.stream().startsWith(namePrefix()) && isStartStream(at.stream()))
                .filter(at -> ReadingState.of(at)
                        .filter(state -> state.topic().equals(name))
                        .isPresent())
                .toList();
    }

    public List<TopicPartition> all() {
        return IntStream.range(0, partitions)
                .mapToObj(partition -> new TopicPartition(name, partition))
                .toList();
    }
}
