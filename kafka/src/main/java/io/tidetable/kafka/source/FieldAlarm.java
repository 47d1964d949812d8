package io.tidetable.kafka.source;

import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tells when a field may have been renamed: from a record that lacks it and has an unread name, until the field comes again. A name is
 * harmless once the field has outlasted it in any partition, unless the field stays away for far longer than ever before.
 *
 * @param topic the histories of all of the topic's partitions
 */
record FieldAlarm(SourceSettings settings, List<FieldHistory> topic) {
    /** @param unread the names that this node has seen, since a history has only their hashes */
    Optional<String> problem(int partition, FieldHistory history, List<String> unread) {
        List<FieldHistory.Absence> suspects = history.absences().stream()
                .filter(absence ->
                        absence.isLong() || (absence.strangers() != 0 && !isOutlastedElsewhere(history, absence)))
                .toList();
        if (suspects.isEmpty()) return Optional.empty();
        List<String> fields = suspects.stream()
                .map(absence -> settings.source().fields().get(absence.field()).name())
                .toList();
        List<String> strangers = unread.stream()
                .filter(name -> suspects.stream()
                        .anyMatch(absence ->
                                absence.isLong() || strangers(history, absence).contains(FieldHistory.hash(name))))
                .toList();
        return Optional.of(
                "in topic %s, partition %d, the records from offset %d on lack the fields %s, and have names that the job does not read%s. %s"
                        .formatted(
                                settings.topic(),
                                partition,
                                suspects.stream()
                                        .mapToLong(FieldHistory.Absence::fromOffset)
                                        .min()
                                        .orElseThrow(),
                                FieldCensus.some(fields),
                                strangers.isEmpty() ? "" : ": " + FieldCensus.some(strangers),
                                settings.missing().misnamedAdvice(fields, strangers)));
    }

    private boolean isOutlastedElsewhere(FieldHistory history, FieldHistory.Absence absence) {
        List<Integer> strangers = strangers(history, absence);
        return !strangers.isEmpty()
                && strangers.stream()
                        .allMatch(name -> topic.stream().anyMatch(other -> other.hasOutlasted(absence.field(), name)));
    }

    private static List<Integer> strangers(FieldHistory history, FieldHistory.Absence absence) {
        return IntStream.range(0, history.names().size())
                .filter(place -> (absence.strangers() & FieldHistory.bitOf(place, history.firstNames())) != 0)
                .mapToObj(history.names()::get)
                .toList();
    }
}
