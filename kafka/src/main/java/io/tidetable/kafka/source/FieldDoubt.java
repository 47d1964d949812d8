package io.tidetable.kafka.source;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record that waits in Kafka, because {@link FieldWatch} takes some of its fields for misnamed. The doubt about a field passes if
 * the field goes on arriving after each name that may have replaced it has first come. Any thread.
 */
final class FieldDoubt {
    /** @param strangers the record's names that may have replaced the field */
    record Sign(List<String> strangers, boolean isOtherSpelling) {}

    record Place(int partition, long offset, long timestamp) {
        static Place of(ConsumerRecord<?, ?> record) {
            return new Place(record.partition(), record.offset(), record.timestamp());
        }

        boolean isAtOrAfter(Place other) {
            return partition == other.partition ? offset >= other.offset : timestamp > other.timestamp;
        }
    }

    /** Another record of the topic. */
    record Witness(Place place, BitSet lacking, Set<String> unread) {
        static List<Witness> among(SourceSettings settings, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records) {
            List<Witness> found = new ArrayList<>();
            var decoder = new RecordDecoder(
                    settings.format(), new FieldCensus(settings.source().fields()));
            for (var each : records) {
                decoder.add(
                        each,
                        (record, shape) -> found.add(new Witness(
                                Place.of(record), (BitSet) shape.lacking().clone(), Set.copyOf(shape.unread()))));
                decoder.clear();
            }
            return found;
        }
    }

    final Place place;

    private final SourceSettings settings;
    private final BitSet fields = new BitSet();
    private final Map<Integer, Sign> open;
    private volatile boolean passed;
    private volatile @Nullable String problem;

    /** @param signs by the fields' numbers */
    FieldDoubt(SourceSettings settings, Place place, Map<Integer, Sign> signs) {
        this.settings = settings;
        this.place = place;
        open = signs;
        signs.keySet().forEach(fields::set);
    }

    BitSet fields() {
        return fields;
    }

    boolean hasPassed() {
        return passed;
    }

    /** Null until the doubt has outlasted a look at the topic. */
    @Nullable
    String problem() {
        return passed ? null : problem;
    }

    /** @param lacked the fields that are known to be optional in other partitions */
    synchronized void excuse(BitSet lacked) {
        open.entrySet().removeIf(each -> lacked.get(each.getKey()) && !each.getValue().isOtherSpelling);
        passed = open.isEmpty();
    }

    synchronized void weigh(List<Witness> witnesses) {
        open.entrySet()
                .removeIf(each ->
                        each.getValue().strangers.stream().allMatch(name -> outlasts(each.getKey(), name, witnesses)));
        List<String> lacking = open.keySet().stream()
                .map(field -> settings.source().fields().get(field).name())
                .toList();
        List<String> strangers = open.values().stream()
                .flatMap(sign -> sign.strangers.stream())
                .distinct()
                .sorted()
                .toList();
        problem =
                "topic %s, partition %d waits at offset %d: the records from there on lack the fields %s, and the job does not read their %s. %s"
                        .formatted(
                                settings.topic(),
                                place.partition,
                                place.offset,
                                FieldCensus.some(lacking),
                                FieldCensus.some(strangers),
                                settings.misnamedAdvice(lacking));
        passed = open.isEmpty();
    }

    private boolean outlasts(int field, String name, List<Witness> witnesses) {
        List<Place> ofName = Stream.concat(
                        Stream.of(place),
                        witnesses.stream()
                                .filter(each -> each.unread.contains(name))
                                .map(Witness::place))
                .toList();
        return witnesses.stream()
                .anyMatch(each -> !each.lacking.get(field) && ofName.stream().anyMatch(each.place::isAtOrAfter));
    }
}
