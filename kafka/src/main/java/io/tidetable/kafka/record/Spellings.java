package io.tidetable.kafka.record;

import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.catalog.Rename;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Makes a dead letter of a record that spells a field in another way, such as unitPrice for unit_price, or that has only the name
 * which the field may have had before a deploy. One thread.
 */
public final class Spellings implements RecordDecoder.Watch {
    private final SourceSettings settings;
    private final List<Rename> renames;
    private final Map<String, Integer> fieldsByLetters = new HashMap<>();

    /** The field that each unread name spells, or -1. */
    private final Map<String, Integer> spelt = new HashMap<>();

    public Spellings(SourceSettings settings) {
        this.settings = settings;
        renames = settings.missing().renames();
        List<Catalog.Field> fields = settings.source().fields();
        new RecordShape(settings.format())
                .lacking().stream()
                        .filter(field -> !settings.missing()
                                .entries()
                                .contains(fields.get(field).name()))
                        .forEach(field ->
                                fieldsByLetters.put(letters(fields.get(field).name()), field));
    }

    @Override
    public void see(ConsumerRecord<?, ?> record, RecordShape shape) {
        for (String name : shape.unread()) {
            int number = fieldSpeltBy(name);
            if (number < 0 || !shape.lacking().get(number)) continue;
            throw refusal(
                    number, name, settings.missing().misnamedAdvice(List.of(settings.nameOf(number)), List.of(name)));
        }
        for (Rename rename : renames) {
            String old = settings.nameOf(rename.dropped());
            if (shape.lacking().get(rename.successor()) && shape.hasDropped(old))
                throw refusal(
                        rename.successor(),
                        old,
                        "If that field was renamed, deploy a job that reads both names. "
                                + settings.missing().unrelatedAdvice(List.of(rename)));
        }
    }

    private RefusedException refusal(int field, String otherName, String advice) {
        return RefusedException.invalid("the record lacks the field '%s', and the job does not read its '%s'. %s"
                .formatted(settings.nameOf(field), otherName, advice));
    }

    private int fieldSpeltBy(String name) {
        Integer known = spelt.get(name);
        if (known != null) return known;
        int field = fieldsByLetters.getOrDefault(letters(name), -1);
        if (RecordShape.mayRemember(name, spelt.size())) spelt.put(name, field);
        return field;
    }

    private static String letters(String name) {
        return name.replace("_", "").replace("-", "").replace(" ", "").toLowerCase(Locale.ROOT);
    }
}
