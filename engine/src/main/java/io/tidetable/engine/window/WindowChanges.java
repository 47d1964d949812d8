package io.tidetable.engine.window;

import io.tidetable.wire.names.WindowField;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How a deploy may change a table's windows. Only keys with recent records are ever visited, so a field can never change its meaning. */
public final class WindowChanges {
    private WindowChanges() {}

    /**
     * What the catalog is to know of a table's windows.
     *
     * @param known what it has known so far
     * @param stored the names of all fields that the table has had
     * @param declared the names of all fields that the new job gives the table
     * @param now those that are fields of its windows
     * @throws IllegalArgumentException if a field would change its meaning
     */
    public static List<WindowField> merge(
            String table, List<WindowField> known, List<String> stored, List<String> declared, List<WindowField> now) {
        Map<String, WindowField> merged = new LinkedHashMap<>();
        for (WindowField old : known) merged.put(old.name(), old.dropped());
        for (WindowField field : now) {
            WindowField old = merged.put(field.name(), field);
            if (old == null && stored.contains(field.name()))
                throw refusal(table, field.name(), "an ordinary field", field.describe());
            if (old != null && !old.equals(field.dropped()))
                throw refusal(table, field.name(), old.describe(), field.describe());
            for (WindowField other : known) if (other.window().equals(field.window())) checkBeside(field, other);
        }
        for (WindowField field : merged.values())
            if (!field.declared() && declared.contains(field.name()))
                throw refusal(table, field.name(), field.describe(), "an ordinary field");
        return List.copyOf(merged.values());
    }

    /** The window's rows may still hold the cells of the other field, and a time of its clock. */
    private static void checkBeside(WindowField field, WindowField other) {
        if (field.inEventTime() != other.inEventTime())
            throw new IllegalArgumentException(
                    "window '%s' cannot change between batch time and event time: give it a new name"
                            .formatted(field.window()));
        if (!other.name().equals(field.name()) && WindowFields.tagOf(other.name()) == WindowFields.tagOf(field.name()))
            throw WindowFields.clash(field.name(), other.name());
    }

    private static IllegalArgumentException refusal(String table, String field, String was, String becomes) {
        return new IllegalArgumentException(
                "field '%s' of table '%s' is %s, and cannot become %s: give the field a new name"
                        .formatted(field, table, was, becomes));
    }
}
