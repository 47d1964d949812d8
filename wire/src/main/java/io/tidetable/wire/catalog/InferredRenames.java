package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.names.FormerName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Protects a dropped field of which nobody has said what becomes of it: one that a release up to 0.8.0 dropped, or one of a job that
 * was exchanged before it had input. It counts as replaced by each other field, since either may be the older name, unless the
 * source began with both and that field has never been dropped.
 */
final class InferredRenames {
    private InferredRenames() {}

    static List<FormerName> of(Catalog catalog, String source) {
        Set<String> dropped = DroppedFields.of(catalog, source);
        int number = catalog.sourceIndex(source);
        if (dropped.isEmpty() || number < 0 || Catalog.isBuiltIn(source)) return List.of();
        List<Catalog.Field> fields = catalog.sources().get(number).fields();
        List<String> broughtBack = catalog.declarations().everDropped().getOrDefault(source, List.of());
        List<FormerName> pairs = new ArrayList<>();
        for (int old = 0; old < fields.size(); old++) {
            if (!dropped.contains(fields.get(old).name())) continue;
            for (int next = 0; next < fields.size(); next++) {
                String name = fields.get(next).name();
                if (!dropped.contains(name)
                        && (Math.max(old, next) >= catalog.firstWidth(source) || broughtBack.contains(name)))
                    pairs.add(new FormerName(fields.get(old).name(), FormerName.Fate.INFERRED, name));
            }
        }
        return pairs;
    }
}
