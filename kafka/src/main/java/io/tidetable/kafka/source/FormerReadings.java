package io.tidetable.kafka.source;

import io.tidetable.kafka.common.ReadingState;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.common.Topic;
import io.tidetable.kafka.log.Position;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.Reply;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The readings of sources that no longer read a topic. A source may have been renamed, so what they read may be in the tables
 * that a present source fills.
 *
 * @param names of those sources, by number
 * @param streams the job's Kafka streams
 */
record FormerReadings(Map<Integer, String> names, List<Reply.StreamOffset> streams) {
    /** @param all the job's Kafka sources */
    static Map<Integer, String> sourcesWithout(String topic, Catalog catalog, List<SourceSettings> all) {
        Map<Integer, String> names = new HashMap<>();
        for (Catalog.Source source : catalog.sources())
            if (!source.live() || !Catalog.isBuiltIn(source.name()))
                names.put(catalog.sourceIndex(source.name()), source.name());
        for (SourceSettings reader : all) if (reader.topic().equals(topic)) names.remove(reader.sourceNumber());
        return names;
    }

    /** Their start streams for topics of that name, unless a later reading has taken their place. */
    List<Reply.StreamOffset> of(Topic topic) {
        return topic.readingsAmong(streams).stream()
                .filter(reading -> names.containsKey(reading.source())
                        && ReadingState.isUnderWay(reading)
                        && !isReplaced(topic, reading))
                .toList();
    }

    /** Whether another source's reading has taken the place of that one. */
    boolean isReplaced(Topic topic, Reply.StreamOffset reading) {
        return topic.readingsAmong(streams).stream()
                .flatMap(other -> ReadingState.of(other).stream())
                .anyMatch(other -> other.replaces(reading));
    }

    /** Names the sources, and where each stopped. */
    String describe(Topic topic) {
        return of(topic).stream()
                .map(reading -> "the former source '%s' has applied the records up to %s"
                        .formatted(
                                names.get(reading.source()),
                                offsetsOf(
                                        reading.stream(),
                                        streams.stream()
                                                .filter(at -> at.source() == reading.source())
                                                .toList())))
                .collect(Collectors.joining(", and "));
    }

    /** Where the reading with that start stream stands, in the form that {@code start} takes. */
    static String offsetsOf(String startStream, Collection<Reply.StreamOffset> ofItsSource) {
        return ofItsSource.stream()
                .filter(at -> at.stream().startsWith(startStream + ":"))
                .map(at -> at.stream().substring(startStream.length() + 1) + ":" + Position.offsetIn(at.nextOffset()))
                .collect(Collectors.joining(","));
    }
}
