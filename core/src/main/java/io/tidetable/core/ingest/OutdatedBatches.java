package io.tidetable.core.ingest;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.RefusalDetail;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.batch.Packing;
import io.tidetable.wire.catalog.Rename;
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
        return problem(batch.options().packing(), batch.source(), catalog)
                .map(problem -> new Reply.Refused(batch.id(), Refusal.INVALID, problem));
    }

    /** By its name, since the catalog keeps the import source of a dropped table live. */
    static boolean isDropped(int source, Catalog catalog) {
        return Catalog.isReplaced(catalog.sources().get(source).name());
    }

    static Reply.Refused ofDropped(long id) {
        return new Reply.Refused(
                id, Refusal.INVALID, "the table has been dropped, or replaced by a restore, since this import began");
    }

    private static Optional<String> problem(Packing packing, int source, Catalog catalog) {
        if (packing.catalogVersion() > 0)
            return packing.catalogVersion() < catalog.version()
                    ? Optional.of("the job has changed since these events were checked")
                    : Optional.empty();
        Catalog.Source target = catalog.sources().get(source);
        return Rename.allIn(catalog, target).stream()
                .filter(rename -> packing.names(rename.dropped()) && !packing.names(rename.successor()))
                .findFirst()
                .map(rename -> rename.problem(target.fields()));
    }
}
