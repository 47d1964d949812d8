package io.tidetable.core.ingest;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.Packing;
import io.tidetable.wire.catalog.DroppedFields;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.codec.MalformedException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Refuses the new events of a sender that has missed a deploy, if the job would lose or misread them. */
final class OutdatedBatches {
    private static final Set<FieldType> NUMBERS = EnumSet.of(FieldType.INTEGER, FieldType.DOUBLE, FieldType.FLOATS);

    /** What an event has in a field. */
    private enum Value {
        DEFAULT,
        /** A text without a digit. */
        WORD,
        OTHER
    }

    private OutdatedBatches() {}

    static Optional<Reply.Refused> refusal(Request.Produce batch, Catalog catalog) {
        if (isDropped(batch.source(), catalog)) return Optional.of(ofDropped(batch.id()));
        if (batch.isOutdatedBy(catalog))
            return Optional.of(new Reply.Refused(
                    batch.id(),
                    Refusal.INVALID,
                    "a deploy has added a field since these events were packed",
                    RefusalDetail.SOURCE_GREW));
        int checkedBy = batch.options().packing().catalogVersion();
        if (checkedBy > 0 && checkedBy < catalog.version())
            return Optional.of(new Reply.Refused(
                    batch.id(),
                    Refusal.INVALID,
                    "the job has changed since these events were checked",
                    RefusalDetail.JOB_CHANGED));
        return misreading(batch, catalog).map(problem -> new Reply.Refused(batch.id(), Refusal.INVALID, problem));
    }

    /** By its name, since the catalog keeps the import source of a dropped table live. */
    static boolean isDropped(int source, Catalog catalog) {
        return Catalog.isReplaced(catalog.sources().get(source).name());
    }

    static Reply.Refused ofDropped(long id) {
        return new Reply.Refused(
                id, Refusal.INVALID, "the table has been dropped, or replaced by a restore, since this import began");
    }

    /** How the job would misread the batch, if it would. The reader of Kafka and the cluster's own streams have their own rules. */
    static Optional<String> misreading(Request.Produce batch, Catalog catalog) {
        Catalog.Source source = catalog.sources().get(batch.source());
        if (batch.options().kind() != BatchKind.EVENTS
                || batch.count() == 0
                || Catalog.isBuiltIn(source.name())
                || new StreamId(batch.source(), batch.stream()).isFeed()) return Optional.empty();
        Packing packing = batch.options().packing();
        List<Catalog.Field> fields = source.fields();
        for (int field = packing.width(); field > 0 && field < fields.size(); field++)
            if (fields.get(field).type() == FieldType.CHOICE
                    && !DroppedFields.of(catalog, source.name())
                            .contains(fields.get(field).name()))
                return Optional.of("field '%s' is missing: a deploy has added it, and every event must give it"
                        .formatted(fields.get(field).name()));
        List<Rename> unchecked = Rename.allIn(catalog, source).stream()
                .filter(rename -> !packing.rulesOut(rename.dropped(), rename.successor()))
                .toList();
        return unchecked.isEmpty()
                ? Optional.empty()
                : lostValue(batch.events(), fields, unchecked, packing.width() > 0)
                        .map(rename -> rename.problem(fields));
    }

    /**
     * The first rename for which some event has a value under the old name, and the default under the new one.
     *
     * @param namesFields whether the sender says which fields it has given. A client of 0.7.0 does not, so its default may have been
     *     given. Its old value then counts only if it could have been meant for the new field, and a word is no number.
     */
    private static Optional<Rename> lostValue(
            byte[] events, List<Catalog.Field> fields, List<Rename> renames, boolean namesFields) {
        Value[] values = new Value[fields.size()];
        for (var all = new PackedReader(events, 0, events.length); all.hasMore(); ) {
            int from;
            try {
                from = all.skip(all.length());
            } catch (MalformedException _) {
                break; // The rest of the batch becomes a dead letter.
            }
            if (!findValues(new PackedReader(events, from, all.position()), events, fields, values)) continue;
            for (Rename rename : renames) {
                Value old = values[rename.dropped()];
                if (old == Value.DEFAULT || values[rename.successor()] != Value.DEFAULT) continue;
                if (namesFields
                        || old != Value.WORD
                        || !NUMBERS.contains(fields.get(rename.successor()).type())) return Optional.of(rename);
            }
        }
        return Optional.empty();
    }

    /** A default packs to zeros, or is left off the end. Returns false for an event that will be a dead letter. */
    private static boolean findValues(PackedReader event, byte[] bytes, List<Catalog.Field> fields, Value[] values) {
        Arrays.fill(values, Value.DEFAULT);
        try {
            for (int field = 0; field < values.length && event.hasMore(); field++) {
                FieldType type = fields.get(field).type();
                if (type == FieldType.STRING)
                    values[field] = ofText(bytes, event.skip(event.length()), event.position());
                else
                    for (int back = event.skipValue(type); back > 0 && values[field] == Value.DEFAULT; back--)
                        if (bytes[event.position() - back] != 0) values[field] = Value.OTHER;
            }
            return true;
        } catch (MalformedException _) {
            return false;
        }
    }

    private static Value ofText(byte[] bytes, int from, int to) {
        for (int at = from; at < to; at++) if (bytes[at] >= '0' && bytes[at] <= '9') return Value.OTHER;
        return from == to ? Value.DEFAULT : Value.WORD;
    }
}
