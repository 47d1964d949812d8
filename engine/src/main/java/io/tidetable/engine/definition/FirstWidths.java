package io.tidetable.engine.definition;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.kind.SourceKind;
import org.jspecify.annotations.Nullable;

/** Records in a deploy's catalog what {@link Catalog#firstWidth} reads. */
final class FirstWidths {
    private FirstWidths() {}

    /** Only the sources that have gained fields are listed. Dead letters are sent as they were packed, so theirs are not. */
    static Catalog record(Catalog catalog, @Nullable Catalog previous) {
        if (previous == null) return catalog;
        return catalog.declaring(draft -> {
            for (Catalog.Source source : catalog.sources()) {
                String name = source.name();
                if (source.kind() instanceof SourceKind.Retry || previous.sourceIndex(name) < 0) continue;
                if (previous.firstWidth(name) < source.fields().size())
                    draft.firstWidths.put(name, previous.firstWidth(name));
            }
        });
    }
}
