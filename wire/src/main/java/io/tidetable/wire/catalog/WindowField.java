package io.tidetable.wire.catalog;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.Duty;
import java.util.List;
import java.util.stream.Stream;

/**
 * A table's field that a window writes, or has written.
 *
 * @param meaning what it computes, and over which times
 * @param declared whether the current job has it
 */
public record WindowField(String name, String window, boolean inEventTime, String meaning, boolean declared) {
    public static List<WindowField> of(Catalog catalog, String table) {
        return catalog.declarations().windowFields().getOrDefault(table, List.of());
    }

    /** The windows of the catalog's job. They are not among its duties, since clients get those, and older ones know no such kind. */
    static Stream<Duty> duties(Catalog catalog) {
        return catalog.declarations().windowFields().entrySet().stream()
                .flatMap(table -> table.getValue().stream()
                        .filter(WindowField::declared)
                        .map(field -> new Duty(Duty.Kind.WINDOW, table.getKey() + "." + field.window)))
                .distinct();
    }

    public WindowField dropped() {
        return new WindowField(name, window, inEventTime, meaning, false);
    }

    public String describe() {
        return "a " + meaning + " of " + (inEventTime ? "event" : "batch") + " time in window '" + window + "'";
    }
}
