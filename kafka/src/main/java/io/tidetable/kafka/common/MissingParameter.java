package io.tidetable.kafka.common;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.names.FormerName;
import io.tidetable.wire.upgrade.RevisedRules;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * A source's parameter {@code missing}, which names fields that records may lack, as a job's own call of {@code optional} does.
 *
 * @param fields those that either names, by their present names
 * @param replaced the names that a record may not have without their successors, even if those may be missing
 * @param keepsArrivals whether a partition's state may say when those fields last came, which nodes of 0.9.0 could not read
 */
public record MissingParameter(
        Set<String> entries, Set<String> fields, List<FormerName> replaced, boolean keepsArrivals) {
    static MissingParameter parse(Map<String, String> values, RecordFormat format, Catalog catalog) {
        String value = values.get(SourceSettings.MISSING);
        Set<String> entries =
                value == null ? Set.of() : Set.copyOf(List.of(value.strip().split("\\s*,\\s*", -1)));
        List<String> all =
                format.source().fields().stream().map(Catalog.Field::name).toList();
        Set<String> fields = new HashSet<>(format.names().optional());
        for (String entry : entries) {
            SourceSettings.require(
                    all.containsAll(List.of(entry.split("/", 2))),
                    SourceSettings.MISSING + " names '" + entry + "', which is no field of the source");
            fields.add(format.presentName(entry));
        }
        var released = new ReleasedMissing(
                entries, all, catalog.firstWidth(format.source().name()));
        return new MissingParameter(
                entries, fields, released.withoutDenied(format.names().replaced()), RevisedRules.holdIn(catalog));
    }

    /** The parameter's value with those fields added. */
    public String with(Collection<String> more) {
        Set<String> all = new TreeSet<>(entries);
        all.addAll(more);
        return String.join(",", all);
    }
}
