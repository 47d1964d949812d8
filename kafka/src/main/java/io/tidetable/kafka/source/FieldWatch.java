package io.tidetable.kafka.source;

import io.tidetable.kafka.common.RecordShape;
import io.tidetable.kafka.common.SourceSettings;
import io.tidetable.kafka.record.RecordDecoder;
import io.tidetable.kafka.record.Spellings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Keeps a partition's {@link FieldHistory}, from which {@link FieldAlarm} tells whether a field may have been renamed. It holds no record
 * back, because the first record of a new kind looks just like the first after a rename. One thread.
 */
final class FieldWatch implements RecordDecoder.Watch {
    /** As in {@link FieldHistory.Absence}. */
    private static final class Runs {
        long outlasted = FieldHistory.FIRST_NAMES;
        long strangers;
        long run;
        long longestRun;
        long fromOffset;
    }

    private final Spellings spellings;
    private final int fields;

    /** The fields that the job reads from the value, but for those that are missing on purpose. */
    private final BitSet watched = new BitSet();

    /** The hashes of the names that the job reads. */
    private final List<Integer> read = new ArrayList<>();

    private final List<Integer> names = new ArrayList<>();
    private final Map<String, Long> bits = new HashMap<>();
    private final List<Runs> runs = new ArrayList<>();
    private final BitSet inRun = new BitSet();
    private int knownFields;
    private int firstNames;

    FieldWatch(SourceSettings settings) {
        spellings = new Spellings(settings);
        fields = settings.source().fields().size();
        new RecordShape(settings.format()).lacking().stream().forEach(field -> {
            String name = settings.source().fields().get(field).name();
            read.add(FieldHistory.hash(name));
            watched.set(field, !settings.missing().entries().contains(name));
        });
        startFrom(FieldHistory.NONE);
    }

    void startFrom(FieldHistory stored) {
        knownFields = stored.fields();
        firstNames = stored.firstNames();
        names.clear();
        names.addAll(stored.names());
        bits.clear();
        inRun.clear();
        runs.clear();
        while (runs.size() < fields) runs.add(new Runs());
        long readSince = 0;
        for (int name : read)
            if (names.contains(name)) readSince |= FieldHistory.bitOf(names.indexOf(name), firstNames);
        // Their places stay taken, by a hash that no name has.
        names.replaceAll(name -> read.contains(name) ? FieldHistory.NO_NAME : name);
        for (FieldHistory.Absence absence : stored.absences()) {
            if (!watched.get(absence.field())) continue;
            Runs field = runs.get(absence.field());
            field.outlasted = absence.outlasted();
            field.longestRun = absence.longestRun();
            // A job that has been mended reads one of the strangers.
            if (absence.run() == 0 || (absence.strangers() & readSince) != 0) continue;
            field.strangers = absence.strangers();
            field.run = absence.run();
            field.fromOffset = absence.fromOffset();
            inRun.set(absence.field());
        }
    }

    FieldHistory history() {
        List<FieldHistory.Absence> absences = IntStream.range(0, fields)
                .filter(field -> inRun.get(field)
                        || runs.get(field).longestRun > 0
                        || runs.get(field).outlasted != FieldHistory.FIRST_NAMES)
                .mapToObj(field -> {
                    Runs of = runs.get(field);
                    return new FieldHistory.Absence(
                            field, of.outlasted, of.strangers, of.run, of.longestRun, of.fromOffset);
                })
                .sorted(Comparator.comparing(absence -> !absence.isSuspect()))
                .toList();
        return new FieldHistory(knownFields, List.copyOf(names), firstNames, absences).fitted();
    }

    @Override
    public void see(ConsumerRecord<?, ?> record, RecordShape shape) {
        BitSet lacking = shape.lacking();
        if (knownFields < fields) seeFirst(shape);
        for (int field = inRun.nextSetBit(0); field >= 0; field = inRun.nextSetBit(field + 1))
            if (!lacking.get(field)) endRun(field);
        if (shape.unread().isEmpty() || lacking.isEmpty()) return;
        if (lacking.intersects(watched)) extendRuns(record, shape);
        spellings.see(record, shape);
    }

    private void extendRuns(ConsumerRecord<?, ?> record, RecordShape shape) {
        BitSet lacking = shape.lacking();
        long unread = 0;
        for (String name : shape.unread()) unread |= bitOf(name);
        for (int field = lacking.nextSetBit(0); field >= 0; field = lacking.nextSetBit(field + 1)) {
            if (!watched.get(field)) continue;
            Runs of = runs.get(field);
            if (of.run++ == 0) of.fromOffset = record.offset();
            of.strangers |= unread & ~of.outlasted;
            inRun.set(field);
        }
    }

    /** The partition's first record, or the first since a deploy has added fields. A field that has yet to come has outlasted nothing. */
    private void seeFirst(RecordShape shape) {
        if (knownFields == 0) {
            shape.unread().stream()
                    .map(FieldHistory::hash)
                    .distinct()
                    .limit(FieldHistory.MAX_NAMES)
                    .forEach(names::add);
            firstNames = names.size();
        }
        shape.lacking().stream()
                .filter(field -> field >= knownFields && watched.get(field))
                .forEach(field -> runs.get(field).outlasted = 0);
        knownFields = fields;
    }

    private void endRun(int field) {
        Runs of = runs.get(field);
        of.outlasted |= of.strangers;
        of.longestRun = Math.max(of.longestRun, of.run);
        of.strangers = 0;
        of.run = 0;
        of.fromOffset = 0;
        inRun.clear(field);
    }

    private long bitOf(String name) {
        Long known = bits.get(name);
        if (known != null) return known;
        int hash = FieldHistory.hash(name);
        if (names.size() < FieldHistory.MAX_NAMES && !names.contains(hash)) names.add(hash);
        long bit = FieldHistory.bitOf(names.indexOf(hash), firstNames);
        if (RecordShape.mayRemember(name, bits.size())) bits.put(name, bit);
        return bit;
    }
}
