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
import io.tidetable.wire.catalog.DeclaredNames;
import io.tidetable.wire.catalog.Rename;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.names.SourceNames;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Refuses the new events of a sender that has missed a deploy, if the job would lose or misread them. */
final class OutdatedBatches {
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
        SourceNames names = DeclaredNames.of(catalog, source.name());
        List<Rename> renamed = Rename.renamed(names, fields);
        for (int field = packing.width(); field > 0 && field < fields.size(); field++)
            if (fields.get(field).type() == FieldType.CHOICE
                    && fields.get(field).required()
                    && !namesFormer(packing, renamed, field))
                return Optional.of("field '%s' is missing: a deploy has added it, and every event must give it"
                        .formatted(fields.get(field).name()));
        List<Rename> replaced = Rename.replaced(names, fields);
        if (replaced.isEmpty()) return Optional.empty();
        List<Rename> unchecked = replaced.stream()
                .filter(pair -> !packing.rulesOut(pair.packed(), catalog.firstWidth(source.name()))
                        && !namesFormer(packing, renamed, pair.successor()))
                .toList();
        return unchecked.isEmpty()
                ? Optional.empty()
                : lostValue(batch.events(), fields, renamed, unchecked)
                        .map(pair -> pair.problem(source.name(), fields));
    }

    /** Whether every event names one former name of that field. */
    private static boolean namesFormer(Packing packing, List<Rename> renamed, int field) {
        return renamed.stream()
                .anyMatch(pair ->
                        pair.successor() == field && packing.namedFields().contains(pair.dropped()));
    }

    /** The first replaced field in which some event has a value, while it has the default in the successor. */
    private static Optional<Rename> lostValue(
            byte[] events, List<Catalog.Field> fields, List<Rename> renamed, List<Rename> replaced) {
        boolean[] given = new boolean[fields.size()];
        for (var all = new PackedReader(events, 0, events.length); all.hasMore(); ) {
            int from;
            try {
                from = all.skip(all.length());
            } catch (MalformedException _) {
                break; // The rest of the batch becomes a dead letter.
            }
            if (!findValues(new PackedReader(events, from, all.position()), events, fields, given)) continue;
            for (Rename pair : renamed) given[pair.successor()] |= given[pair.dropped()];
            for (Rename pair : replaced)
                if (given[pair.dropped()] && !given[pair.successor()]) return Optional.of(pair);
        }
        return Optional.empty();
    }

    /** A default packs to zeros, or is left off the end. Returns false for an event that will be a dead letter. */
    private static boolean findValues(PackedReader event, byte[] bytes, List<Catalog.Field> fields, boolean[] given) {
        Arrays.fill(given, false);
        try {
            for (int field = 0; field < given.length && event.hasMore(); field++)
                for (int back = event.skipValue(fields.get(field).type()); back > 0 && !given[field]; back--)
                    given[field] = bytes[event.position() - back] != 0;
            return true;
        } catch (MalformedException _) {
            return false;
        }
    }
}
