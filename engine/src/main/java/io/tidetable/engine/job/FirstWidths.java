package io.tidetable.engine.job;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records in a deploy's catalog what {@link Catalog#firstWidth} reads. */
final class FirstWidths {
    private FirstWidths() {}

    /** Only the sources that have gained fields are listed. Dead letters are sent as they were packed, so theirs are not. */
    static Catalog record(Catalog catalog, @Nullable Catalog previous) {
        if (previous == null) return catalog;
        List<Catalog.Field> widths = catalog.sources().stream()
                .filter(source -> !source.name().startsWith(Catalog.RETRY_PREFIX)
                        && !source.name().startsWith(Catalog.DECLARED_PREFIX)
                        && previous.sourceIndex(source.name()) >= 0
                        && previous.firstWidth(source.name()) < source.fields().size())
                .map(source -> DeclaredSchema.plain(source.name(), FieldType.BYTES, previous.firstWidth(source.name())))
                .toList();
        return widths.isEmpty() ? catalog : catalog.with(new Catalog.Source(Catalog.FIRST_WIDTHS, widths, false));
    }
}
