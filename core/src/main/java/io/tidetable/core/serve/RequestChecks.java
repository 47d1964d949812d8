package io.tidetable.core.serve;

import io.tidetable.core.metadata.decision.Span;
import io.tidetable.core.read.HiddenTables;
import io.tidetable.core.read.View;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldChecks;
import io.tidetable.wire.Limits;
import io.tidetable.wire.Packed;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.BatchKind;
import io.tidetable.wire.batch.Predecessor;
import io.tidetable.wire.catalog.Deadlines;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.kind.SourceKind;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Holds a client's request to the limits and the catalog. Each check throws a {@link MalformedException} that names the fault. */
final class RequestChecks {
    private RequestChecks() {}

    static void batch(Request.Produce batch, Catalog catalog) {
        stream(batch.source(), batch.stream(), catalog);
        require(batch.events().length <= Limits.BATCH_BYTES, "a batch takes at most " + Limits.BATCH_BYTES + " bytes");
        require(
                batch.from() >= 0
                        && batch.count() >= 0
                        && batch.to() >= batch.from()
                        && batch.to() - batch.from() >= batch.count(),
                "a batch needs an offset for each event");
        List<Predecessor> after = batch.options().after();
        require(after.size() <= Limits.PREDECESSORS, "a batch follows at most " + Limits.PREDECESSORS + " streams");
        after.forEach(other -> stream(other.source(), other.stream(), catalog));
        batch.state().check(batch.to() - batch.from());
        require(!batch.closes() || batch.count() == 0, "a batch that closes a stream has no events");
        String source = catalog.sources().get(batch.source()).name();
        BatchKind kind = batch.options().kind();
        if (!Catalog.takes(source, kind))
            throw new MalformedException("source '" + source + "' takes no batch of " + kind);
        int eventBytes = Limits.entryBytes(kind, source);
        require(
                Packed.skipRecords(batch.events(), 0, batch.count(), eventBytes) == batch.events().length,
                "a batch has more events than it says");
    }

    static void stream(int source, String stream, Catalog catalog) {
        require(source >= 0 && source < catalog.sources().size(), "unknown source number");
        int nameBytes = stream.getBytes(StandardCharsets.UTF_8).length;
        require(
                nameBytes > 0 && nameBytes <= Limits.STREAM_NAME_BYTES,
                "a stream's name takes 1 to " + Limits.STREAM_NAME_BYTES + " bytes");
    }

    static void notACopy(String table, Catalog catalog) {
        if (!catalog.feeds().followed().isEmpty()
                && catalog.feeds().filling(table).isPresent())
            throw new MalformedException(
                    "table '" + table + "' is a copy of another job's table, so only its feed can write it");
    }

    /** A restore brings back whatever the tables held. */
    static void imported(Request.Produce batch, View view) {
        Catalog.Source source = view.catalog().sources().get(batch.source());
        if (batch.count() == 0 || !(source.kind() instanceof SourceKind.Import(String table)) || view.beingRestored())
            return;
        notACopy(table, view.catalog());
        BatchKind kind = batch.options().kind();
        // A sink sends the records that Kafka refuses in that form, and dead letters have no lists.
        if (kind == BatchKind.KAFKA_RECORDS && source.name().equals(Catalog.LETTER_SOURCE)) return;
        require(kind != BatchKind.KAFKA_RECORDS, "an import takes rows, and no Kafka records");
        FieldChecks.lists(
                kind == BatchKind.DATED_ROWS ? Deadlines.insert(source.fields(), 1) : source.fields(), batch.events());
        notHidden(view.catalog().tableIndex(table), batch.events(), view.hiddenTables());
    }

    private static void notHidden(int table, byte[] rows, HiddenTables hidden) {
        if (!hidden.behind(table)) return;
        for (var records = new PackedReader(rows, 0, rows.length); records.hasMore(); ) {
            var row = new PackedReader(rows, records.skip(records.length()), records.position());
            hidden.check(table, rows, row.skip(row.length()), row.position());
        }
    }

    static void liveSource(int source, Catalog catalog) {
        require(catalog.sources().get(source).live(), "the current job does not read this source");
    }

    static void checksums(List<Span> spans, long nextOffset) {
        require(
                spans.stream().allMatch(span -> span.from() >= 0 && span.from() < span.to() && span.to() <= nextOffset),
                "a checksum lies outside its stream");
    }

    static void table(int table, View view) {
        require(table >= 0 && table < view.catalog().tables().size(), "unknown table number");
    }

    static void place(int table, int partition, View view) {
        table(table, view);
        require(partition >= 0 && partition < view.served().length, "unknown partition");
    }

    static void require(boolean holds, String problem) {
        if (!holds) throw new MalformedException(problem);
    }
}
