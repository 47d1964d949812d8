package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A field of a source that the job has {@linkplain DroppedFields dropped}, and one that may have taken its place, by their numbers.
 * An event that names only the dropped one is refused, because the job would read a default in place of its value.
 */
public record Rename(int dropped, int successor) {
    /**
     * A successor is a field that a deploy has added after the dropped one, or has brought back. Any other field is one that events
     * may always have left out.
     */
    public static List<Rename> allIn(Catalog catalog, Catalog.Source source) {
        return allIn(catalog, source, DroppedFields.of(catalog, source.name()));
    }

    /** @param dropped the names of the source's fields that the job does not declare */
    public static List<Rename> allIn(Catalog catalog, Catalog.Source source, Set<String> dropped) {
        if (dropped.isEmpty() || Catalog.isBuiltIn(source.name())) return List.of();
        List<String> names = source.fields().stream().map(Catalog.Field::name).toList();
        List<String> everDropped = catalog.declarations().everDropped().getOrDefault(source.name(), List.of());
        int firstAdded = catalog.firstWidth(source.name());
        List<Rename> renames = new ArrayList<>();
        for (int old = 0; old < names.size(); old++) {
            if (!dropped.contains(names.get(old))) continue;
            for (int next = 0; next < names.size(); next++) {
                boolean follows = (next > old && next >= firstAdded) || everDropped.contains(names.get(next));
                if (follows && !dropped.contains(names.get(next))) renames.add(new Rename(old, next));
            }
        }
        return renames;
    }

    public String problem(List<Catalog.Field> fields) {
        return ("field '%s' is missing, and the job no longer reads '%s'. If that field was renamed, use the new name."
                        + " If not, leave it out, or give '%1$s' as null")
                .formatted(fields.get(successor).name(), fields.get(dropped).name());
    }
}
