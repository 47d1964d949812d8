package io.tidetable.kafka.source;

import io.tidetable.client.RefusedException;
import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.FieldCensus;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.wire.Catalog;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a misnamed field in the records of one partition, before they are applied. The sign is a record that lacks a field, and
 * has a <i>stranger</i> to that field: an unread name that has never come together with it.
 *
 * <ul>
 *   <li>If no applied record has lacked the field, or the stranger is another spelling of it, the record waits as a {@link FieldDoubt}.
 *   <li>Once that doubt has passed, a record with another spelling is a dead letter, and any other record is applied.
 *   <li>If an optional field then stays away for far longer than ever before, that is reported.
 * </ul>
 *
 * One thread, but for {@link #problem}.
 */
final class FieldWatch implements RecordDecoder.Watch {
    private static final int MAX_NAMES = 1000, MAX_NAME_CHARS = 256;

    /** An absence is reported from this many records on, if it is this many times the longest before it. */
    private static final int LONG_ABSENCE = 100, LONGER_BY = 20;

    /** Of an unread name: the fields that it has come together with, and those of which it is another spelling. */
    private record Name(BitSet companions, BitSet spells) {}

    /** The runs of records that have lacked one field. */
    private static final class Absence {
        long lastRecord = -1;
        long length;
        long longestBefore;
    }

    private final SourceSettings settings;
    private final List<Catalog.Field> fields;
    private final Consumer<FieldDoubt> examine;
    private final Map<String, Name> names = new HashMap<>();
    private final Map<String, BitSet> spellings = new HashMap<>();
    private final List<Absence> absences;
    private final BitSet lacked = new BitSet();
    private final BitSet confirmed = new BitSet();
    private final BitSet present = new BitSet();
    private long records;
    private long knownRecords;
    private int absentField = -1;

    private volatile @Nullable FieldDoubt doubt;
    private volatile @Nullable String absenceProblem;

    FieldWatch(SourceSettings settings, Consumer<FieldDoubt> examine) {
        this.settings = settings;
        this.examine = examine;
        fields = settings.source().fields();
        absences = Stream.generate(Absence::new).limit(fields.size()).toList();
        for (int field = 0; field < fields.size(); field++)
            spellings
                    .computeIfAbsent(RecordShape.letters(fields.get(field).name()), _ -> new BitSet())
                    .set(field);
    }

    void startFrom(FieldHistory stored) {
        lacked.or(stored.lacked());
        knownRecords = stored.records();
    }

    FieldHistory history() {
        return FieldHistory.of(knownRecords, lacked);
    }

    /** Whether a record that was not admitted must go on waiting. */
    boolean holdsBack() {
        FieldDoubt open = doubt;
        if (open == null || !open.hasPassed()) return open != null;
        confirmed.or(open.fields());
        doubt = null;
        return false;
    }

    @Override
    public boolean admits(ConsumerRecord<?, ?> record, RecordShape shape) {
        BitSet lacking = shape.lacking();
        if (lacking.isEmpty() || shape.unread().isEmpty()) return true;
        Map<Integer, FieldDoubt.Sign> signs = new TreeMap<>();
        for (int field = lacking.nextSetBit(0); field >= 0; field = lacking.nextSetBit(field + 1)) {
            // That makes a dead letter anyway.
            if (fields.get(field).required()) return true;
            String spelling = otherSpelling(field, shape);
            boolean optional = lacked.get(field) || confirmed.get(field) || knownRecords < FieldHistory.ENOUGH;
            if ((spelling == null && optional)
                    || settings.missing().contains(fields.get(field).name())) continue;
            if (confirmed.get(field))
                throw RefusedException.invalid(
                        settings.misspelt(fields.get(field).name(), Objects.requireNonNull(spelling)));
            List<String> strangers = spelling == null ? strangers(field, shape) : List.of(spelling);
            if (!strangers.isEmpty()) signs.put(field, new FieldDoubt.Sign(strangers, spelling != null));
        }
        if (signs.isEmpty()) return true;
        var raised = new FieldDoubt(settings, FieldDoubt.Place.of(record), signs);
        doubt = raised;
        examine.accept(raised);
        return false;
    }

    @Override
    public void onEvent(RecordShape shape) {
        records++;
        knownRecords++;
        BitSet lacking = shape.lacking();
        lacked.or(lacking);
        if (!shape.unread().isEmpty()) {
            present.set(0, fields.size());
            present.andNot(lacking);
            for (String name : shape.unread()) about(name).companions.or(present);
        }
        if (absentField >= 0 && !lacking.get(absentField)) {
            absentField = -1;
            absenceProblem = null;
        }
        for (int field = lacking.nextSetBit(0); field >= 0; field = lacking.nextSetBit(field + 1))
            onAbsent(field, shape);
    }

    private void onAbsent(int field, RecordShape shape) {
        Absence absence = absences.get(field);
        if (absence.lastRecord != records - 1) {
            absence.longestBefore = Math.max(absence.longestBefore, absence.length);
            absence.length = 0;
        }
        absence.lastRecord = records;
        boolean hasCome = ++absence.length < records;
        if (!hasCome || absence.length != Math.max(LONG_ABSENCE, LONGER_BY * absence.longestBefore)) return;
        List<String> strangers = strangers(field, shape);
        if (strangers.isEmpty() || settings.missing().contains(fields.get(field).name())) return;
        absentField = field;
        absenceProblem =
                "the field '%s' has stopped arriving, so it has its default, and the job does not read the records' %s. %s"
                        .formatted(fields.get(field).name(), FieldCensus.some(strangers), advice(field));
    }

    private List<String> strangers(int field, RecordShape shape) {
        return shape.unread().stream()
                .filter(name -> !about(name).companions.get(field))
                .distinct()
                .limit(MAX_NAMES)
                .toList();
    }

    private @Nullable String otherSpelling(int field, RecordShape shape) {
        for (String name : shape.unread()) {
            Name known = about(name);
            if (known.spells.get(field) && !known.companions.get(field)) return name;
        }
        return null;
    }

    private Name about(String name) {
        Name known = names.get(name);
        if (known != null) return known;
        known = new Name(new BitSet(), spellings.getOrDefault(RecordShape.letters(name), new BitSet()));
        if (names.size() < MAX_NAMES && name.length() <= MAX_NAME_CHARS) names.put(name, known);
        return known;
    }

    private String advice(int field) {
        return settings.misnamedAdvice(List.of(fields.get(field).name()));
    }

    /** Any thread. */
    @Nullable
    String problem() {
        FieldDoubt open = doubt;
        return open == null ? absenceProblem : open.problem();
    }
}
